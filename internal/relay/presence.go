package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
)

// Whether a source is connected decides nothing about a round, because its frames may still arrive. It only informs the operators.

// maxStallTimeout is the longest time for which a connected source that sends no heartbeat is not reported as a problem.
const maxStallTimeout = time.Minute

// batchWarningDivisor gives the last part of a round, in which the lack of a batch is reported as a problem.
const batchWarningDivisor = 10

// computeHeartbeatAge returns for how long the running relay has had no valid heartbeat of source.
func (r *Relay) computeHeartbeatAge(source string) time.Duration {
	return r.env.GetUptime() - max(r.lastHeartbeatAt[source], r.clock.interruptedAt)
}

// findAbsentSource describes a source that the round awaits and that has no running producer on a connection, or returns nil.
func (r *Relay) findAbsentSource(round *roundState) *coverage.Problem {
	const action = "start its daemon (and `kalcount send --follow`, if the daemon writes a log). If the relay has no such daemon, " +
		"correct sources in config.toml, or set source_mode = \"batch\" for none, and run `kalcount reset-sources --config FILE`"
	for _, source := range r.declaration.Sources {
		isConnected := slices.ContainsFunc(r.sessions, func(s *Session) bool { return s.isStreaming() && s.position.Opening.Source == source })
		if !isConnected && round.Coverage.AwaitsSource(source) {
			return coverage.NewProblem(action, "%s is not connected", coverage.FormatSource(source))
		}
	}
	return nil
}

// findStalledSource is findAbsentSource that also describes a stalled source, and a missing or unconfirmed batch.
func (r *Relay) findStalledSource(round *roundState) *coverage.Problem {
	if r.isBatchOnly() && !r.history.HasHadBatch {
		return coverage.NewProblem("send events, or /dev/null, with kalcount send", "no source has connected to the event socket")
	}
	// The job may be due later in the round.
	warningTime := round.Coverage.End - (round.Coverage.End-round.Coverage.Start)/batchWarningDivisor
	if round.lacksBatch() && (r.history.HasMissedBatch || r.clock.now.HasProbablyReached(warningTime)) {
		return missingBatchProblem
	}
	if problem := r.findAbsentSource(round); problem != nil {
		return problem
	}
	for _, source := range r.declaration.Sources {
		if round.Coverage.AwaitsSource(source) && r.computeHeartbeatAge(source) > min(max(round.getAllowance(), idleTimeout), maxStallTimeout) {
			return coverage.NewProblem("resume or restart its daemon",
				"%s is connected, but sends no valid heartbeat", coverage.FormatSource(source))
		}
	}
	return r.findUnconfirmedBatch(round)
}

// isReportUnlikely reports whether the round is lost, or has started and awaits a source that has been silent beyond the allowance.
func (r *Relay) isReportUnlikely(round *roundState) bool {
	isOverdue := func(source string) bool {
		return round.Coverage.AwaitsSource(source) && r.computeHeartbeatAge(source) > max(round.getAllowance(), idleTimeout)
	}
	return r.explainLoss(round) != "" || round.hasStarted(r.clock.now) && slices.ContainsFunc(r.declaration.Sources, isOverdue)
}

// explainLoss says why the events that the round has counted are not expected to be in a total, or returns "".
func (r *Relay) explainLoss(round *roundState) string {
	if round.Phase.isAbandoned() {
		return round.formatReason(round.Exclusion)
	}
	if round.Phase.isCounting() || round.Phase == unverified {
		if problem := r.tracker.FindProblem(round.Coverage); problem != nil {
			return round.formatReason(problem.String())
		}
	}
	return ""
}
