package relay

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

// maxBatchCount limits the IDs that a round remembers.
const maxBatchCount = 1 << 20

var batchLimitProblem = coverage.NewProblem("send fewer and larger batches", "it has reached the limit of %d batches", maxBatchCount)

var undatedBatchProblem = coverage.NewProblem("declare the daemon among the sources, and let it send those events as a stream",
	"a statistic with an interval reads a type of event that batches report, and those have no dates")

var missingBatchProblem = coverage.NewProblem("run the job in every round, or send /dev/null with `kalcount send`", "no batch has committed in the round")

// batchState is the transaction of a session.
type batchState struct {
	round *roundState
	id    uint64
	// isConfirmable is set for an ID with confirmableMark. Its commit needs a confirmation.
	isConfirmable bool
	// isDecided is set once the session only waits to send the outcome.
	isDecided bool
	// awaitsConfirmation is set once it has sent an outcome that the sender must confirm.
	awaitsConfirmation bool
	// reason says why the batch has not committed.
	reason string
}

// formatBatchPrefix returns the KEY-ROUND- of a round's batch IDs.
func (r *Relay) formatBatchPrefix(id protocol.RoundID) string {
	key := r.env.Key.Public()
	return fmt.Sprintf("%s-%s-", stream.FormatKey(key[:]), id)
}

func (r *Relay) formatBatchID(batch *batchState) string {
	prefix := r.formatBatchPrefix(batch.round.ID)
	if batch.isConfirmable {
		prefix += confirmableMark
	}
	return fmt.Sprintf("%s%016x", prefix, batch.id)
}

// parseBatchID returns the RANDOM part of text, if that is an ID of this relay and round.
func (r *Relay) parseBatchID(text string, round protocol.RoundID) (id uint64, isConfirmable, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(text, r.formatBatchPrefix(round))
	digits, isConfirmable = strings.CutPrefix(digits, confirmableMark)
	id, err := strconv.ParseUint(digits, 16, 64)
	// A truncated ID must not pass for a new one.
	return id, isConfirmable, hasPrefix && err == nil && len(digits) == 16
}

// findBatch returns nil unless text is an ID of this relay and of a round that it holds.
func (r *Relay) findBatch(text string) *batchState {
	for _, round := range r.rounds {
		if id, isConfirmable, isValid := r.parseBatchID(text, round.ID); isValid {
			return &batchState{round: round, id: id, isConfirmable: isConfirmable}
		}
	}
	return nil
}

// findClosedOutcome returns the outcome of an ID whose round the relay does not hold.
func (r *Relay) findClosedOutcome(text string) stream.Outcome {
	for _, closed := range r.history.ClosedBatches {
		switch id, _, isValid := r.parseBatchID(text, closed.Round); {
		case !isValid:
		case closed.Batches != nil && closed.Batches.decisions[id] == batchCommitted:
			return stream.Outcome{State: stream.Committed}
		default:
			return stream.Outcome{State: stream.Absent, Reason: fmt.Sprintf("round %s has closed without it", closed.Round)}
		}
	}
	return stream.Outcome{State: stream.Unknown, Reason: "the batch ID names another relay, or a round whose IDs this relay no longer has"}
}

// lacksBatch reports whether nothing shows that the relay's jobs have run in the round, which must then not be reported as zero.
func (round *roundState) lacksBatch() bool {
	return len(round.Coverage.Sources) == 0 && !round.Coverage.HasBatch
}

// recordSource notes a source without heartbeats in the round that is probably running.
func (r *Relay) recordSource() { r.recordSourceIn(r.findRound(r.clock.now.GetEstimate() / 1000)) }

// recordSourceIn notes a source without heartbeats in round, which may be nil.
func (r *Relay) recordSourceIn(round *roundState) {
	if round != nil && !round.HasOtherSource {
		round.HasOtherSource = true
		r.env.Wake()
	}
}

// explainRefusedBatch says why no batch can commit now to round, which may be nil, or returns "".
func (r *Relay) explainRefusedBatch(round *roundState) string {
	switch {
	case round == nil:
		return r.explainUncountedDate(r.clock.now.GetFurthest())
	case round != r.findCurrentRound() || round.Phase.isSealed():
		return round.formatReason("it is not the current round")
	case r.tracker.ExplainRefusedCommit(round.Coverage) != nil:
		return round.formatReason(r.tracker.ExplainRefusedCommit(round.Coverage).String())
	case round.awaitsTable():
		return round.formatReason("the relay is fetching its address table")
	case !r.prepareCounting(round) && round.Phase.isCounting():
		return round.formatReason("the relay cannot mask its counters")
	case r.explainLoss(round) != "":
		return r.explainLoss(round)
	case len(round.Coverage.ListCursors()) == len(round.Coverage.Sources):
		return ""
	case r.findStalledSource(round) != nil:
		return round.formatReason(r.findStalledSource(round).String())
	}
	return round.formatReason("a source has not yet passed its start")
}

// beginBatch assigns an ID, or takes up the batch with the ID text.
func (s *Session) beginBatch(text string) {
	r := s.relay
	r.history.HasHadBatch = true
	s.batch = &batchState{round: r.findCurrentRound(), id: r.env.DrawRandom(), isConfirmable: s.hello.BatchConfirmation}
	if text != "" {
		found := r.findBatch(text)
		if found == nil {
			s.reply(r.findClosedOutcome(text))
			s.end()
			return
		}
		s.batch = found
	}
	round := s.batch.round
	reason := r.explainRefusedBatch(round)
	// Before a reading, a wrong clock could make a refused batch cost another round.
	if reason == "" || text != "" {
		r.recordSourceIn(round)
	} else if r.tracker.Timeline.HasReading() {
		r.recordSource()
	}
	switch {
	case reason == "" && round.Batches.decisions[s.batch.id] == 0:
		s.stage.open(round, event.Undated)
		s.reply(stream.Welcome{Counting: true, BatchID: r.formatBatchID(s.batch)})
	case text == "":
		s.reply(stream.Welcome{Reason: reason})
		s.end()
	default:
		s.decideBatch(batchAborted, reason)
	}
}

func (s *Session) commitBatch() {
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
	if reason := s.relay.explainRefusedBatch(s.batch.round); reason != "" || s.batch.isDecided {
		s.decideBatch(batchAborted, reason)
	} else {
		s.decideBatch(batchCommitted, "")
	}
	// Collectors that withhold the outcome must not make the sender keep its raw events.
	if round := s.batch.round; s.hello.BatchReceipt && round.Batches.decisions[s.batch.id] == batchCommitted && s.relay.withholdsReplies(round) {
		s.receiptSize = s.unreceivedSize
	}
	s.unreceivedSize = 0
}

// decideBatch applies decision, unless the round has one for the batch's ID.
func (s *Session) decideBatch(decision batchDecision, reason string) {
	round := s.batch.round
	switch {
	case round.Batches.decisions[s.batch.id] != 0 || !round.Phase.isCounting():
	case len(round.Batches.decisions) >= maxBatchCount:
		round.Coverage.Fail(batchLimitProblem)
	case decision == batchCommitted:
		s.stage.addToRound()
		s.relay.recordCommit(round)
		if s.batch.isConfirmable {
			round.Batches.unconfirmed.ids = append(round.Batches.unconfirmed.ids, s.batch.id)
		}
		fallthrough
	default:
		round.Batches.decisions[s.batch.id] = decision
	}
	s.stage.erase()
	s.batch.isDecided = true
	s.batch.reason = reason
}

// recordCommit has an effect only for a round's first batch.
func (r *Relay) recordCommit(round *roundState) {
	if !round.Coverage.HasBatch {
		round.Coverage.HasBatch = true
		round.Batches.addDecoys(r.env.DrawRandom)
		r.history.HasMissedBatch = false
		r.forbidInheritance(round)
	}
}

// sendOutcome answers a decided batch, and reports whether it has. Until the keepers hold this run's enrollment, another run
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
	case s.batch.awaitsConfirmation:
		if s.hasInputEnded {
			s.end()
		}
		return s.hasInputEnded
	case r.withholdsReplies(round):
		return false
	case !round.IsHeld || round.Phase == conflicted:
		outcome = stream.Outcome{State: stream.Unknown, Reason: r.explainLoss(round)}
	case round.Batches.decisions[s.batch.id] == batchCommitted:
		// A sender that confirms nothing has saved the ID.
		if s.batch.isConfirmable && !s.hello.BatchConfirmation {
			round.Batches.unconfirmed.confirmID(s.batch.id)
		}
		s.batch.awaitsConfirmation = s.hello.BatchConfirmation && s.batch.mayBeUnconfirmed()
		outcome = stream.Outcome{State: stream.Committed, NeedsConfirmation: s.batch.awaitsConfirmation}
	case round.Phase.isCounting():
		round.Batches.decisions[s.batch.id] = batchAborted
	}
	s.reply(outcome)
	// A new connection must not take the place of a session whose confirmation is on its way.
	if s.idleAt = r.env.GetUptime() + idleTimeout; !s.batch.awaitsConfirmation || s.hasInputEnded {
		s.end()
	}
	return true
}

// expireBatch ends the session of a batch whose round has ended, which erases its counts. It reports whether it has.
func (s *Session) expireBatch(alarm *node.Alarm) bool {
	if s.batch == nil || s.batch.isDecided || s.batch.round.Phase.isCounting() && !alarm.PollDeadline(s.relay.computeWallEndTime(s.batch.round)) {
		return false
	}
	s.refuse(true, "round %s has stopped counting before the batch's commit", s.batch.round.ID)
	return true
}
