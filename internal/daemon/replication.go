package daemon

import (
	"context"
	"errors"

	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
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
			for waitForDelay(ctx, control.PollInterval) {
				poll()
			}
		})
	}
	for slot := range d.config.Role.GetMaxNodeCount() {
		repeatPoll(func() { d.replicator.PollSibling(slot) })
	}
	repeatPoll(func() {
		if err := d.replicator.PollSuccessors(); err != nil && !errors.Is(err, storage.ErrLocked) {
			d.logger.Error("cannot install a committed successor: let the node write to its network file", "error", err)
			waitForDelay(ctx, d.replicator.Ledger.GetTiming().SyncTimeout)
		}
	})
}
