package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// minDefaultGapLimit replaces a smaller default of max_source_gap in the comparison with a round's gap, so that a daemon
// that stops for the least default, 2 s, has time to start. See journal/coverage.md.
const minDefaultGapLimit = 2250 * time.Millisecond

// maxStallTimeout is the longest time for which a connected source that sends no ticks is not reported as a problem.
const maxStallTimeout = time.Minute

// computeGap returns the time of a round, up to now, in which fewer sources ran than it needs. A source that has not
// said goodbye counts as running: the round waits for its ticks in any case.
func (r *Relay) computeGap(round *roundState, now time.Time) time.Duration {
	gap := r.computeGapBetween(round, 0, now.UnixMilli())
	if round.Measurement.Schedule.MaxSourceGap == 0 {
		gap -= max(minDefaultGapLimit-round.getAllowance(), 0)
	}
	return max(gap, 0)
}

// computeGapBetween returns the round's gaps between two Unix milliseconds.
func (r *Relay) computeGapBetween(round *roundState, from, until int64) (gap time.Duration) {
	if r.computeRoundSourceCount(round) == 0 {
		return 0
	}
	type edge struct {
		time   int64
		change int
	}
	from, until = max(from, int64(round.ID)*1000), min(until, round.Times.End*1000)
	edges := []edge{{time: until}}
	for _, source := range r.sources.Known {
		end := until
		if source.HasSaidGoodbye {
			end = min(end, max(min(source.EndedAt, (source.Cursor+1)*1000), source.SkippedUntil))
		} else if source.computeLastTick() < int64(round.ID) && source.session == nil {
			continue
		}
		if source.StartedAt < end && !source.IsBatch {
			edges = append(edges, edge{source.StartedAt, 1}, edge{end, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.time, b.time) })
	missingCount := r.computeRoundSourceCount(round)
	for _, next := range edges {
		if missingCount > 0 && next.time > from {
			gap += time.Duration(next.time-from) * time.Millisecond
		}
		from, missingCount = max(from, next.time), missingCount-next.change
	}
	return gap
}

// explainMissingTicks says why a round cannot be reported unless an absent source still delivers past ticks, or returns "".
func (r *Relay) explainMissingTicks(round *roundState, now time.Time) string {
	for _, source := range r.sources.Known {
		// A source that disconnected before the round began is taken to have ended then.
		if source.session == nil && !source.HasSaidGoodbye && round.overlaps(source.Cursor+1, source.computeLastTick()) {
			return fmt.Sprintf("a source disconnected without a goodbye, and its ticks after %s are missing%s", formatTick(source.Cursor), r.adviseOnAbsentSource(source))
		}
	}
	if r.lacksAwaitedSource(round) {
		return "a source that ran before the relay's crash has not connected again, and its ticks are missing"
	}
	spare := r.computeSpareAllowance(round, now)
	if spare >= 0 && r.hasUnobservedGap(round, now) {
		return "no daemon covers a time before the relay's start, which followed no clean stop"
	} else if spare >= 0 {
		return ""
	}
	if outageError, cause := r.computeOutageError(round, now); spare+outageError >= 0 {
		return cause
	}
	return fmt.Sprintf("gaps between sources and clock errors exceed max_source_gap (%s); %s", round.getAllowance(), r.adviseOnSources())
}

// explainStalledSource says why a round cannot be reported unless a connected source sends again, or returns "".
func (r *Relay) explainStalledSource(round *roundState, now time.Time) string {
	dueAt := now.Add(-min(max(round.getAllowance(), idleTimeout), maxStallTimeout))
	// Just after an interruption of the relay, the source's lines may be unread.
	if !round.Phase.isCounting() || r.interruptedAt.After(dueAt) {
		return ""
	}
	for _, source := range r.sources.Known {
		if source.isRunning() && source.Cursor+1 < min(dueAt.Unix(), round.Times.End) && r.env.GetUptime() >= source.session.idleAt {
			return fmt.Sprintf("a connected source has sent no tick after %s; resume or stop that process", formatTick(source.Cursor))
		}
	}
	return ""
}

// explainRisk says why a round that is still counting is not expected to be reported, or returns "".
func (r *Relay) explainRisk(round *roundState, now time.Time) string {
	return cmp.Or(r.explainMissingTicks(round, now), r.explainStalledSource(round, now))
}

// explainPendingTicks is explainMissingTicks for a round that has ended, which also needs the ticks of the connected sources.
func (r *Relay) explainPendingTicks(round *roundState, now time.Time) string {
	for _, source := range r.sources.Known {
		if source.isRunning() && source.Cursor < round.Times.End-1 {
			return fmt.Sprintf("a source has not yet sent its ticks after %s", formatTick(source.Cursor))
		}
	}
	return cmp.Or(r.explainMissingTicks(round, now), r.explainRunDirectory(round))
}

// adviseOnSources says what an operator can do about gaps.
func (r *Relay) adviseOnSources() string {
	switch count := r.computeRequiredSourceCount(); {
	case count == 0:
		return clockAdvice
	case count == 1 && r.options.SourceMode == BatchMode:
		return "a daemon has fed this relay, so keep it connected, or run `kalcount reset-sources --config FILE` if only batches feed it now"
	case count > r.computeDeclaredSourceCount():
		return fmt.Sprintf("%d sources have run at once, so keep as many connected, or run `kalcount reset-sources --config FILE` if there are fewer now", count)
	case count > 1:
		return fmt.Sprintf("keep %d sources connected to the event socket, or lower source_count and run `kalcount reset-sources --config FILE`", count)
	}
	return "keep the relay daemon connected to the event socket or, to feed this relay by hand, set source_mode = \"batch\" in its config.toml and run `kalcount reset-sources --config FILE`"
}

func (r *Relay) hasWaitingSource(round *roundState) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.source != nil && round.overlaps(s.acknowledged+1, s.source.Cursor) })
}

// checkBlockedSources gives up a round whose missing ticks have kept a connected source waiting for its answer. Until a
// source needs that answer, the absent one may still return.
func (r *Relay) checkBlockedSources(round *roundState, alarm *node.Alarm) {
	switch reason := r.explainMissingTicks(round, alarm.Now); {
	case reason == "" || !r.hasWaitingSource(round):
		round.blockedAt = time.Time{}
	case round.blockedAt.Before(r.interruptedAt) || round.blockedAt.After(alarm.Now):
		round.blockedAt = alarm.Now
	case alarm.PollDeadline(round.blockedAt.Add(2 * round.computeReconnectDelay())):
		r.giveUp(round, countsIncomplete, "%s", reason)
	}
}
