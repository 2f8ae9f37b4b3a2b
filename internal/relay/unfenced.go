package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/coverage"
)

// A sender drops the frames that a run has received. If that run ends before the collectors have its enrollment or its notice, the next
// run must send the notice. So the file scheduleName has the span of such frames, which depends only on the times of heartbeats.

// The stored end of a span is ahead of the latest heartbeat by once to twice the span's age, within these limits in milliseconds.
// It thus covers the time of a crash with few writes.
const minSpanLead, maxSpanLead = 2000, 10 * 60 * 1000

// unfencedSpan is a time in which the runs with one state directory have had a source. The zero value is empty.
type unfencedSpan struct {
	From  coverage.Instant `cbor:"from"`
	Until coverage.Instant `cbor:"until"`
	// WallLead is the wall clock minus the uptime at From.
	WallLead int64 `cbor:"wall_lead"`
}

// unfencedState has the span of the earlier runs, and the one for the next run. Its times are uptimes of the machine.
type unfencedState struct {
	inherited, stored unfencedSpan
	// sourceAt is the end of inherited, or the latest heartbeat that has extended stored.
	sourceAt int64
	// unheldAt is the run's start, or else when it has last had a source without a round that is current or still to come.
	unheldAt int64
	// statusSentAt is that of the latest request whose status has listed the missed rounds.
	statusSentAt int64
}

func (s unfencedSpan) isEmpty() bool { return s == unfencedSpan{} }

// inheritSpan ends a stored span at this run's start, unless its end is known to be earlier.
func (r *Relay) inheritSpan(span unfencedSpan) {
	start := r.clock.start
	if !span.isEmpty() && (span.Until.Boot != start.Boot || span.Until.Uptime > start.Uptime) {
		span.Until = start
	}
	r.unfenced = unfencedState{inherited: span, stored: span, sourceAt: span.Until.Uptime, unheldAt: start.Uptime, statusSentAt: -1}
}

// overlapsSpan lets no date refute an overlap, because a run that was cut off may have had any clock.
func (r *Relay) overlapsSpan(span unfencedSpan, missed *missedRound) bool {
	if span.isEmpty() || span.Until.Uptime < missed.endUptime-(missed.end-missed.id.Time().UnixMilli()) {
		return false
	}
	if span.From.Boot == r.clock.start.Boot {
		return r.precedesEnd(span.From.Uptime, span.WallLead, missed)
	}
	return r.tracker.Timeline.ComputeEarliest(span.From, 0) < missed.end
}

// isFenced reports whether the collectors know of this run in each round in which it, or the inherited span, has had a source.
func (r *Relay) isFenced() bool {
	awaitsCollectors := func(round *roundState) bool { return round.hasSource() && round.Phase.awaitsCollectors() }
	owesNotice := func(l *link) bool { return slices.ContainsFunc(l.missedRounds, r.owesNotice) }
	return r.unfenced.statusSentAt >= r.unfenced.unheldAt && !slices.ContainsFunc(r.rounds, awaitsCollectors) && !slices.ContainsFunc(r.links, owesNotice)
}

// extendUnfencedSpan takes a source that has run at instant and date. An earlier run may have had its next delay milliseconds.
func (r *Relay) extendUnfencedSpan(instant coverage.Instant, date, delay int64) {
	state, now := &r.unfenced, r.tracker.Timeline.GetNow()
	if len(r.rounds) == 0 || r.clock.now.GetFurthest() >= r.rounds[len(r.rounds)-1].Coverage.End {
		state.unheldAt = now.Uptime
	}
	if r.isFenced() {
		return
	}
	span, latest := state.stored, now.Uptime-max(r.tracker.Timeline.WallTime-date, 0)
	if instant.Boot == now.Boot {
		instant.Uptime = min(instant.Uptime, now.Uptime)
		latest = instant.Uptime
	}
	if span.isEmpty() || latest > state.sourceAt {
		state.sourceAt = latest
	}
	from := coverage.Instant{Boot: instant.Boot, Uptime: instant.Uptime + delay}
	if span.isEmpty() || span.From.Boot == now.Boot && (from.Boot != now.Boot || from.Uptime < span.From.Uptime) {
		span.From, span.WallLead = from, date-instant.Uptime
	}
	age := latest
	if span.From.Boot == now.Boot {
		age -= span.From.Uptime
	}
	if lead := min(max(age, minSpanLead), maxSpanLead); state.stored.isEmpty() || span.Until.Uptime < latest+lead {
		span.Until = coverage.Instant{Boot: now.Boot, Uptime: latest + 2*lead}
	}
	r.storeUnfencedSpan(span)
}

// stepUnfencedSpan takes a relay without sources for one that always has a source, so that no write shows a batch.
func (r *Relay) stepUnfencedSpan() {
	if r.isBatchOnly() {
		r.extendUnfencedSpan(r.tracker.Timeline.GetNow(), r.tracker.Timeline.WallTime, 0)
	}
	r.recordUnfencedSource()
	if r.isFenced() {
		r.storeUnfencedSpan(unfencedSpan{})
	}
}

// recordUnfencedSource makes the relay enroll for each round of which only the span has frames.
func (r *Relay) recordUnfencedSource() {
	span := r.unfenced.stored
	if span.isEmpty() || !r.tracker.Timeline.HasReading() {
		return
	}
	span.Until.Uptime = r.unfenced.sourceAt
	lead := r.clock.now.GetEstimate() - r.tracker.Timeline.GetNow().Uptime
	for _, round := range r.rounds {
		end := round.Coverage.End
		if round.Phase.awaitsKeepers() && !round.hasSource() && r.overlapsSpan(span, &missedRound{id: round.ID, end: end, endUptime: end - lead}) {
			round.HasOtherSource = true
			r.env.Wake()
		}
	}
}

func (r *Relay) storeUnfencedSpan(span unfencedSpan) {
	if span != r.unfenced.stored {
		r.unfenced.stored = span
		r.saveSchedule()
	}
}
