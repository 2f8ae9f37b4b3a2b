package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// minSourceLag is the least lag of a hello's time that is not taken for its transit.
	minSourceLag = time.Second
	// minHelloSpacing is the time after a refusal from which a hello is taken for an answer to it.
	minHelloSpacing = 200 * time.Millisecond
	// maxLateDuration is the time for which a source's ticks may be later than its lag explains. A backlog is read sooner.
	maxLateDuration = 30 * time.Second
	// minSteadyTickCount is the number of equally late ticks, at least minTickSpacing apart, that show the lag of a source without now_ms.
	minSteadyTickCount, minTickSpacing = 10, 500 * time.Millisecond
	// maxTickSpacing is the silence that ends such a series.
	maxTickSpacing = 2 * time.Second
)

// steadyLateness is a series of ticks that are late by the same time, within minSourceLag. A backlog grows or shrinks instead.
type steadyLateness struct {
	first, least time.Duration
	tickCount    int
	firstTick    int64
	// countedAt is the uptime of the last tick in tickCount.
	countedAt time.Duration
}

// addTick returns the lag that the series shows, or 0.
func (l *steadyLateness) addTick(last int64, lateness, uptime time.Duration) time.Duration {
	if lateness < 2*minSourceLag || (lateness-l.first).Abs() > minSourceLag {
		*l = steadyLateness{first: lateness, least: lateness, firstTick: last, countedAt: uptime}
	} else if l.least = min(l.least, lateness); uptime-l.countedAt >= minTickSpacing {
		l.tickCount, l.countedAt = l.tickCount+1, uptime
	}
	if l.tickCount < minSteadyTickCount {
		return 0
	}
	return min(l.least, maxCorrectionSize)
}

// recordStatedLag compares the time in a hello with the wall clock. A hello can also be late after a pause of either side, so
// only a second one in a row proves a lag.
func (s *sourceState) recordStatedLag(hello tick.Hello, now time.Time) {
	lag := min(now.Sub(time.UnixMilli(hello.NowMilliseconds)), maxCorrectionSize)
	s.statesTime, s.lateSince = hello.NowMilliseconds != 0, 0
	if !s.statesTime || lag < minSourceLag {
		lag = 0
	}
	// Several hellos can have waited for a paused relay, which reads them together.
	if s.isLagUnproven && lag > 0 && now.Sub(s.lagStatedAt).Abs() < minHelloSpacing {
		return
	}
	s.lag, s.statedLag, s.lagStatedAt = min(lag, s.statedLag), lag, now
	s.isLagUnproven = s.lag == 0 && lag > 0
}

// refuseUnprovenLag asks for that second hello, and reports whether it has.
func (s *Session) refuseUnprovenLag() bool {
	isUnproven := s.source.isLagUnproven
	if isUnproven {
		s.refuse(true, "the time in the hello is behind the relay's clock")
	}
	return isUnproven
}

// checkDrift asks for another hello if the ticks of the source stay late, as they do if its clock has drifted since the last one.
// For a source that states no time, it takes the lag from the ticks.
func (s *Session) checkDrift() {
	source, uptime := s.source, s.relay.env.GetUptime()
	switch lateness := s.relay.env.Now().Sub(time.Unix(source.Cursor+1, 0)); {
	case !source.statesTime:
		lag := s.lateness.addTick(source.Cursor, lateness, uptime)
		source.lag = max(source.lag, lag)
		if round := s.relay.findRound(s.lateness.firstTick); round != nil && lag > round.SourceLag {
			round.SourceLag = lag
			s.relay.env.Wake()
		}
	case lateness <= source.lag+2*minSourceLag:
		source.lateSince = 0
	case source.lateSince == 0:
		source.lateSince = uptime
	case uptime-source.lateSince > maxLateDuration:
		s.refuse(true, "the source's ticks are late: state its time in another hello")
	}
}

// hasUndecidedLag reports whether the next ticks of a source can yet show that its last ones in round had a lag beyond the allowance.
func (r *Relay) hasUndecidedLag(round *roundState) bool {
	return r.sources.countSources(func(source *sourceState) bool {
		if source.session == nil {
			return false
		}
		series := source.session.lateness
		return series.least > max(round.getAllowance(), 2*minSourceLag) && round.overlaps(series.firstTick, series.firstTick) &&
			series.tickCount < minSteadyTickCount && r.env.GetUptime()-series.countedAt <= maxTickSpacing
	}) > 0
}

// recordStall charges a forwarder's stall to the rounds between which it may have moved events. It loses them if it is undated.
func (r *Relay) recordStall(stall tick.Stall) {
	size := time.Duration(min(stall.Milliseconds, maxCorrectionSize.Milliseconds())) * time.Millisecond
	for _, round := range r.rounds {
		start, end := int64(round.ID), round.Times.End
		isAtStart, isAtEnd := stall.First < start && start <= stall.Last, stall.First < end && end <= stall.Last
		if stall.IsUndated && (isAtStart || isAtEnd) {
			r.giveUp(round, round.selectLossTransition(), "a source's events from %s to %s were delayed, and may belong to a neighbouring round; give `kalcount send` enough CPU time, or number the heartbeats",
				formatTick(stall.First), formatTick(stall.Last))
		}
		if isAtStart {
			round.StartStall = max(round.StartStall, size)
		}
		if isAtEnd {
			round.EndStall = max(round.EndStall, size)
		}
	}
}

// recordLaggingTicks charges a source's lag to the rounds of its ticks up to last, and to those in which their events happened.
func (r *Relay) recordLaggingTicks(source *sourceState, last int64, now time.Time) {
	if source.lag > 0 {
		for _, round := range r.rounds {
			if round.overlaps(source.Cursor+1, last+int64(source.lag/time.Second)+1) {
				round.SourceLag = max(round.SourceLag, source.lag)
				r.env.Wake()
			}
		}
		// A closed tick bounds the lag, which a slew may have reduced.
		source.lag = min(source.lag, max(now.Sub(time.Unix(last, 0)), 0))
	}
}
