package tally_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func listRoundFiles(t *testing.T, store *nodetest.Store) (files []string) {
	for _, directory := range []string{"enrollments", "registers", "register-pages"} {
		names, err := store.List(directory)
		assert.RequireNoError(t, err)
		files = append(files, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, roundID.String()) })...)
	}
	return files
}

func (f *fixture) signAborts() *protocol.Evidence {
	aborts := make([]protocol.Abort, nodetest.KeeperCount)
	for index := range aborts {
		aborts[index].Cause = protocol.AbortExpired
		f.round.SignAbort(f.GetKeeperKey(index), &aborts[index])
	}
	return &protocol.Evidence{Round: roundID, Aborts: aborts}
}

// Only node 0 has the proposal in its ledger when the keepers move the agreed time past the expiry and back.
func TestKeeperClocksCannotCauseASecondProposal(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.sendReports(0x7f)
	var clockOffset time.Duration
	c.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch answer := answer.(type) {
		case *protocol.SyncResponse:
			answer.Time += clockOffset.Milliseconds()
		case *protocol.AdvanceResponse:
			return protocol.Refuse(protocol.Unavailable, "the keeper withholds its vote")
		}
		return answer
	}
	c.advanceTo(c.round.GetReportDeadline().Add(-100 * time.Millisecond))
	c.advanceBy(200 * time.Millisecond)
	if len(c.proposals) != 1 {
		t.Fatalf("the keepers have %d proposals at the deadline, expected 1", len(c.proposals))
	}
	for _, clockOffset = range []time.Duration{time.Hour, 0} {
		c.advanceBy(1500 * time.Millisecond)
	}
	c.stopNode(0)
	c.advanceBy(5 * time.Second)
	for index, contribution := range c.contributions {
		c.sendToNode(1, index, &protocol.EnrollRequest{Round: roundID, Enrollment: contribution.Enrollment, WaitsForAll: true})
		c.sendToNode(1, index, contribution.Report)
	}
	c.tamper = nil
	c.requireTotal(0x7f)
}

func TestCollectionFilesOutliveAMissingLedgerRecord(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x7f)
	assert.RequireNoError(t, f.store.Remove("rounds/"+roundID.String()))
	f.restartTally()
	assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &f.round.Signed}))
	f.requireTotal(0x7f)
}

func TestCollectionFilesEndOnlyWithASignedOutcome(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x0f)
	f.advanceTo(f.round.Times.GetExpiryTime().Add(2 * f.Measurement.Schedule.ReportGrace))
	f.restartTally()
	if len(listRoundFiles(t, f.store)) == 0 {
		t.Fatal("the expiry has deleted the round's files")
	}
	assert.RequireNoError(t, f.tally.GetLedger().Merge(f.signAborts()))
	f.advanceTo(f.runtime.Now().Add(10 * time.Second))
	if files := listRoundFiles(t, f.store); len(files) > 0 {
		t.Errorf("the aborted round still has the files %q", files)
	}
}

func TestPublicationDeletesCollectionFiles(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0xff)
	f.requireTotal(0xff)
	if files := listRoundFiles(t, f.store); len(files) > 0 {
		t.Errorf("the published round still has the files %q", files)
	}
}

// The second request waits for the commit interval, in which the round is aborted.
func TestDiscardedCollectionAnswersItsWaitingOperations(t *testing.T) {
	c := newReportingCluster(t, 3)
	n := c.nodes[c.listRunningSlots(7)[0]]
	var answers []protocol.Message
	for _, request := range []protocol.Message{c.contributions[7].Report, &protocol.ConflictNotice{Round: roundID}} {
		n.tally.Handle(nodetest.GetRelayKey(7).Public(), nodetest.CopyMessage(request), func(answer protocol.Message) { answers = append(answers, answer) })
		c.runUntilIdle()
	}
	if len(answers) != 1 {
		t.Fatalf("%d requests have an answer, expected only the first", len(answers))
	}
	assert.RequireNoError(t, n.tally.GetLedger().Merge(c.signAborts()))
	c.advanceBy(time.Second)
	if len(answers) != 2 {
		t.Error("the waiting request has no answer, so its memory is still reserved")
	}
}
