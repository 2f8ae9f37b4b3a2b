package relay_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream"
)

// commitUnconfirmed commits 5 events, or repeats the batch id, and reads the outcome without an answer.
func (f *fixture) commitUnconfirmed(id string) *job {
	j := &job{client: client{machine: f.machine}, id: id}
	j.connect()
	j.session.Consume(stream.Append(nil, stream.Hello{Version: stream.Version, Batch: true, BatchConfirmation: true, BatchID: id}))
	if welcome := findReply[stream.Welcome](j.readReplies()); welcome.BatchID != "" {
		j.id = welcome.BatchID
		j.session.Consume([]byte(strings.Repeat(streamEvent, 5)))
		j.commit()
	}
	if j.getOutcome() == "" {
		f.advanceBy(2 * timeStep)
		j.readReplies()
	}
	j.requireOutcome(stream.Committed)
	return j
}

func (j *job) confirmOutcome() *job {
	if findReply[stream.Outcome](j.replies).NeedsConfirmation {
		j.session.Consume(stream.Append(nil, stream.Confirm{}))
		j.readReplies()
	}
	if j.session != nil {
		j.machine.fixture.t.Fatal("the session is open after its confirmation")
	}
	return j
}

func (f *fixture) killBeforeConfirmation() (id string) {
	j := f.commitUnconfirmed("")
	j.kill()
	return j.id
}

func TestRoundIsReportedOnlyIfEachBatchIsConfirmed(t *testing.T) {
	runBatchScenarios(t, map[string]batchScenario{
		"confirmed": {func(f *fixture, _ *job) {
			j := f.commitUnconfirmed("")
			f.requireHealth("will count")
			f.commitUnconfirmed(j.confirmOutcome().id).confirmOutcome()
		}, []int64{8, 0}},
		"confirmed after the end": {func(f *fixture, _ *job) {
			j := f.commitUnconfirmed("")
			f.advanceTo(62)
			j.confirmOutcome()
		}, []int64{8, 0}},
		"repeated as a new batch": {func(f *fixture, _ *job) {
			f.killBeforeConfirmation()
			f.commitUnconfirmed("").confirmOutcome()
			f.requireHealth("repeat that batch with its ID", node.NoSource)
		}, []int64{noReport, 0}},
		"repeated as a new batch in the next round": {func(f *fixture, _ *job) {
			f.killBeforeConfirmation()
			f.advanceTo(61)
			f.commitUnconfirmed("").confirmOutcome()
		}, []int64{noReport, 5}},
		"repeated with its ID": {func(f *fixture, _ *job) {
			id := f.killBeforeConfirmation()
			f.commitUnconfirmed(id).kill()
			first, second := f.commitUnconfirmed(id), f.commitUnconfirmed(id)
			first.confirmOutcome()
			second.confirmOutcome()
		}, []int64{8, 0}},
		"repeated with its ID by a sender that saves it": {func(f *fixture, _ *job) {
			f.repeatBatch(f.killBeforeConfirmation(), 5).requireOutcome(stream.Committed)
		}, []int64{8, 0}},
		"all repeated after restarts": {func(f *fixture, first *job) {
			ids := []string{f.killBeforeConfirmation(), f.killBeforeConfirmation()}
			for index := range 3 {
				f.restartCleanly()
				f.advanceTo(float64(10 + index))
				f.repeatBatch(first.id, 3).requireOutcome(stream.Committed)
				if index == 0 {
					ids = append(ids, f.killBeforeConfirmation())
				}
				f.commitUnconfirmed(ids[index]).confirmOutcome()
			}
		}, []int64{18, 0}},
		"repeated after a restart, among senders that save their IDs": {func(f *fixture, first *job) {
			id := f.killBeforeConfirmation()
			f.restartCleanly()
			f.advanceTo(10)
			f.commitUnconfirmed(first.id).confirmOutcome()
			f.repeatBatch(id, 5).requireOutcome(stream.Committed)
		}, []int64{8, 0}},
		"repeated twice after a restart, and beside a confirmed one": {func(f *fixture, _ *job) {
			confirmed := f.commitUnconfirmed("").confirmOutcome().id
			first, second := f.killBeforeConfirmation(), f.killBeforeConfirmation()
			f.restartCleanly()
			f.advanceTo(10)
			for _, id := range []string{first, first, confirmed, second} {
				f.commitUnconfirmed(id).confirmOutcome()
			}
		}, []int64{18, 0}},
		"one of two repeated twice after a restart": {func(f *fixture, _ *job) {
			id := f.killBeforeConfirmation()
			f.killBeforeConfirmation()
			f.restartCleanly()
			f.advanceTo(10)
			f.commitUnconfirmed(id).confirmOutcome()
			f.commitUnconfirmed(id).confirmOutcome()
		}, []int64{noReport, 0}},
		"one of two repeated after a restart": {func(f *fixture, _ *job) {
			id := f.killBeforeConfirmation()
			f.killBeforeConfirmation()
			f.restartCleanly()
			f.advanceTo(10)
			f.commitUnconfirmed(id).confirmOutcome()
		}, []int64{noReport, 0}},
	})
}
