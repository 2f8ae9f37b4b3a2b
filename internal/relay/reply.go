package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// receiptDelay is the age of a tick's receipt. Until then, the source's copy saves the round if the relay crashes in a short outage.
const receiptDelay = 10 * time.Second

// TakeOutput appends the pending reply lines to buffer, and reports whether the connection must close after them.
func (s *Session) TakeOutput(buffer []byte) (lines []byte, isClosing bool) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	lines = append(buffer, s.output...)
	clear(s.output)
	s.output = s.output[:0]
	return lines, s.isClosing
}

func (s *Session) reply(message tick.Message) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if !s.isClosing {
		s.output = tick.Append(s.output, message)
		_, s.isClosing = message.(tick.Refused)
	}
}

func (s *Session) sendWarning(cause string) {
	if !s.warned[cause] {
		s.warned[cause] = true
		s.reply(tick.Warning{Tick: s.openTick, Line: s.lineIndex, Cause: cause})
	}
}

func (r *Relay) buildWelcome(source *sourceState, now time.Time) tick.Welcome {
	if source.IsBatch && r.options.SourceMode == BatchMode {
		_, _ = r.listBatchRecords(now) // The previous batch may have failed just now. The next poll reports an error.
	}
	next := source.Cursor + 1
	for _, round := range r.rounds {
		if round.Phase.isSealed() && round.Times.End <= now.Unix()+maxWelcomeLead {
			next = max(next, round.Times.End)
		}
	}
	first := max(now.Unix(), next)
	reason, _ := r.explainUncounted(source, first)
	if round := r.findRound(first); reason == "" {
		if risk := cmp.Or(r.explainRisk(round, now), r.explainClockOffset(round)); risk != "" {
			reason = fmt.Sprintf("round %s: %s", round.ID, risk)
		}
	}
	needsSource := source.IsBatch && r.computeRequiredSourceCount() > 0 && r.sources.countCovering() == 0
	if needsSource {
		reason = "no relay daemon is connected; " + r.adviseOnSources()
	}
	return tick.Welcome{Next: next, Counting: reason == "", NeedsSource: needsSource, Reason: reason, Requirement: r.computeRequirement(source)}
}

// computeRequirement lets no short job decide the answer, for itself or for a daemon beside it.
func (r *Relay) computeRequirement(source *sourceState) tick.Requirement {
	isOther := func(other *sourceState) bool { return other != source && other.isLive() }
	isLasting := func(s *sourceState) bool {
		return len(r.rounds) > 0 && s.Cursor*1000-s.StartedAt >= r.rounds[len(r.rounds)-1].getAllowance().Milliseconds()
	}
	switch requiredCount := r.computeRequiredSourceCount(); {
	case r.sources.countSources(func(other *sourceState) bool { return isOther(other) && isLasting(other) }) >= requiredCount:
		return tick.Optional
	case source.IsBatch:
		return ""
	case r.sources.countSources(isOther) < requiredCount && isLasting(source):
		return tick.Required
	}
	return ""
}

// buildBye describes the round of the source's last tick, or an earlier one that no acknowledgment has revoked. If the round now lacks a source, a daemon may be restarting,
// so its bye only names the condition. A batch job then asks again, which the round's seal waits for.
func (r *Relay) buildBye(source *sourceState) tick.Bye {
	last := max(source.Cursor, source.Start)
	revocation := r.findRevocation(source)
	if reason, _ := r.explainUncounted(source, last); reason != "" || revocation != "" {
		return tick.Bye{Reason: cmp.Or(reason, revocation), IsRevocation: revocation != ""}
	}
	if round := r.findRound(last); round.Phase.isCounting() && r.computeGap(round, round.Times.GetEndTime()) > round.getAllowance() {
		const format = "round %s counts only if a daemon connects within max_source_gap (%s); %s"
		if source.IsBatch {
			round.lateByeAt = r.env.Now()
		}
		return tick.Bye{Counted: !source.IsBatch, Reason: fmt.Sprintf(format, round.ID, round.getAllowance(), r.adviseOnSources())}
	}
	return tick.Bye{Counted: true}
}

// acknowledge sends the acknowledgments that are due, one per round, and reports whether there were any.
func (s *Session) acknowledge() (hasReplied bool) {
	r := s.relay
	if s.source == nil {
		return false
	}
	for ; s.acknowledged < s.source.Cursor; hasReplied = true {
		round := r.findRound(s.acknowledged + 1)
		if round != nil && (round.Phase.awaitsCollectors() || r.awaitsChainWrite(round) || round.Phase == counting && r.explainMissingTicks(round, r.env.Now()) != "") {
			return s.sendReceipt() || hasReplied
		}
		reason, through := r.explainUncounted(s.source, s.acknowledged+1)
		if through == tick.MaxTick {
			if through = r.findLastUndescribedTick(s.acknowledged + 1); through <= s.acknowledged {
				return hasReplied
			}
		}
		s.acknowledged = min(s.source.Cursor, through)
		s.source.acknowledged = max(s.source.acknowledged, s.acknowledged)
		if round == nil && r.options.SourceMode == BatchMode {
			r.saveUncountedTick(s.acknowledged)
		}
		s.reply(tick.Ack{Tick: s.acknowledged, Counted: reason == "", Reason: reason, Requirement: r.computeRequirement(s.source)})
	}
	if s.isByeDue {
		s.reply(r.buildBye(s.source))
		s.detachSource()
		return true
	}
	return hasReplied
}

// sendReceipt lets the source drop the events of the held rounds whose acknowledgment is withheld, and reports whether it has replied.
// A later run learns from the hello that it lacks them.
func (s *Session) sendReceipt() bool {
	last := s.acknowledged
	for round := s.relay.findRound(last + 1); round != nil && last < s.source.Cursor; round = s.relay.findRound(last + 1) {
		last = min(s.source.Cursor, round.Times.End-1)
	}
	if last = min(last, s.relay.env.Now().Add(-receiptDelay).Unix()); !s.wantsReceipts || last <= max(s.received, s.acknowledged) {
		return false
	}
	s.received = last
	s.reply(tick.Received(last))
	return true
}

// explainUncounted says why a source's events of the given tick are in no total, or returns "" if the relay can
// still report them. The answer is the same for every tick up to and including through.
func (r *Relay) explainUncounted(source *sourceState, first int64) (reason string, through int64) {
	index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return first < round.Times.End })
	if index < 0 {
		return "the relay has no descriptor for the current round", tick.MaxTick
	}
	switch round := r.rounds[index]; {
	case first < int64(round.ID):
		return fmt.Sprintf("the next round is %s", round.ID), int64(round.ID) - 1
	case round.Phase.isGivenUp():
		return fmt.Sprintf("round %s: %s", round.ID, round.Exclusion), round.Times.End - 1
	case first <= source.LateThrough || first > source.Cursor && round.Phase.isSealed():
		return fmt.Sprintf("round %s was sealed before the tick arrived", round.ID), round.Times.End - 1
	case r.explainAbandonedBatch(round) != "":
		return fmt.Sprintf("round %s: %s", round.ID, r.explainAbandonedBatch(round)), round.Times.End - 1
	default:
		return "", round.Times.End - 1
	}
}
