package simulation

import (
	"bytes"
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/vector"
)

// includedReport is the origin of a vector in a total. creator made its first layer, and reporter its last.
type includedReport struct {
	creator, reporter *host
}

// checkTotals checks invariants 1 and 2. It redraws the included relays' noise and subtracts it, which leaves
// each source's count in that source's bin.
func (w *world) checkTotals(round *observedRound) {
	counts, _ := vector.FromBytes(round.Shape, bytes.Clone(round.result.Proposal.MaskedSum))
	for _, release := range round.result.Releases {
		maskSum, _ := vector.FromBytes(round.Shape, release.MaskSum)
		counts.Subtract(maskSum)
	}
	for index, total := range round.result.Totals.Counters {
		counts.Counters()[index] = uint64(total)
	}
	var reports []includedReport
	for _, digest := range round.result.Proposal.ListEnrollments() {
		for index, layer := range w.observations.enrollments[digest].Layers {
			origin := w.observations.layers[layer[0]]
			if origin.hasNoise != (index == 0) {
				w.reportViolation("enough noise", "layer %d of %s has noise: %t", index, origin.host.name, origin.hasNoise)
			}
			if index == 0 {
				noise := vector.New(round.Shape)
				round.Noise.AddSlice(origin.noiseSeed, &round.Measurement, noise.Counters(), noise.Sketch())
				counts.Subtract(noise)
				reports = append(reports, includedReport{creator: origin.host})
			}
			reports[len(reports)-1].reporter = origin.host
		}
	}
	hasher := sketch.NewHasher(round.Sketches[0], round.Measurement.Distincts[0].Bits)
	for _, s := range w.sources {
		for _, recorded := range w.checkSourceTotal(round, s, int64(counts.Counters()[s.index]), reports) {
			for _, client := range recorded.clients {
				if bitIndex, isSampled := hasher.Locate([]byte(client)); isSampled {
					counts.Sketch()[bitIndex/64] &^= 1 << (bitIndex % 64)
				}
			}
		}
	}
	isNonzero := func(word uint64) bool { return word != 0 }
	if slices.ContainsFunc(counts.Counters()[len(w.sources):maxSourceCount+1], isNonzero) || slices.ContainsFunc(counts.Sketch(), isNonzero) {
		w.reportViolation("exact", "%s has a count or a sketch bit that no event explains", round)
	}
}

// checkSourceTotal returns the source's ticks that may be in the total.
//
// The total must have all of a source's events. The exception is a source of which the included relay knows nothing
// in the round, because it never connected then or the relay's disk is old: the total may lack its later ticks,
// but none that was acknowledged as counted. That also holds for the source of a copy that is not included, unless
// the two copies are undetectable. See isLossExplainedByWrongMedian for the only other exemption.
func (w *world) checkSourceTotal(round *observedRound, s *source, actual int64, reports []includedReport) []*recordedTick {
	isInRound := func(tick int64) bool { return int64(round.ID) <= tick && tick < round.Times.End }
	ticks := slices.DeleteFunc(slices.Clone(s.ticks), func(recorded *recordedTick) bool { return !isInRound(recorded.first) })
	var report includedReport
	if index := slices.IndexFunc(reports, func(r includedReport) bool { return r.reporter.key.Public() == s.host.key.Public() }); index >= 0 {
		report = reports[index]
	} else {
		ticks = nil
	}
	isReporter := report.reporter == s.host
	isExemptCopy := len(ticks) > 0 && !isReporter && report.creator == report.reporter && w.areCopiesUndetectable(round, report.reporter, s.host)
	isKnown := isReporter && !s.host.hasOldDisk && slices.ContainsFunc(s.heardTicks, isInRound)
	isExemptClock, usesClockExemption := isReporter && s.host.isLossExplainedByWrongMedian(round), false
	var expected int64
	for _, recorded := range ticks {
		expected += recorded.byteCount
	}
	for length, sum := len(ticks), expected; sum != actual; length-- {
		if length == 0 || isKnown || !isExemptCopy && !isExemptClock && ticks[length-1].isCounted {
			w.statistics["wrong totals"]++
			w.reportViolation("exact", "%s has %d bytes of source %d of %s, expected %d", round, actual, s.index, s.host.name, expected)
			break
		}
		usesClockExemption = usesClockExemption || !isExemptCopy && ticks[length-1].isCounted
		sum -= ticks[length-1].byteCount
	}
	if usesClockExemption {
		w.statistics["sources lost to an old disk and a wrong median"]++
	}
	if actual != expected && isReporter {
		w.statistics["sources unknown to an included relay"]++
	}
	if actual != expected && isExemptCopy {
		w.statistics["sources of an exempt copy"]++
	}
	return ticks
}

func (r *observedRound) includesRelay(h *host) bool {
	index, isListed := r.roster.Indexes[h.key.Public()]
	return isListed && r.result.Proposal.Inclusions[index] == protocol.Included
}
