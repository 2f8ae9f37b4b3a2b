package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// RunDirectory holds a record of each source that has run while it could not connect.
type RunDirectory interface {
	// ListRuns returns the first hello of each source.
	ListRuns() ([]tick.Hello, error)
	RemoveRun(tick.Hello) error
	// ListAllLogRuns returns the first hello of each source that stands for a log without heartbeats.
	ListAllLogRuns() ([]tick.Hello, error)
	// ListFailedBatches returns the start of each batch that could not be sent and has not been repeated. It forgets those before oldest.
	ListFailedBatches(oldest time.Time) ([]time.Time, error)
}

// failedBatchRetention is the time for which a failed batch is kept that precedes all held rounds, because the relay may yet adopt its round.
const failedBatchRetention = 7 * 24 * time.Hour

type runListing struct {
	// dueAt is the uptime of the next listing.
	dueAt     time.Duration
	hasFailed bool
	// err is that of the latest listing, unless the directory is missing.
	err error
	// These are from the last listing that has succeeded.
	logRuns       []tick.Hello
	failedBatches []time.Time
}

// pollRecordedRuns lists the directory at the start and about once a second, because a run is taken to have lasted until it is found.
func (r *Relay) pollRecordedRuns(now time.Time) {
	if uptime := r.env.GetUptime(); uptime >= r.runListing.dueAt {
		r.runListing.dueAt = uptime + stepInterval/2
		r.admitRecordedRuns(now)
	}
}

// admitRecordedRuns takes each recorded source that it does not know for one that has just disconnected without a goodbye, and
// reports whether there was one, or may be. A run that has crashed would otherwise pass for a gap.
func (r *Relay) admitRecordedRuns(now time.Time) (hasAdmitted bool) {
	if r.options.RunDirectory == nil {
		return false
	}
	hellos, err := r.options.RunDirectory.ListRuns()
	logRuns, logErr := r.options.RunDirectory.ListAllLogRuns()
	failedBatches, batchErr := r.options.RunDirectory.ListFailedBatches(time.Unix(r.computeOldestTick(now), 0).Add(-failedBatchRetention))
	hasNewBatch := len(failedBatches) > len(r.runListing.failedBatches)
	err = cmp.Or(err, logErr, batchErr)
	// A directory that does not exist is empty.
	if r.runListing.err = err; err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		r.runListing.logRuns, r.runListing.failedBatches, r.runListing.err = logRuns, failedBatches, nil
	}
	for _, hello := range slices.Concat(logRuns, hellos) {
		hasAdmitted = r.admitRecordedRun(hello, now) || hasAdmitted
	}
	// Until an unverified report's file shows that a source is missing, its record is the only evidence for the next run.
	if !slices.ContainsFunc(r.rounds, r.hasUnsavedEvidence) {
		for _, hello := range hellos {
			if removeErr := r.options.RunDirectory.RemoveRun(hello); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	if err != nil && !r.runListing.hasFailed {
		r.env.Logger.Warn("cannot use the run directory beside the event socket", "error", err)
	}
	r.runListing.hasFailed = err != nil
	if hasAdmitted || hasNewBatch {
		r.env.Wake()
	}
	return hasAdmitted || hasNewBatch || r.runListing.err != nil
}

func (r *Relay) findSource(id string) *sourceState {
	if index := slices.IndexFunc(r.sources.Known, func(known *sourceState) bool { return known.ID == id }); index >= 0 {
		return r.sources.Known[index]
	}
	return nil
}

// admitRecordedRun takes the source to have run until now, also one that has been connected earlier.
func (r *Relay) admitRecordedRun(hello tick.Hello, now time.Time) (isNew bool) {
	if source := r.findSource(hello.Source); source != nil {
		if source.session == nil && !source.HasSaidGoodbye {
			source.EndedAt = now.UnixMilli()
		}
		return false
	}
	if source, err := r.admitSource(hello, now); err != nil {
		r.giveUpTicks(hello.Start, now.Unix(), "cannot be taken: "+err.Error())
	} else {
		source.IsBatch, source.EndedAt = hello.Batch, now.UnixMilli()
	}
	return true
}

// adviseOnAbsentSource returns the end of the sentence that says that source is disconnected.
func (r *Relay) adviseOnAbsentSource(source *sourceState) string {
	if slices.ContainsFunc(r.runListing.logRuns, func(hello tick.Hello) bool { return hello.Source == source.ID }) {
		return "; start `kalcount send --follow` again, or run `kalcount reset-sources --config FILE` if its log is retired"
	}
	return ""
}

// explainFailedBatch says why a round cannot be reported unless a batch is repeated, or returns "". In continuous mode, a batch
// that its sender knows to be unsent must not cost the daemon's round.
func (r *Relay) explainFailedBatch(round *roundState) string {
	for _, startedAt := range r.runListing.failedBatches {
		if r.options.SourceMode == BatchMode && round.overlaps(startedAt.Unix(), startedAt.Unix()) {
			return fmt.Sprintf("the `kalcount send` of %s is still waiting, or has failed; send its file again only if none of its events was sent, and it has exited", formatTick(startedAt.Unix()))
		}
	}
	return ""
}

// explainRunDirectory says why the run directory keeps a round from being reported, or returns "".
func (r *Relay) explainRunDirectory(round *roundState) string {
	if err := r.runListing.err; err != nil {
		return fmt.Sprintf("the run directory cannot be listed (%v); let the relay read it", err)
	}
	return r.explainFailedBatch(round)
}
