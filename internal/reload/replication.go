package reload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// The polls of a sibling take at most 1 / pollTimeDivisor of the time, unless that adds over maxPollDelay to their interval. Commands
// wait twice as long for a copy.
const pollTimeDivisor, maxPollDelay = 6, 10 * time.Second

// pollPacer makes the polls of one sibling yield to the rounds on a slow link.
type pollPacer struct{ previousDuration time.Duration }

// computeDelay returns what follows a poll of the given duration, besides control.PollInterval. One long poll may have been a pause,
// and those of an unreachable sibling use no link.
func (p *pollPacer) computeDelay(duration time.Duration, isReachable bool) time.Duration {
	if !isReachable {
		duration = 0
	}
	usualDuration := min(duration, p.previousDuration)
	p.previousDuration = duration
	return min(max((pollTimeDivisor-1)*usualDuration-control.PollInterval, 0), maxPollDelay)
}

func isSiblingReachable(replicator *control.Replicator, slot int) bool {
	return slices.ContainsFunc(replicator.Ledger.ListNodes(replicator.Key.Public()), func(sibling ledger.PeerStatus) bool {
		return sibling.Slot == slot && sibling.IsReachable
	})
}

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
		var pacer pollPacer
		repeatPoll(func() {
			startedAt := time.Now()
			replicator.PollSibling(slot)
			node.WaitForDelay(ctx, pacer.computeDelay(time.Since(startedAt), isSiblingReachable(replicator, slot)))
		})
	}
	startTask(func() { w.pollCommandIDs(ctx, replicator) })
	repeatPoll(replicator.PollTables)
	repeatPoll(replicator.PollFileAddresses)
	repeatPoll(func() {
		if err := replicator.PollSuccessors(); err != nil && !errors.Is(err, storage.ErrLocked) {
			w.logger.Error("cannot install a committed successor: let the node write to its network file", "error", err)
			node.WaitForDelay(ctx, replicator.Ledger.GetTiming().SyncTimeout)
		}
	})
}

// pollCommandIDs polls more often just after the start.
func (w *Watcher) pollCommandIDs(ctx context.Context, replicator *control.Replicator) {
	for interval := collectorPollInterval; node.WaitForDelay(ctx, unixsocket.ComputeAlignedDelay(interval)); {
		if err := replicator.PollCommandIDs(); err != nil && !errors.Is(err, storage.ErrLocked) {
			w.logger.Error("cannot compare this node's commands with those that the other collectors know", "error", err)
			node.WaitForDelay(ctx, replicator.Ledger.GetTiming().SyncTimeout)
		}
		if interval = collectorPollInterval; replicator.GetCommandState() != node.MayLackCommand {
			interval = control.PollInterval
		}
	}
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
