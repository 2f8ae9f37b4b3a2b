package reload

import (
	"context"
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// StartReplication polls each sibling separately, so that one that hangs delays no other.
func (w *Watcher) StartReplication(ctx context.Context, replicator *control.Replicator, startTask func(func())) {
	repeatPoll := func(poll func()) {
		startTask(func() {
			for node.WaitForDelay(ctx, unixsocket.ComputeAlignedDelay(control.PollInterval)) {
				poll()
			}
		})
	}
	startTask(func() {
		// The polls repeat and report any other failure.
		for errors.Is(replicator.CopyFromSiblings(), storage.ErrLocked) {
			if !node.WaitForDelay(ctx, collectorPollInterval) {
				return
			}
		}
		w.awaitsSiblings.Store(false)
		repeatPoll(func() { w.recordUsage(replicator) })
	})
	for slot := range w.config.Role.GetMaxNodeCount() {
		repeatPoll(func() { replicator.PollSibling(slot) })
	}
	repeatPoll(replicator.PollTables)
	repeatPoll(func() {
		if err := replicator.PollSuccessors(); err != nil && !errors.Is(err, storage.ErrLocked) {
			w.logger.Error("cannot install a committed successor: let the node write to its network file", "error", err)
			node.WaitForDelay(ctx, replicator.Ledger.GetTiming().SyncTimeout)
		}
	})
}

func (w *Watcher) recordUsage(replicator *control.Replicator) {
	err := replicator.RecordUsage()
	if err == nil || errors.Is(err, storage.ErrLocked) {
		w.recordingProblem.Store(nil)
		return
	}
	previous := w.recordingProblem.Swap(&node.Problem{
		Kind:        node.SettingsInvalid,
		Description: fmt.Sprintf("This node cannot record the files in use, so later approvals may not count: %v.", err),
		Action:      "Let the node write to approved_directory, and free space there. It tries again by itself.",
	})
	if previous == nil {
		w.logger.Error("cannot record the files in use", "error", err)
	}
}
