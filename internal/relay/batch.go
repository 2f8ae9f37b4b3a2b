package relay

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/stream"
)

const (
	// maxBatchCount limits the IDs that a round remembers.
	maxBatchCount = 1 << 20
	// A stored batchSet has a multiple of batchPadding entries, so that its size hides their number. An entry is an ID and a state.
	batchPadding, batchEntrySize = 1024, 9
)

var batchLimitProblem = coverage.NewProblem("send fewer and larger batches", "it has reached the limit of %d batches", maxBatchCount)

var undatedBatchProblem = coverage.NewProblem("declare the daemon among the sources, and let it send those events as a stream",
	"a statistic with an interval reads a type of event that batches report, and those have no dates")

// batchDecision is the final state of a batch ID in its round. The zero value says that it can still commit.
type batchDecision byte

const (
	batchCommitted batchDecision = iota + 1
	// batchAborted keeps an ID whose outcome is absent from committing, also after a backward step of the clock.
	batchAborted
)

// batchSet has a round's decisions, by the RANDOM part of each batch ID.
type batchSet map[uint64]batchDecision

// MarshalBinary implements encoding.BinaryMarshaler.
func (b batchSet) MarshalBinary() ([]byte, error) {
	data := make([]byte, 0, (len(b)/batchPadding+1)*batchPadding*batchEntrySize)
	for _, id := range slices.Sorted(maps.Keys(b)) {
		data = append(binary.BigEndian.AppendUint64(data, id), byte(b[id]))
	}
	return data[:cap(data)], nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (b *batchSet) UnmarshalBinary(data []byte) error {
	if len(data)%batchEntrySize != 0 {
		return fmt.Errorf("batch IDs have %d bytes, expected a multiple of %d", len(data), batchEntrySize)
	}
	*b = batchSet{}
	for entry := range slices.Chunk(data, batchEntrySize) {
		if decision := batchDecision(entry[batchEntrySize-1]); decision != 0 {
			(*b)[binary.BigEndian.Uint64(entry)] = decision
		}
	}
	return nil
}

// batchState is the transaction of a session.
type batchState struct {
	round *roundState
	id    uint64
	// isDecided is set once the session only waits to send the outcome.
	isDecided bool
	// reason says why the batch has not committed.
	reason string
}

// formatBatchPrefix returns the KEY-ROUND- of the round's batch IDs.
func (r *Relay) formatBatchPrefix(round *roundState) string {
	key := r.env.Key.Public()
	return fmt.Sprintf("%s-%s-", stream.FormatKey(key[:]), round.ID)
}

// findBatch returns nil unless text is an ID of this relay and of a round that it holds.
func (r *Relay) findBatch(text string) *batchState {
	for _, round := range r.rounds {
		digits, hasPrefix := strings.CutPrefix(text, r.formatBatchPrefix(round))
		// A truncated ID must not pass for a new one.
		if id, err := strconv.ParseUint(digits, 16, 64); hasPrefix && err == nil && len(digits) == 16 {
			return &batchState{round: round, id: id}
		}
	}
	return nil
}

// recordSource notes a source without heartbeats in round, which may be nil.
func (r *Relay) recordSource(round *roundState) {
	if round != nil && !round.HasOtherSource {
		round.HasOtherSource = true
		r.env.Wake()
	}
}

// explainRefusedBatch says why no batch can commit now to round, which may be nil, or returns "".
func (r *Relay) explainRefusedBatch(round *roundState, now time.Time) string {
	switch {
	case round == nil:
		return r.explainUncountedDate(now.UnixMilli())
	case round != r.findRound(now.Unix()) || round.Phase.isSealed():
		return round.formatReason("it is not the current round")
	case round.awaitsTable():
		return round.formatReason("the relay is fetching its address table")
	case !r.prepareCounting(round) && round.Phase.isCounting():
		return round.formatReason("the relay cannot mask its counters")
	case r.explainLoss(round) != "":
		return r.explainLoss(round)
	case r.tracker.FindClockProblem(round.Coverage) != nil:
		return round.formatReason(r.tracker.FindClockProblem(round.Coverage).String())
	case len(round.Coverage.ListCursors()) == len(round.Coverage.Sources):
		return ""
	case r.findStalledSource(round) != nil:
		return round.formatReason(r.findStalledSource(round).String())
	}
	return round.formatReason("a source has not yet passed its start")
}

// beginBatch assigns an ID, or takes up the batch with the ID text.
func (s *Session) beginBatch(text string, now time.Time) {
	r := s.relay
	if !r.history.HasHadBatch {
		r.history.HasHadBatch = true
		r.env.Wake()
	}
	s.batch = &batchState{round: r.findRound(now.Unix()), id: r.env.DrawRandom()}
	if text != "" {
		found := r.findBatch(text)
		if found == nil {
			s.reply(stream.Outcome{State: stream.Unknown, Reason: "the batch ID names another relay, or a round that this relay does not hold"})
			s.end()
			return
		}
		s.batch = found
	}
	round := s.batch.round
	r.recordSource(round)
	switch reason := r.explainRefusedBatch(round, now); {
	case reason == "" && round.Batches[s.batch.id] == 0:
		s.stage.open(round, event.Undated)
		s.reply(stream.Welcome{Counting: true, BatchID: fmt.Sprintf("%s%016x", r.formatBatchPrefix(round), s.batch.id)})
	case text == "":
		s.reply(stream.Welcome{Reason: reason})
		s.end()
	default:
		s.decideBatch(batchAborted, reason)
	}
}

func (s *Session) commitBatch(now time.Time) {
	if s.stage.lacksDate {
		// No run can commit this batch, and a retry would cost the next round too.
		reason := s.batch.round.formatReason(undatedBatchProblem.String())
		s.batch.round.Coverage.Fail(undatedBatchProblem)
		s.decideBatch(batchAborted, reason)
		s.reply(stream.Outcome{State: stream.Absent, Reason: reason})
		s.refuse(false, "%s", reason)
		s.relay.env.Wake()
		return
	}
	if reason := s.relay.explainRefusedBatch(s.batch.round, now); reason != "" || s.batch.isDecided {
		s.decideBatch(batchAborted, reason)
	} else {
		s.decideBatch(batchCommitted, "")
	}
	// Collectors that withhold the outcome must not make the sender keep its raw events.
	if round := s.batch.round; s.hello.BatchReceipt && round.Batches[s.batch.id] == batchCommitted && s.relay.withholdsReplies(round) {
		s.receiptSize = s.unreceivedSize
	}
	s.unreceivedSize = 0
}

// decideBatch applies decision, unless the round has one for the batch's ID.
func (s *Session) decideBatch(decision batchDecision, reason string) {
	round := s.batch.round
	switch {
	case round.Batches[s.batch.id] != 0 || !round.Phase.isCounting():
	case len(round.Batches) >= maxBatchCount:
		round.Coverage.Fail(batchLimitProblem)
	case decision == batchCommitted:
		s.stage.addToRound()
		fallthrough
	default:
		round.Batches[s.batch.id] = decision
	}
	s.stage.erase()
	s.batch.isDecided = true
	s.batch.reason = reason
}

// sendOutcome ends a decided batch's session, and reports whether it has. Until the keepers hold this run's enrollment, another run
// could report the round with another decision.
func (s *Session) sendOutcome() bool {
	r := s.relay
	round := s.batch.round
	// A revision of the descriptor continues the round's decisions.
	if held := r.findRound(int64(round.ID)); held != nil && held.Coverage == round.Coverage {
		round = held
	}
	outcome := stream.Outcome{State: stream.Absent, Reason: s.batch.reason}
	switch {
	case r.withholdsReplies(round):
		return false
	case !round.IsHeld || round.Phase == conflicted:
		outcome = stream.Outcome{State: stream.Unknown, Reason: r.explainLoss(round)}
	case round.Batches[s.batch.id] == batchCommitted:
		outcome = stream.Outcome{State: stream.Committed}
	case round.Phase.isCounting():
		round.Batches[s.batch.id] = batchAborted
	}
	s.reply(outcome)
	s.end()
	return true
}

// expireBatch ends the session of a batch whose round has ended, which erases its counts. It reports whether it has.
func (s *Session) expireBatch(alarm *node.Alarm) bool {
	if s.batch == nil || s.batch.isDecided || s.batch.round.Phase.isCounting() && !alarm.PollDeadline(s.batch.round.Times.GetEndTime()) {
		return false
	}
	s.refuse(true, "round %s has stopped counting before the batch's commit", s.batch.round.ID)
	return true
}
