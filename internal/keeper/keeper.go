// Package keeper is the state machine of a share keeper. For each round it holds a key that recovers its share of
// every relay's masks, and it releases one sum of them, for a set that every keeper has signed.
package keeper

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Keeper implements node.Machine and node.Server.
type Keeper struct {
	env    *node.Environment
	keys   node.RoundKeys
	ledger *ledger.Ledger

	// decisionMutex serializes the creation of keys, votes, releases and aborts. It is taken before mutex.
	decisionMutex sync.Mutex
	// abortDrafts has a key for each watched round: one that this keeper has seen undecided, and has not released.
	// From the expiry on, the value is its unsigned abort vote as of that time, because a keeper that has voted or is
	// catching up may sign only once the missing keepers are back. A change needs both mutexes.
	abortDrafts map[protocol.RoundID]*protocol.Abort

	mutex    sync.Mutex
	keyInfos []node.RoundKeyInfo
	ballots  []*ballot
	partLogs []*partLog
}

// New restores a keeper from its store. It erases every round key that has expired or been used.
func New(env *node.Environment, keys node.RoundKeys) *Keeper {
	k := &Keeper{env: env, keys: keys, abortDrafts: map[protocol.RoundID]*protocol.Abort{}}
	var err error
	k.keyInfos, err = keys.List()
	env.Check(err)
	// Expired keys go first: their erasure must not depend on a readable or writable state directory.
	k.eraseKeys(func(times protocol.Times) bool { return !env.Now().Before(times.ExpiryTime()) })
	k.ledger = ledger.Open(env)
	k.restoreBallots()
	k.eraseKeys(k.isKeyUsed)
	k.deleteOrphanedPartLogs()
	return k
}

// Ledger returns the keeper's evidence, from which it serves results.
func (k *Keeper) Ledger() *ledger.Ledger { return k.ledger }

// Step implements node.Machine.
func (k *Keeper) Step() time.Time {
	alarm := node.NewAlarm(k.env.Now(), time.Minute)
	k.eraseKeys(func(times protocol.Times) bool { return alarm.IsDue(times.ExpiryTime()) || k.isKeyUsed(times) })
	k.ledger.Step(alarm)
	k.abortDueRounds(alarm)
	k.closeUnusedPartLogs()
	k.deleteUnusedBallots()
	return alarm.Next
}

// GetRequestLimit implements node.Server.
func (k *Keeper) GetRequestLimit(peer identity.PublicKey) int {
	if k.ledger.IsCollector(peer) {
		return protocol.MaxCollectorMessageSize
	}
	return 0
}

// IsCollector implements node.Server.
func (k *Keeper) IsCollector(peer identity.PublicKey) bool { return k.ledger.IsCollector(peer) }

// Handle implements node.Server.
func (k *Keeper) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	respond(k.answer(peer, request))
}

func (k *Keeper) answer(peer identity.PublicKey, request protocol.Message) protocol.Message {
	if !k.ledger.IsCollector(peer) {
		return protocol.Refuse(protocol.Rejected, "key %s is not that of a collector", peer)
	}
	switch request := request.(type) {
	case *protocol.SyncRequest:
		response := k.ledger.HandleSync(request)
		response.Keeper = k.getStatus()
		return response
	case *protocol.FetchRequest:
		return k.ledger.HandleFetch(request)
	case *protocol.RoundKeyRequest:
		return k.handleRoundKey(peer, request)
	case *protocol.DescribeRequest:
		return k.handleDescribe(peer, request)
	case *protocol.PartsRequest:
		return k.handleParts(peer, request)
	case *protocol.AdvanceRequest:
		return k.handleAdvance(peer, request)
	}
	return protocol.Refuse(protocol.Rejected, "a keeper does not handle %T", request)
}

// authorizeTally returns this keeper's index in a round, provided that peer is the round's tally.
func (k *Keeper) authorizeTally(peer identity.PublicKey, id protocol.RoundID) (int, *protocol.Refusal) {
	generation := k.ledger.GetChain().At(int64(id))
	keeperIndex := generation.FindKeeper(k.env.Key.Public())
	if generation.Tally.PublicKey != peer || keeperIndex < 0 {
		return 0, protocol.Refuse(protocol.Rejected, "round %s does not have %s as its tally and this node as a keeper", id, peer)
	}
	return keeperIndex, nil
}

// findOwnEntry returns the entry of a round, or nil unless this keeper has keeperIndex in it. The network file may
// have moved the round since authorizeTally returned keeperIndex.
func (k *Keeper) findOwnEntry(id protocol.RoundID, keeperIndex int) *ledger.Entry {
	if entry := k.ledger.Get(id); entry != nil && entry.Network.FindKeeper(k.env.Key.Public()) == keeperIndex {
		return entry
	}
	return nil
}

func (k *Keeper) getStatus() protocol.KeeperStatus {
	approvals := k.ledger.GetApprovals()
	status := protocol.KeeperStatus{IsSettled: true, Measurements: node.ListDigests(approvals.Measurements), Rosters: node.ListDigests(approvals.Rosters)}
	for _, info := range k.listKeys() {
		status.RoundKeys = append(status.RoundKeys, codec.HashBytes(info.PublicKey))
	}
	return status
}
