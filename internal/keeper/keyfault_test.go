package keeper_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// failingKeys fails to create and to bind keys.
type failingKeys struct {
	*nodetest.RoundKeys
	err error
}

func (k failingKeys) Create(node.KeyID, *protocol.Placement) (node.RoundKeyInfo, error) {
	return node.RoundKeyInfo{}, k.err
}

func (k failingKeys) BindProposal(node.KeyID, codec.Digest) error { return k.err }

// captureExit returns the error with which action stops the keeper, or nil.
func captureExit(action func()) (err error) {
	defer func() { err, _ = recover().(error) }()
	action()
	return nil
}

func TestKeyErrorsStopTheNodeOrAreReported(t *testing.T) {
	for name, useKey := range map[string]func(*fixture){
		"creation": func(f *fixture) { f.requestRoundKey(roundID + 120) },
		"vote":     func(f *fixture) { f.sendEvidence(f.buildEvidence(f.buildProposal(), 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledFixture(t, 0)
			f.keeper = keeper.New(f.env, failingKeys{f.RoundKeys[f.index], errors.New("too many open files")})
			f.synchronize()
			useKey(f)
			if problems := fmt.Sprint(f.keeper.GetHealth().Problems); !strings.Contains(problems, "storage_failing This node cannot create or use a round key: too many open files") {
				t.Errorf("problems are %s, expected the error", problems)
			}
			f.runFor(2*f.keeper.GetLedger().GetTiming().SyncTimeout + time.Second)
			if hasProblem(f.keeper.GetHealth(), node.StorageFailing) {
				t.Error("the problem outlasts the errors")
			}

			f = newEnrolledFixture(t, 0)
			f.keeper = keeper.New(f.env, failingKeys{f.RoundKeys[f.index], node.ErrRoundKeyStorage})
			f.synchronize()
			if err := captureExit(func() { useKey(f) }); !errors.Is(err, node.ErrRoundKeyStorage) {
				t.Errorf("the keeper stops with %v, expected %v", err, node.ErrRoundKeyStorage)
			}
		})
	}
}

// unwritableKeys binds each key in a real directory, in which the binding cannot be written.
type unwritableKeys struct {
	*nodetest.RoundKeys
	t *testing.T
}

func (k unwritableKeys) BindProposal(id node.KeyID, proposal codec.Digest) error {
	directory := k.t.TempDir()
	keyPath := filepath.Join(directory, fmt.Sprintf("%d-%d-%d.key", int64(id.Times.ID), id.Times.End, id.Times.Expiry))
	// A directory in its place fails the write for every user, unlike a file mode.
	assert.RequireNoError(k.t, errors.Join(os.WriteFile(keyPath, nil, 0o600), os.Mkdir(keyPath+"."+proposal.String(), 0o700)))
	keys, err := keystore.OpenRoundKeys(directory)
	assert.RequireNoError(k.t, err)
	defer keys.Close()
	return keys.BindProposal(id, proposal)
}

func TestFailedWriteOfABindingStopsTheNodeAndNamesTheError(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.keeper = keeper.New(f.env, unwritableKeys{f.RoundKeys[f.index], t})
	f.synchronize()
	err := captureExit(func() { f.sendEvidence(f.buildEvidence(f.buildProposal(), 1)) })
	if !errors.Is(err, syscall.EISDIR) || !errors.Is(err, node.ErrRoundKeyStorage) || f.hasVoted() {
		t.Errorf("the keeper stops with %v and has voted: %t, expected the error of the write and no vote", err, f.hasVoted())
	}
	f.restartKeeper()
	if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
		t.Error("the keeper has not released after the repair")
	}
}

// ballotlessStore fails to write ballots.
type ballotlessStore struct{ node.Store }

func (s ballotlessStore) Write(name string, data []byte) error {
	if strings.HasPrefix(name, "ballots/") {
		return errors.New("no space left on device")
	}
	return s.Store.Write(name, data)
}

func TestBoundKeyVotesForItsProposalAfterTheTallyHasLostIt(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	first := f.buildProposal()
	f.env.Store = ballotlessStore{f.store}
	f.keeper = keeper.New(f.env, f.RoundKeys[f.index])
	f.synchronize()
	if captureExit(func() { f.sendProposal(first, 0) }) == nil {
		t.Fatal("the keeper has stored its ballot")
	}
	f.restartKeeper()
	response := nodetest.RequireAnswer[protocol.AdvanceResponse](t, f.sendEvidence(f.buildEvidence(f.buildProposal(7), 0)))
	if !response.Inventory.Votes.Has(0) || response.Evidence.Proposal == nil || response.Evidence.Proposal.ComputeDigest() != first.ComputeDigest() {
		t.Errorf("the keeper answers with %+v, expected its vote and the first proposal", response.Inventory)
	}
}

func TestBootClockThatTheOnlyAnswerContradictsErasesNoKey(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.stepOwnClock(clockError)
	f.startKeeper(f.runtime.Now())
	runWithTallyAlone := func(duration time.Duration) {
		for range duration / time.Second {
			f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
				if !peer.Equal(f.Generations[0].Tally) {
					return nil
				}
				return &protocol.SyncResponse{Time: f.runtime.Now().Add(f.peerClockOffset).UnixMilli()}
			})
			f.runtime.SetTime(f.runtime.Now().Add(time.Second))
		}
	}
	runWithTallyAlone(f.round.Times.GetExpiryTime().Sub(f.runtime.Now().Add(f.peerClockOffset)) - time.Second)
	f.requireKeyCount(1)
	runWithTallyAlone(3 * time.Second)
	f.requireKeyCount(0)
}
