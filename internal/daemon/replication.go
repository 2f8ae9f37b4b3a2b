package daemon

import (
	"context"
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/tally"
)

func (d *daemon) newReplicator(ctx context.Context, machine collector) *control.Replicator {
	replicator := &control.Replicator{Ledger: machine.GetLedger(), Node: &control.Node{
		Files: installed.OpenNonblocking(d.config), Runtime: control.SystemRuntime{Context: ctx, Call: d.environment.Call},
		Key: d.environment.Key, Slot: d.config.NodeIndex,
	}}
	if tallyMachine, isTally := machine.(*tally.Tally); isTally {
		replicator.GetLatestDraft = tallyMachine.GetLatestDraft
	}
	return replicator
}

// startReplication polls each sibling separately, so that one that hangs delays no other.
func (d *daemon) startReplication(ctx context.Context) {
	repeatPoll := func(poll func()) {
		d.services.Go(func() {
			for node.WaitForDelay(ctx, control.PollInterval) {
				poll()
			}
		})
	}
	d.services.Go(func() {
		// The polls repeat and report any other failure.
		for errors.Is(d.replicator.CopyFromSiblings(), storage.ErrLocked) {
			if !node.WaitForDelay(ctx, collectorPollInterval) {
				return
			}
		}
		d.settings.awaitsSiblings.Store(false)
		repeatPoll(d.recordUsage)
	})
	for slot := range d.config.Role.GetMaxNodeCount() {
		repeatPoll(func() { d.replicator.PollSibling(slot) })
	}
	repeatPoll(func() {
		if err := d.replicator.PollSuccessors(); err != nil && !errors.Is(err, storage.ErrLocked) {
			d.logger.Error("cannot install a committed successor: let the node write to its network file", "error", err)
			node.WaitForDelay(ctx, d.replicator.Ledger.GetTiming().SyncTimeout)
		}
	})
}

func (d *daemon) recordUsage() {
	err := d.replicator.RecordUsage()
	if err == nil || errors.Is(err, storage.ErrLocked) {
		d.recordingProblem.Store(nil)
		return
	}
	previous := d.recordingProblem.Swap(&node.Problem{
		Kind:        node.SettingsInvalid,
		Description: fmt.Sprintf("This node cannot record the files in use, so later approvals may not count: %v.", err),
		Action:      "Let the node write to approved_directory, and free space there. It tries again by itself.",
	})
	if previous == nil {
		d.logger.Error("cannot record the files in use", "error", err)
	}
}
