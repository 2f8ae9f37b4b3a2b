package relay

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// RunDirectory holds a record of each source that has run while it could not connect.
type RunDirectory interface {
	// ListRuns returns the first hello of each source.
	ListRuns() ([]tick.Hello, error)
	RemoveRun(tick.Hello) error
}

type runListing struct {
	// dueAt is the uptime of the next listing.
	dueAt     time.Duration
	hasFailed bool
}

// pollRecordedRuns lists the directory at the start and about once a second, because a run is taken to have lasted until it is found.
func (r *Relay) pollRecordedRuns(now time.Time) {
	if uptime := r.env.GetUptime(); uptime >= r.runListing.dueAt {
		r.runListing.dueAt = uptime + stepInterval/2
		r.admitRecordedRuns(now)
	}
}

// admitRecordedRuns takes each recorded source that it does not know for one that has just disconnected without a goodbye, and
// reports whether there was one. A run that has crashed would otherwise pass for a gap.
func (r *Relay) admitRecordedRuns(now time.Time) (hasAdmitted bool) {
	if r.options.RunDirectory == nil {
		return false
	}
	hellos, err := r.options.RunDirectory.ListRuns()
	for _, hello := range hellos {
		if !slices.ContainsFunc(r.sources.Known, func(known *sourceState) bool { return known.ID == hello.Source }) {
			if source, err := r.admitSource(hello, now); err != nil {
				r.giveUpTicks(hello.Start, now.Unix(), "cannot be taken: "+err.Error())
			} else {
				source.IsBatch, source.EndedAt = hello.Batch, now.UnixMilli()
			}
			hasAdmitted = true
		}
		if removeErr := r.options.RunDirectory.RemoveRun(hello); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	if err != nil && !r.runListing.hasFailed {
		r.env.Logger.Warn("cannot use the run directory beside the event socket", "error", err)
	}
	r.runListing.hasFailed = err != nil
	if hasAdmitted {
		r.env.Wake()
	}
	return hasAdmitted
}
