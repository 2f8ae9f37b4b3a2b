package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// startupTimeout bounds each stage of the start of a network.
	startupTimeout = 3 * time.Minute
	// scheduleTime is the time to set failpoints and tell the sources the first round.
	scheduleTime = 200 * time.Millisecond
	// connectTime and connectTimePerRelay estimate the time from the tally's start until all relays are connected.
	connectTime         = 1200 * time.Millisecond
	connectTimePerRelay = 200 * time.Microsecond
)

// prepareDirectory creates the output directory, and removes what an earlier run has left there.
func prepareDirectory(directory string, workloadText []byte) error {
	markerPath := filepath.Join(directory, networkDirectory, workloadFile)
	if _, err := os.Stat(markerPath); err == nil {
		for _, name := range []string{networkDirectory, logDirectory, ResultDirectory, SummaryFile, RecordFile} {
			if err := os.RemoveAll(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	for _, name := range []string{networkDirectory, logDirectory, ResultDirectory} {
		if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s holds a %q that no run has created: choose another output directory", directory, name), err)
		}
	}
	for _, name := range []string{networkDirectory, logDirectory, ResultDirectory} {
		if err := os.Mkdir(filepath.Join(directory, name), 0o755); err != nil {
			return err
		}
	}
	return os.WriteFile(markerPath, workloadText, 0o644)
}

// writeNetwork writes this host's share of the network's files. Keys follow from the seed, so that hosts agree.
func (r *run) writeNetwork(basePort int) (err error) {
	if err := prepareDirectory(r.options.OutputDirectory, r.plan.Text); err != nil {
		return err
	}
	r.layout = &layout.Layout{
		Directory: filepath.Join(r.options.OutputDirectory, networkDirectory), BasePort: basePort,
		Measurement: r.plan.Measurement, Relays: r.plan.Relays, CheckpointInterval: r.plan.Network.CheckpointInterval,
		MaxHeldConnections: r.plan.Network.MaxHeldConnections,
		DeriveKey:          func(name string) [32]byte { return workload.DeriveSeed(r.plan.Seed, "key", name) },
	}
	collectorIndexes, relayIndexes := r.createProcesses()
	if err := checkThreadLimit(len(r.processes), len(relayIndexes)); err != nil {
		return err
	}
	r.record.Chain, err = r.layout.Write(collectorIndexes, relayIndexes)
	if err != nil {
		return err
	}
	for index := range r.layout.CollectorHosts {
		client, err := results.NewClient("http://"+r.layout.GetHTTPAddress(index), r.record.Chain)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, client)
	}
	return nil
}

// runStage calls stage, and fails the run if that takes longer than startupTimeout.
func (r *run) runStage(goal string, stage func()) {
	timer := time.AfterFunc(startupTimeout, func() { r.failIfError(fmt.Errorf("timeout after %s while waiting for %s", startupTimeout, goal)) })
	defer timer.Stop()
	if r.ctx.Err() == nil {
		stage()
	}
}

func (r *run) startProcesses(roles ...workload.Target) {
	r.runStage(fmt.Sprintf("the processes of %s to start", roles), func() {
		var group errgroup.Group
		group.SetLimit(4 * runtime.NumCPU())
		for _, p := range r.listProcesses(roles...) {
			group.Go(func() error {
				if r.ctx.Err() != nil {
					return nil
				}
				return p.update(func() {})
			})
		}
		r.failIfError(group.Wait())
	})
}

// startNetwork starts this host's processes, and sets the first round to one whose enroll window opens after all of
// them are connected.
func (r *run) startNetwork() error {
	r.startProcesses(workload.Keeper, workload.Relay)
	r.startProcesses(workload.Source)
	schedule, firstRound := r.plan.GetSchedule(), r.options.Placement.FirstRound
	findRoundAfter := func(enrollTime time.Time) protocol.RoundID {
		seconds := int64(schedule.RoundDuration / time.Second)
		return protocol.RoundID((enrollTime.Add(schedule.EnrollWindow).Unix()/seconds + 1) * seconds)
	}
	// The tally describes the first round whose enroll window is still ahead. It starts late enough that this is
	// the workload's first round, so that no round without traffic precedes that.
	expectedRound := firstRound
	if firstRound == 0 {
		expectedRound = findRoundAfter(time.Now().Add(connectTime + connectTimePerRelay*time.Duration(len(r.plan.Relays))))
	}
	if len(r.listProcesses(workload.Tally)) > 0 {
		sleepUntil(r.ctx, expectedRound.Time().Add(-schedule.EnrollWindow-schedule.RoundDuration))
		r.startProcesses(workload.Tally)
	}
	var describedRound protocol.RoundID
	r.runStage("the relays to connect and the tally to describe a round", func() {
		for _, p := range r.listProcesses(workload.Relay) {
			waitForChannel(r.ctx, p.connected)
		}
		pollUntil(r.ctx, pollInterval/4, func() bool {
			entries, _ := r.clients[0].ListRounds(r.ctx)
			if len(entries) > 0 {
				describedRound = entries[0].RoundID()
			}
			return len(entries) > 0
		})
		forEach(r.processes, func(p *process) { p.sampleUsage(&p.usage.Connected) })
	})
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	earliestRound := max(findRoundAfter(time.Now().Add(scheduleTime)), describedRound)
	if firstRound != 0 && firstRound < earliestRound {
		return fmt.Errorf("the nodes were not ready before the enroll window of round %s: choose a later start", firstRound)
	}
	r.record.FirstRound = max(firstRound, earliestRound)
	return nil
}
