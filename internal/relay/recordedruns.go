package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// RunDirectory holds a record of each source that has run while it could not connect.
type RunDirectory interface {
	// ListRuns returns the first hello of each source.
	ListRuns() ([]tick.Hello, error)
	SaveRun(tick.Hello) error
	RemoveRun(tick.Hello) error
	// ListAllLogRuns returns the first hello of each source that stands for a log without heartbeats.
	ListAllLogRuns() ([]tick.Hello, error)
	// ListBatchRecords returns the batches that their senders have not seen confirmed. It forgets those that have ended before oldest.
	ListBatchRecords(now, oldest time.Time) ([]tick.BatchRecord, error)
}

// failedBatchRetention is the time for which a failed batch is kept that precedes all held rounds, because the relay may yet adopt its round.
const failedBatchRetention = 7 * 24 * time.Hour

// batchStartTimeout is the age from which the record of an unsent batch is a problem, because every batch begins with one.
const batchStartTimeout = 2 * time.Second

type runListing struct {
	// dueAt is the uptime of the next listing.
	dueAt     time.Duration
	hasFailed bool
	// err is that of the latest listing, unless the directory is missing.
	err error
	// These are from the last listing that has succeeded.
	logRuns []tick.Hello
	batches []tick.BatchRecord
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
	hasBatchChange, batchErr := r.listBatchRecords(now)
	err = cmp.Or(err, logErr, batchErr)
	if r.runListing.err = err; isListingComplete(err) {
		r.runListing.logRuns, r.runListing.err = logRuns, nil
	}
	for _, hello := range slices.Concat(logRuns, hellos) {
		hasAdmitted = r.admitRecordedRun(hello, now) || hasAdmitted
	}
	if len(hellos) > 0 {
		r.saveAwaitedSources(now)
	}
	// Until a state file shows that a source is missing, its record is the only evidence for the next run.
	if !slices.ContainsFunc(r.rounds, r.hasUnsavedEvidence) {
		for _, hello := range hellos {
			if r.awaitedSources.isUnsaved(hello.Source) {
				continue
			}
			if removeErr := r.options.RunDirectory.RemoveRun(hello); !errors.Is(removeErr, fs.ErrNotExist) {
				err = errors.Join(err, removeErr)
			}
		}
	}
	if err != nil && !r.runListing.hasFailed {
		r.env.Logger.Warn("cannot use the run directory beside the event socket", "error", err)
	}
	r.runListing.hasFailed = err != nil
	if hasAdmitted || hasBatchChange {
		r.env.Wake()
	}
	return hasAdmitted || hasBatchChange || r.runListing.err != nil
}

// saveMissingRuns records the sources whose ticks the round's report lacks, after an update of the report's file has failed.
// The run directory may be on another file system, and the next run then waits for them.
func (r *Relay) saveMissingRuns(round *roundState) {
	if r.options.RunDirectory == nil {
		return
	}
	for _, source := range r.sources.Known {
		isMissing := !source.HasSaidGoodbye && source.Cursor < round.Times.End-1 && (source.session != nil || source.hasReached(int64(round.ID)))
		if isMissing && !strings.Contains(source.ID, "/") {
			hello := tick.Hello{Source: source.ID, StartMilliseconds: min(source.StartedAt, (source.Start+1)*1000-1), Batch: source.IsBatch}
			_ = r.options.RunDirectory.SaveRun(hello) // The record may exist, and the caller reports the storage error.
		}
	}
}

// isListingComplete takes a directory that does not exist for an empty one.
func isListingComplete(err error) bool {
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// listBatchRecords reads the records, and reports whether that has changed which rounds they withhold.
// In continuous mode they are ignored: a batch that its sender knows to be unsent must not cost the daemon's round.
func (r *Relay) listBatchRecords(now time.Time) (hasBatchChange bool, err error) {
	if r.options.RunDirectory == nil {
		return false, nil
	}
	batches, err := r.options.RunDirectory.ListBatchRecords(now, time.Unix(r.computeOldestTick(now), 0).Add(-failedBatchRetention))
	if !isListingComplete(err) {
		return false, err
	}
	if r.options.SourceMode != BatchMode {
		batches = nil
	}
	listWithheldRounds := func() []*roundState {
		return slices.DeleteFunc(slices.Clone(r.rounds), func(round *roundState) bool { return r.explainFailedBatch(round) == "" })
	}
	previous := listWithheldRounds()
	r.runListing.batches = batches
	for _, round := range r.rounds {
		if reason := r.explainAbandonedBatch(round); reason != "" {
			r.revokeAcknowledgments(round, reason)
		}
	}
	return !slices.Equal(listWithheldRounds(), previous), err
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

// findBatchRecords returns the records in a state that a round, which has not been sealed for good, depends on.
// The relay's own state covers a batch whose source is connected or has said goodbye.
func (r *Relay) findBatchRecords(round *roundState, state tick.BatchState) (records []tick.BatchRecord) {
	for _, record := range r.runListing.batches {
		if record.State != state || !round.overlaps(record.StartedAt.Unix(), record.EndedAt.Unix()) || !round.Phase.isCounting() && round.Phase != unverified {
			continue
		}
		if source := r.findSource(record.Source); source == nil || source.session == nil && !source.HasSaidGoodbye {
			records = append(records, record)
		}
	}
	return records
}

// explainAbandonedBatch says why no source can make a round reportable again, or returns "".
func (r *Relay) explainAbandonedBatch(round *roundState) string {
	if records := r.findBatchRecords(round, tick.BatchAbandoned); len(records) > 0 {
		const format = "the batch of %s has failed; only if none of its events was sent, remove %s from the run directory and send them again"
		return fmt.Sprintf(format, formatTick(records[0].StartedAt.Unix()), records[0].Name)
	}
	return ""
}

// explainFailedBatch says why a batch keeps a round from being reported, or returns "".
func (r *Relay) explainFailedBatch(round *roundState) string {
	if reason := r.explainAbandonedBatch(round); reason != "" {
		return reason
	}
	now := r.env.Now()
	isOpen := round.Phase.isCounting() && now.Before(round.Times.GetEndTime())
	for _, record := range r.findBatchRecords(round, tick.BatchUnsent) {
		if !isOpen || now.Sub(record.StartedAt) >= batchStartTimeout {
			return fmt.Sprintf("the `kalcount send` of %s is still waiting, or has failed; send its file again only if none of its events was sent, and it has exited"+
				" (after a rename or a chmod of the file, first remove %s from the run directory)", formatTick(record.StartedAt.Unix()), record.Name)
		}
	}
	if !isOpen && len(r.findBatchRecords(round, tick.BatchRunning)) > 0 {
		return "a `kalcount send` is running, but is not connected; resume it"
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
