package relay

import (
	"errors"
	"io/fs"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// SourceCountName is the state file with the most daemons that have run at once. Deleting it resets that number,
// also while the relay runs. With Options.ReloadSourceSettings the file always exists, so its return confirms the reset.
const SourceCountName = "source-count"

// SourceCountBackup keeps that number outside the state directory, because a relay that has lost it would report
// without a daemon that it has known.
type SourceCountBackup interface {
	// ReadSourceCount returns 0 if no number is stored.
	ReadSourceCount() (int, error)
	WriteSourceCount(count int) error
}

type overlapRecord struct {
	sourceCount int
	// isSaved tells a file that the operator has deleted from one that could not be written.
	isSaved bool
	// hasReloadFailed is set while a reset waits for a readable configuration.
	hasReloadFailed bool
}

// computeDeclaredSourceCount returns the number of daemons that the configuration requires.
func (r *Relay) computeDeclaredSourceCount() int {
	if r.options.SourceMode == BatchMode {
		return 0
	}
	return max(r.options.SourceCount, 1)
}

// computeRequiredSourceCount is 0 only in batch mode, until the relay has had a daemon.
func (r *Relay) computeRequiredSourceCount() int {
	return max(r.computeDeclaredSourceCount(), r.overlap.sourceCount)
}

// computeRoundSourceCount returns the number of daemons that must cover a round.
func (r *Relay) computeRoundSourceCount(round *roundState) int {
	if round.LearnedCountLimit == nil {
		return max(round.MinSourceCount, r.computeRequiredSourceCount())
	}
	return max(round.MinSourceCount, r.computeDeclaredSourceCount(), min(r.overlap.sourceCount, *round.LearnedCountLimit))
}

// learnOverlap remembers how many running sources share ticks for longer than the allowance, also if as many are declared,
// since the configuration can change. Sources that follow each other can share ticks too, after a backward clock step, but do
// not run at once.
func (r *Relay) learnOverlap(now time.Time) {
	if len(r.rounds) == 0 || len(r.sessions) <= r.overlap.sourceCount {
		return
	}
	// The batches of v0.1.0 have no batch flag, so batch mode takes an untimed source for one.
	isDaemon := func(source *sourceState) bool {
		return source.isLive() && (r.options.SourceMode == ContinuousMode || !source.IsUntimed)
	}
	sharedUntil := now.UnixMilli()
	for _, source := range r.sources.Known {
		if isDaemon(source) {
			sharedUntil = min(sharedUntil, (source.Cursor+1)*1000)
		}
	}
	latestStart := sharedUntil - r.rounds[len(r.rounds)-1].getAllowance().Milliseconds()
	count := r.sources.countSources(func(source *sourceState) bool { return isDaemon(source) && source.StartedAt < latestStart })
	if count > r.overlap.sourceCount {
		if count > r.computeDeclaredSourceCount() {
			r.env.Logger.Warn("rounds now need more daemons than the configuration declares", "source_count", count)
		}
		for _, round := range r.rounds {
			earlierCount := r.sources.countSources(func(source *sourceState) bool { return isDaemon(source) && source.Start < round.Times.End })
			if round.Times.End <= now.Unix() {
				round.LearnedCountLimit = new(max(r.computeRoundSourceCount(round), min(earlierCount, count)))
			}
		}
		r.overlap.sourceCount = count
		r.saveSourceCount()
	}
}

func (r *Relay) saveSourceCount() {
	if r.overlap.sourceCount == 0 && r.options.ReloadSourceSettings == nil {
		return
	}
	if r.recordStorageOutcome(r.env.Store.Write(SourceCountName, codec.Encode(r.overlap.sourceCount))) {
		r.overlap.isSaved = true
	}
	if backup := r.options.SourceCountBackup; backup != nil && r.overlap.sourceCount > r.computeDeclaredSourceCount() {
		r.recordStorageOutcome(backup.WriteSourceCount(r.overlap.sourceCount))
	}
}

// loadSourceCount takes the greater of the two stored numbers, and repairs the other.
func (r *Relay) loadSourceCount() {
	r.overlap.isSaved = r.env.LoadOrExit(SourceCountName, &r.overlap.sourceCount)
	if backup := r.options.SourceCountBackup; backup != nil {
		count, err := backup.ReadSourceCount()
		r.env.ExitOnError(err)
		if count > r.overlap.sourceCount || r.overlap.sourceCount > max(count, r.computeDeclaredSourceCount()) {
			r.overlap.sourceCount = max(r.overlap.sourceCount, count)
			r.saveSourceCount()
		}
	}
	if !r.overlap.isSaved {
		r.saveSourceCount()
	}
}

// checkOverlapReset notices the deletion of the file. Sources that still run at once are then counted anew.
func (r *Relay) checkOverlapReset() {
	if !r.overlap.isSaved {
		return
	}
	if _, err := r.env.Store.Read(SourceCountName); !errors.Is(err, fs.ErrNotExist) {
		return
	}
	if reload := r.options.ReloadSourceSettings; reload != nil {
		mode, count, err := reload()
		if err != nil {
			if !r.overlap.hasReloadFailed {
				r.env.Logger.Error("cannot reset the number of sources", "error", err)
			}
			r.overlap.hasReloadFailed = true
			return
		}
		r.options.SourceMode, r.options.SourceCount = mode, count
	}
	r.overlap = overlapRecord{}
	r.env.Logger.Info("the number of sources has been reset to source_count", "source_count", r.computeDeclaredSourceCount())
	r.saveSourceCount()
}
