// Package keeper is the state machine of one node of a share keeper. For each round a keeper holds a key that recovers
// its share of every relay's masks, and it releases one sum of them, for a set that every keeper has signed.
//
// A round runs on one node, or on three, of which two must accept everything that the keeper answers or signs.
// See journal/keeper-replication.md.
package keeper

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// busyStepDelay separates the attempts of Step to take decisionMutex.
const busyStepDelay = 10 * time.Millisecond

// Keeper implements node.Machine and node.Server.
type Keeper struct {
	// env has the collectors' agreed time as its clock.
	env    *node.Environment
	keys   node.RoundKeys
	ledger *ledger.Ledger
	audits *audit.Recorder
	// disk measures the writes to both directories.
	disk *node.MonitoredStore

	// decisionMutex guards replicas, and so serializes the creation of keys, ballots, releases and aborts. It is taken
	// before any other. Neither Step, nor a status, nor the parts of a round on one node wait for it.
	decisionMutex sync.Mutex
	// replicas is ordered by round.
	replicas []*replica
	// nextDeadlineSave, nextPartCountSave and nextLeaseRenewal are uptimes.
	nextDeadlineSave, nextPartCountSave, nextLeaseRenewal time.Duration
	savedPartCounts                                       []partCount
	// isSavingBounds is set while the deadlines or the part counts are being written.
	isSavingBounds atomic.Bool
	// summaries and deadlines are immutable extracts of replicas as of the latest Step. deadlines holds readings of the raw clock.
	deadlines atomic.Pointer[map[protocol.Times]time.Duration]
	summaries atomic.Pointer[map[protocol.RoundID]summary]

	// keyMutex guards the replacement of heldKeys, which points to an immutable slice.
	keyMutex       sync.Mutex
	heldKeys       atomic.Pointer[[]heldKey]
	lastKeyFailure atomic.Pointer[keyFailure]

	escrow escrowStore

	partLogMutex sync.Mutex
	partLogs     []*partLog

	// clockTimeout is the result of getClockTimeout as of the latest Step.
	clockTimeout atomic.Int64
	// pollCount is the number of SyncRequests and ReplicaRequests that have reached this process.
	pollCount        atomic.Uint64
	firstSplitRound  atomic.Int64
	awaitsAddedNodes atomic.Bool
}

// New restores a node from its store. It erases every round key that has been used.
func New(env *node.Environment, keys node.RoundKeys) *Keeper {
	disk := node.NewMonitoredStore(env.Store, env.Runtime)
	keys.SetLoadMonitor(disk.BeginWrite)
	k := &Keeper{env: env, keys: monitoredKeys{keys, disk}, disk: disk}
	k.restoreKeys()
	k.restoreEscrowState()
	guarded := *env
	guarded.Store = disk
	k.ledger = ledger.Open(&guarded)
	k.env = k.ledger.GetEnvironment()
	k.clockTimeout.Store(int64(k.getClockTimeout()))
	k.audits = audit.NewRecorder(k.ledger)
	k.eraseSharesOfUnknownSiblings()
	k.restoreFirstSplitRound()
	k.updateGrowth()
	k.restoreReplicas()
	k.restoreAgreements()
	k.restoreDeadlines()
	k.publishDeadlines()
	k.eraseKeys(k.isKeyUsed)
	k.restorePartLogs()
	k.detectShortenedPartLogs()
	k.summarizeReplicas()
	return k
}

// GetLedger returns the keeper's evidence, from which it serves results.
func (k *Keeper) GetLedger() *ledger.Ledger { return k.ledger }

// Step implements node.Machine.
func (k *Keeper) Step() time.Time {
	now, _, _ := k.ledger.ReadClock()
	alarm := node.NewAlarm(now, time.Minute)
	k.disk.SetTimeout(k.ledger.GetTiming().SyncTimeout)
	k.clockTimeout.Store(int64(k.getClockTimeout()))
	k.ledger.Step(alarm)
	k.audits.Step(alarm)
	k.scheduleExpiries(alarm)
	if k.decisionMutex.TryLock() {
		k.stepReplicas(alarm)
	} else {
		alarm.ScheduleStep(alarm.Now.Add(busyStepDelay))
	}
	k.eraseKeys(func(times protocol.Times) bool { return k.hasPassed(times.GetExpiryTime()) || k.isKeyUsed(times) })
	k.closeUnusedPartLogs()
	return k.ledger.ConvertToWallClock(alarm.Next)
}

// stepReplicas unlocks decisionMutex.
func (k *Keeper) stepReplicas(alarm *node.Alarm) {
	defer k.decisionMutex.Unlock()
	for _, entry := range k.ledger.ListOpen() {
		if k.findOwnIndex(entry) >= 0 && entry.NeedsMasks() {
			k.getReplica(entry.Times)
		}
	}
	k.deleteUnusedReplicas()
	k.renewLeases(alarm)
	k.updateEscrowState(alarm)
	firstActiveRound := findFirstActiveRound(k.listKeys())
	for _, r := range k.replicas {
		entry := k.refreshReplica(r)
		k.applyKeyDeadline(r, alarm)
		if r.probe != nil && k.pollUptimeDeadline(alarm, r.probe.deadline) {
			k.advanceProbe(r)
		}
		if entry == nil {
			k.eraseUnusedKeys(r, alarm)
		} else if !k.isUndecided(entry) || entry.IsAbandoned(alarm.Now) {
			continue
		}
		if !k.isSingle(r) {
			k.reconcileReplica(r, entry)
			k.pollSiblings(r, entry, alarm)
		}
		if entry != nil {
			k.abortIfDue(r, entry, alarm)
		}
		if r.times.ID < firstActiveRound {
			continue
		}
		if !k.isSingle(r) {
			k.unloadIfIsolated(r, alarm)
		}
		if entry != nil {
			k.recoverSeeds(entry)
		}
	}
	k.publishDeadlines()
	k.saveDeadlines()
	k.savePartCounts(k.saveBounds)
	k.updateFirstSplitRound()
	k.summarizeReplicas()
}

// GetRequestLimit implements node.Server.
func (k *Keeper) GetRequestLimit(peer identity.PublicKey) int {
	if k.ledger.IsCollector(peer) {
		return protocol.MaxCollectorMessageSize
	}
	return k.ledger.GetFormerCollectorLimit(peer)
}

// IsCollector implements node.Server.
func (k *Keeper) IsCollector(peer identity.PublicKey) bool { return k.ledger.IsCollector(peer) }

// Handle implements node.Server.
func (k *Keeper) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if _, isPoll := request.(*protocol.SyncRequest); isPoll {
		if refusal := k.refuseIfStalled(); refusal != nil {
			respond(refusal)
			return
		}
	}
	if !k.ledger.IsCollector(peer) {
		respond(k.ledger.AnswerFormerCollector(peer, request))
		return
	}
	// A handler that returns a refusal has not called respond, and never will.
	var refusal *protocol.Refusal
	switch request := request.(type) {
	case *protocol.SyncRequest:
		k.pollCount.Add(1)
		if peer != k.env.Key.Public() {
			request.Sibling = nil
		}
		response := k.ledger.HandleSync(request)
		response.Keeper = k.getStatus()
		if keys := k.escrow.ownKeys.Load(); peer == k.env.Key.Public() && keys.ComputeDigest() != request.EscrowKeys {
			response.Keeper.EscrowKeys = keys
		}
		respond(k.ledger.OmitKnownState(request, response))
	case *protocol.FetchRequest:
		respond(k.ledger.HandleFetch(request))
	case *protocol.AuditRequest:
		k.audits.Handle(peer, request, respond)
	case *protocol.PendingSetRequest:
		if _, refusal = k.authorizeTally(peer, request.Round); refusal == nil {
			respond(k.ledger.HandlePendingSet(request))
		}
	case *protocol.RoundKeyRequest:
		refusal = k.handleRoundKey(peer, request, k.attachAuditInput(request.Round, respond))
	case *protocol.DescribeRequest:
		refusal = k.handleDescribe(peer, request, respond)
	case *protocol.PartsRequest:
		refusal = k.handleParts(peer, request, respond)
	case *protocol.AdvanceRequest:
		refusal = k.handleAdvance(peer, request, respond)
	case *protocol.ResultReservation:
		refusal = k.handleResultReservation(peer, request, respond)
	case *protocol.ReplicaRequest:
		refusal = k.handleSibling(peer, request, respond)
	default:
		refusal = protocol.Refuse(protocol.Rejected, "a keeper does not handle %T", request)
	}
	if refusal != nil {
		respond(refusal)
	}
}

// authorizeTally returns this keeper's index in a round, provided that peer is the round's tally.
func (k *Keeper) authorizeTally(peer identity.PublicKey, id protocol.RoundID) (int, *protocol.Refusal) {
	generation := k.ledger.GetGenerations().FindByRoundStart(int64(id))
	keeperIndex := generation.FindKeeper(k.env.Key.Public())
	if generation.Tally.PublicKey != peer || keeperIndex < 0 {
		return 0, protocol.Refuse(protocol.Rejected, "round %s does not have %s as its tally and this node as a keeper", id, peer)
	}
	return keeperIndex, nil
}

// findOwnIndex returns this keeper's index in the generation of entry, or -1.
func (k *Keeper) findOwnIndex(entry *ledger.Entry) int {
	return entry.Network.FindKeeper(k.env.Key.Public())
}

// findOwnEntry returns the entry of a round, or nil unless this keeper has keeperIndex in it. The network file may
// have moved the round since authorizeTally returned keeperIndex.
func (k *Keeper) findOwnEntry(id protocol.RoundID, keeperIndex int) *ledger.Entry {
	if entry := k.ledger.Get(id); entry != nil && k.findOwnIndex(entry) == keeperIndex {
		return entry
	}
	return nil
}

// isUndecided reports whether entry still needs this keeper's masks, and the keeper has signed no abort vote for it.
func (k *Keeper) isUndecided(entry *ledger.Entry) bool {
	keeperIndex := k.findOwnIndex(entry)
	return keeperIndex >= 0 && entry.NeedsMasks() && !entry.Inventory.Aborts.Has(keeperIndex)
}

// hasOwnVote reports whether entry, which may be nil, holds this keeper's vote.
func (k *Keeper) hasOwnVote(entry *ledger.Entry) bool {
	if entry == nil {
		return false
	}
	keeperIndex := k.findOwnIndex(entry)
	return keeperIndex >= 0 && entry.Inventory.Votes.Has(keeperIndex)
}
