package relay

import (
	"errors"
	"io/fs"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// SourceCountName is the state file with the most sources that have run at once. Deleting it resets that number,
// also while the relay runs.
const SourceCountName = "source-count"

type overlapRecord struct {
	sourceCount int
	// isSaved tells a file that the operator has deleted from one that could not be written.
	isSaved bool
}

func (r *Relay) computeRequiredSourceCount() int {
	if r.options.SourceMode == BatchMode {
		return 1
	}
	return max(r.options.SourceCount, r.overlap.sourceCount, 1)
}

// learnOverlap remembers how many running sources share ticks for longer than the allowance. Sources that follow each
// other can share ticks too, after a backward clock step, but do not run at once.
func (r *Relay) learnOverlap(now time.Time) {
	if r.options.SourceMode == BatchMode || len(r.rounds) == 0 || len(r.sessions) <= r.computeRequiredSourceCount() {
		return
	}
	sharedUntil := now.UnixMilli()
	for _, source := range r.sources.Known {
		if source.isCovering() {
			sharedUntil = min(sharedUntil, (source.Cursor+1)*1000)
		}
	}
	latestStart := sharedUntil - r.rounds[len(r.rounds)-1].getAllowance().Milliseconds()
	count := r.sources.countSources(func(source *sourceState) bool { return source.isCovering() && source.StartedAt < latestStart })
	if count > r.computeRequiredSourceCount() {
		r.env.Logger.Warn("rounds now need more sources than source_count", "source_count", count)
		r.overlap = overlapRecord{count, r.recordStorageOutcome(r.env.Store.Write(SourceCountName, codec.Encode(count)))}
	}
}

// checkOverlapReset reads the disk only while the remembered number is not reached.
func (r *Relay) checkOverlapReset() {
	if r.overlap.isSaved && r.sources.countCovering() < r.overlap.sourceCount {
		if _, err := r.env.Store.Read(SourceCountName); errors.Is(err, fs.ErrNotExist) {
			r.env.Logger.Info("the number of sources has been reset to source_count")
			r.overlap = overlapRecord{}
		}
	}
}
