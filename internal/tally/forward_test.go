package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// readCountingStore counts the records that are read from its logs.
type readCountingStore struct {
	node.Store
	readCount int
}

type readCountingLog struct {
	node.Log
	store *readCountingStore
}

func (s *readCountingStore) OpenLog(name string, visit func(int64, []byte)) (node.Log, error) {
	log, err := s.Store.OpenLog(name, visit)
	return readCountingLog{log, s}, err
}

func (l readCountingLog) Read(position int64, buffer *[]byte) ([]byte, error) {
	l.store.readCount++
	return l.Log.Read(position, buffer)
}

func TestTallyReadsLogOnlyToRepeatParts(t *testing.T) {
	f := newFixture(t)
	env, runtime := nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, f.runtime.Now())
	store := &readCountingStore{Store: f.store}
	env.Store = store
	f.tally = tally.New(env)
	f.runtime = runtime
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round

	for relayIndex, layerCount := range []int{1, 3} {
		enrollment := nodetest.BuildContribution(t, f.round, relayIndex, layerCount).Enrollment
		nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(relayIndex, enrollment))
	}
	if store.readCount != 0 {
		t.Fatalf("the first requests to the keepers took %d log reads, expected 0", store.readCount)
	}

	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if _, isParts := answer.(*protocol.PartsResponse); isParts {
			return protocol.Refuse(protocol.Unavailable, "the keeper is starting")
		}
		return answer
	}
	contribution := nodetest.BuildContribution(t, f.round, 2, 1)
	if answer := f.sendEnrollment(2, contribution.Enrollment); answer != nil {
		t.Fatalf("the tally answered %v without tags", answer)
	}
	f.tamper = nil
	f.advanceTo(f.runtime.Now().Add(10 * time.Second))
	nodetest.RequireAnswer[protocol.Confirmation](t, f.sendEnrollment(2, contribution.Enrollment))
	if store.readCount < nodetest.KeeperCount {
		t.Errorf("the repeated requests took %d log reads, expected at least %d", store.readCount, nodetest.KeeperCount)
	}
}

func TestTallyDelaysTheRetryOfRefusedParts(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	requestCount := 0
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		if _, isParts := answer.(*protocol.PartsResponse); isParts {
			requestCount++
			return protocol.Refuse(protocol.Unavailable, "the keeper is starting")
		}
		return answer
	}
	f.sendEnrollment(0, nodetest.BuildContribution(t, f.round, 0, 1).Enrollment)
	if requestCount != nodetest.KeeperCount {
		t.Errorf("the tally sent %d requests at one instant, expected one to each of %d keepers", requestCount, nodetest.KeeperCount)
	}
}

func TestTallyForgetsEarlierFailuresOfParts(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	failureCount, confirmedCount := 0, 0
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if _, isParts := answer.(*protocol.PartsResponse); isParts && keeperIndex == 0 && failureCount > 0 {
			failureCount--
			return nil
		}
		return answer
	}
	startEnrollment := func(relayIndex int) {
		request := &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildContribution(t, f.round, relayIndex, 1).Enrollment, WaitsForAll: true}
		f.tally.Handle(nodetest.GetRelayKey(relayIndex).Public(), request, func(protocol.Message) { confirmedCount++ })
	}
	// The enrollments are one Step apart, so two slots fail, and only one of them repeats both.
	failureCount = 2
	startEnrollment(0)
	f.runtime.Go(func() { startEnrollment(1) })
	f.runUntilIdle()
	f.advanceTo(f.runtime.Now().Add(40 * time.Second))

	failureCount = 1
	startEnrollment(2)
	f.runUntilIdle()
	f.runtime.SetTime(f.runtime.Now().Add(100 * time.Millisecond))
	f.runUntilIdle()
	if confirmedCount != 3 {
		t.Errorf("%d enrollments are confirmed 100 ms after a single failure, expected 3", confirmedCount)
	}
}
