package simulation

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// observeCopies records that a relay which has acknowledged a tick of a round sees a copy's enrollment for it.
func (p *process) observeCopies(status protocol.RoundStatus) {
	w, o := p.world, &p.world.observations
	for _, digest := range status.Enrollments {
		header := o.enrollments[digest]
		key, round := delivery{p.host, header.Descriptor}, o.findRound(status.Round)
		if _, isRecorded := o.sightings[key]; isRecorded || round == nil || o.layers[header.Layers[0][0]].host == p.host {
			continue
		}
		isCounted := func(recorded *recordedTick) bool {
			return recorded.isCounted && int64(round.ID) <= recorded.first && recorded.first < round.Times.End
		}
		if slices.ContainsFunc(w.sources, func(s *source) bool { return s.host == p.host && slices.ContainsFunc(s.ticks, isCounted) }) {
			o.sightings[key] = w.now
		}
	}
}

// areCopiesUndetectable reports whether two hosts with one key each created a vector in a process that ran before
// the round's start, and one of them had no chance to contradict the other at the tally before the round's end.
func (w *world) areCopiesUndetectable(round *observedRound, first, second *host) bool {
	const enrollDelay = 500 * time.Millisecond
	start, end, expiry := round.getTimes()
	couldContradict := func(h *host) bool {
		sightedAt, isSighted := w.observations.sightings[delivery{h, round.Digest}]
		return isSighted && sightedAt+enrollDelay < end && !w.isDisturbed(h, anyEffect&^eventsLost, start, sightedAt+enrollDelay)
	}
	isDetectable := couldContradict(first) && couldContradict(second) && !w.isDisturbed(nil, anyEffect, start, expiry)
	return !isDetectable && w.hasVectorBeforeStart(round, first) && w.hasVectorBeforeStart(round, second)
}

// hasVectorBeforeStart reports whether a process of h that ran before the round's start created a vector for it.
func (w *world) hasVectorBeforeStart(round *observedRound, h *host) bool {
	for _, origin := range w.observations.layers {
		if origin.host == h && origin.hasNoise && origin.round == round.ID && origin.isFromBeforeStart {
			return true
		}
	}
	return false
}
