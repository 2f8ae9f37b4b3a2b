package keeper_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const clockError = 34 * 24 * time.Hour

// runFor lets the keeper poll its peers once a second.
func (f *fixture) runFor(duration time.Duration) {
	for range duration / time.Second {
		f.runtime.SetTime(f.runtime.Now().Add(time.Second))
		f.synchronize()
	}
}

func (f *fixture) runWithoutPeers(duration time.Duration) {
	for range duration / time.Second {
		f.runtime.RunUntilIdle(f.keeper, func(network.Collector, protocol.Message) protocol.Message { return nil })
		f.runtime.SetTime(f.runtime.Now().Add(time.Second))
	}
}

// stepOwnClock moves the keeper's wall clock, and leaves those of the other collectors.
func (f *fixture) stepOwnClock(offset time.Duration) {
	f.runtime.StepWallClock(offset)
	f.peerClockOffset -= offset
}

func (f *fixture) requireKeyCount(expected int) {
	f.t.Helper()
	if count := f.countRoundKeys(); count != expected {
		f.t.Fatalf("keeper holds %d round keys, expected %d", count, expected)
	}
}

func TestWrongWallClockCostsNoRound(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"for a second": func(f *fixture) {
			f.stepOwnClock(clockError)
			f.runFor(time.Second)
			f.stepOwnClock(-clockError)
		},
		"for good": func(f *fixture) { f.stepOwnClock(clockError) },
		"behind":   func(f *fixture) { f.stepOwnClock(-clockError) },
		"at boot": func(f *fixture) {
			f.stepOwnClock(clockError)
			f.startKeeper(f.runtime.Now())
			f.runWithoutPeers(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newScheduledFixture(t, 1)
			injectFault(f)
			f.runFor(30 * time.Second)
			f.describeRound(roundID + 60)
			f.runFor(100 * time.Second)
			if f.sendProposal(f.buildProposal(), allKeepers).Release == nil {
				t.Error("the keeper has not released")
			}
		})
	}
}

func TestKeyIsErasedAtExpiryWithoutPeers(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.synchronize()
	f.runWithoutPeers(f.round.Times.GetExpiryTime().Sub(f.runtime.Now()))
	f.requireKeyCount(1)
	f.keeper.Step()
	f.requireKeyCount(0)
}

func TestKeyIsErasedAfterLateStartWithoutPeers(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.startKeeper(f.round.Times.GetExpiryTime())
	f.runWithoutPeers(2*f.keeper.GetLedger().GetTiming().SyncTimeout + time.Second)
	f.requireKeyCount(0)
}

func TestKeyIsErasedAlthoughPeersStopTheClock(t *testing.T) {
	f := newScheduledFixture(t, 1)
	bound := f.round.Times.GetExpiryTime().Add(deadlineMargin)
	for f.synchronize(); f.runtime.Now().Before(bound); f.runFor(time.Second) {
		f.requireKeyCount(1)
		f.peerClockOffset -= time.Second
	}
	if now, _, _ := f.keeper.GetLedger().ReadClock(); !now.Before(roundID.Time()) {
		t.Fatalf("the agreed time is %s, expected it before the round's start", now)
	}
	f.requireKeyCount(0)
	f.requireAbortVote(protocol.AbortExpired)
}

type unreadableStore struct{ node.Store }

func (unreadableStore) List(string) ([]string, error) { return nil, errors.New("input/output error") }

// Package keyexpiry erases the expired keys after the exit, once it has asked the other collectors for the time.
func TestFatalErrorErasesNoKeyByTheWallClock(t *testing.T) {
	f := newEnrolledFixture(t, 1)
	f.stepOwnClock(clockError)
	f.env.Store = unreadableStore{f.store}
	func() {
		defer func() { _ = recover() }()
		keeper.New(f.env, f.RoundKeys[f.index])
		t.Error("the keeper starts without its state directory")
	}()
	f.requireKeyCount(1)
}
