package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

const ballotDirectory = "ballots"

// ballot is a keeper's durable commitment to one proposal. It is the only thing that outlives the round key.
type ballot struct {
	// Evidence holds the descriptor, the proposal and the votes that preceded this keeper's, so that the round
	// can be finished from this file alone.
	Evidence protocol.Evidence `cbor:"evidence"`
	Proposal codec.Digest      `cbor:"proposal"`
	MaskSum  []byte            `cbor:"mask_sum"`
}

func (k *Keeper) findBallot(id protocol.RoundID) *ballot {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if index := slices.IndexFunc(k.ballots, func(b *ballot) bool { return b.Evidence.Round == id }); index >= 0 {
		return k.ballots[index]
	}
	return nil
}

// castBallot saves b, erases the round key, and only then signs the vote. After a crash at any point,
// restoreBallots repeats the remaining steps.
func (k *Keeper) castBallot(b *ballot) {
	k.env.Save(ballotDirectory+"/"+b.Evidence.Round.String(), b)
	k.completeBallot(b)
}

func (k *Keeper) completeBallot(b *ballot) {
	k.mutex.Lock()
	k.ballots = append(k.ballots, b)
	k.mutex.Unlock()
	k.eraseRoundKeys(b.Evidence.Round)

	scope := protocol.NewScope(k.ledger.GetChain(), b.Evidence.Round)
	evidence := b.Evidence
	evidence.Votes = make([]protocol.Signature, len(scope.Network.Keepers))
	copy(evidence.Votes, b.Evidence.Votes)
	if keeperIndex := scope.Network.FindKeeper(k.env.Key.Public()); keeperIndex >= 0 {
		evidence.Votes[keeperIndex] = scope.SignVote(k.env.Key, b.Proposal)
	}
	if err := k.ledger.Merge(&evidence); err != nil {
		k.env.Logger.Error("the ledger does not accept this keeper's vote", "round", scope.ID, "error", err)
	}
}

func (k *Keeper) restoreBallots() {
	for _, name := range k.env.ListFiles(ballotDirectory) {
		b := new(ballot)
		if k.env.Load(ballotDirectory+"/"+name, b) {
			k.completeBallot(b)
		}
	}
}

// deleteUnusedBallots deletes the ballots of rounds that are closed or that the network file has reassigned.
func (k *Keeper) deleteUnusedBallots() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.ballots = slices.DeleteFunc(k.ballots, func(b *ballot) bool {
		entry := k.ledger.Get(b.Evidence.Round)
		if entry != nil && !entry.IsClosed() || k.hasKeyForRound(b.Evidence.Round) {
			return false
		}
		k.env.Delete(ballotDirectory + "/" + b.Evidence.Round.String())
		return true
	})
}
