package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

const usageRetryInterval = 10 * time.Second

// usageRecorder applies the ledger's rounds to the approvals of one kind.
type usageRecorder struct {
	config *config.Config
	kind   config.Kind
	ledger *ledger.Ledger
	logger *slog.Logger
	// stored is the latest round in the state directory at the start.
	stored config.Usage
	// startVersions lists the approvals at the start.
	startVersions []int64
	// replayStart is the round up to which the rounds had been applied at the start. It is valid if isInitialized is set.
	replayStart               protocol.RoundID
	isInitialized, isReplayed bool
	// recordedDigest is the file in use that Config.RecordUsage was last given.
	recordedDigest codec.Digest
	retryTime      time.Time
	// problem is set while a failure keeps the node from applying the rounds that it has missed.
	problem atomic.Pointer[node.Problem]
}

// newUsageRecorder must precede the ledger's first step.
func newUsageRecorder(cfg *config.Config, kind config.Kind, l *ledger.Ledger, logger *slog.Logger) *usageRecorder {
	r := &usageRecorder{config: cfg, kind: kind, ledger: l, logger: logger}
	// The settings have just been loaded from the same files.
	if log, err := cfg.LoadApprovalLog(kind); err == nil {
		r.startVersions = log.ListVersions()
	}
	latestID := l.GetLatestID()
	if r.stored = r.getFileInUse(); r.stored.Content == nil && latestID > 0 {
		if latest, _ := r.listHistory(latestID - 1); len(latest) > 0 {
			r.stored = latest[0]
		}
	}
	// The state of v0.2.0 does not date its file in use, which is that of its latest round.
	r.stored.Round = cmp.Or(r.stored.Round, latestID)
	return r
}

func (r *usageRecorder) selectKind(files ledger.RoundFiles) config.Usage {
	switch {
	case r.kind == config.MeasurementKind && files.Measurement.Content != nil:
		return config.Usage{Round: files.Round, Digest: files.Measurement.Digest, Content: files.Measurement.Content}
	case r.kind == config.MeasurementKind:
		return config.Usage{}
	case files.Roster.Content != nil:
		return config.Usage{Round: files.Round, Digest: files.Roster.Digest, Content: files.Roster.Content.Roster}
	}
	return config.Usage{Round: files.Round, Digest: files.Roster.Digest}
}

func (r *usageRecorder) getFileInUse() config.Usage {
	measurementInUse, rosterInUse := r.ledger.GetFilesInUse()
	if r.kind == config.MeasurementKind {
		return r.selectKind(ledger.RoundFiles{Round: measurementInUse.Round, Measurement: measurementInUse.Approved})
	}
	return r.selectKind(ledger.RoundFiles{Round: rosterInUse.Round, Roster: rosterInUse.Approved})
}

func (r *usageRecorder) listHistory(after protocol.RoundID) (history []config.Usage, isComplete bool) {
	rounds, isComplete := r.ledger.ListFileHistory(after)
	for _, files := range rounds {
		// A file counts once per run, because a second usage of one that the log lacks would retire later approvals.
		usage := r.selectKind(files)
		usage.RoundDuration = files.Measurement.Content.Schedule.RoundDuration
		if last := len(history) - 1; last >= 0 && history[last].Digest == usage.Digest {
			history = history[:last]
		}
		history = append(history, usage)
	}
	return history, isComplete
}

func (r *usageRecorder) poll(now time.Time) {
	if now.Before(r.retryTime) && r.retryTime.Sub(now) <= usageRetryInterval {
		return
	}
	err := r.record()
	if r.problem.Store(nil); err == nil || errors.Is(err, storage.ErrLocked) {
		return
	}
	r.logger.Error("cannot record the file in use: let the node write to approved_directory", "kind", r.kind, "error", err)
	r.retryTime = now.Add(usageRetryInterval)
	// Releases up to v0.2.0 ran with a read-only directory. The ledger alone then retires files.
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		r.isReplayed = true
	}
	if !r.isReplayed {
		r.problem.Store(&node.Problem{
			Kind:        node.SettingsInvalid,
			Description: fmt.Sprintf("This node signs only the files of the latest open round, because it cannot record the %s in use: %v.", r.kind, err),
			Action:      "Correct that, for example by freeing space in approved_directory. The node tries again by itself.",
		})
	}
}

func (w *settingsWatcher) listUsageProblems() (problems []node.Problem) {
	for _, recorder := range w.recorders {
		if problem := recorder.problem.Load(); problem != nil {
			problems = append(problems, *problem)
		}
	}
	return problems
}

func (r *usageRecorder) record() (err error) {
	if !r.isInitialized {
		if err := r.config.InitializeUsage(r.kind, r.stored); err != nil {
			return err
		}
		if r.replayStart, err = r.config.LoadUsageRound(r.kind); err != nil {
			return err
		}
		r.isInitialized = true
	}
	if !r.isReplayed {
		if !r.ledger.HasHistoryAfter(r.replayStart) {
			return nil
		}
		missed, isComplete := r.listHistory(r.replayStart)
		if !isComplete {
			return nil
		}
		if err := r.config.ReplayUsage(r.kind, missed, r.startVersions); err != nil {
			return err
		}
		r.isReplayed = true
	}
	if inUse := r.getFileInUse(); inUse.Content != nil && inUse.Digest != r.recordedDigest {
		if err := r.config.RecordUsage(r.kind, inUse.Content, inUse.Round); err != nil {
			return err
		}
		r.recordedDigest = inUse.Digest
	}
	return nil
}
