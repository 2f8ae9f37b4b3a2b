// Package supervisor runs one machine's share of a test network: it starts the processes, fires the faults, and
// records what an outside client sees. Hosts exchange nothing but the product's own traffic.
package supervisor

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Names in the output directory.
const (
	SummaryFile      = "summary.json"
	RecordFile       = "record.json"
	JournalFile      = "journal.jsonl"
	ResultDirectory  = "results"
	networkDirectory = "network"
	logDirectory     = "logs"
	workloadFile     = "workload.toml"
	runDigestFile    = "run.digest"
)

// Options configures Run.
type Options struct {
	OutputDirectory string
	// JournalPath is the file from which a host continues after a restart. It is empty for a run on one machine.
	JournalPath string
	Placement   Placement
	// Progress receives the progress display.
	Progress io.Writer
	// WritesProfiles makes the collectors and one relay process write CPU profiles to the output directory. It is
	// off by default because sampling adds to the measured times. See journal/testnet-design.md.
	WritesProfiles bool
	// KeepsRunning keeps the relays and their traffic running until Finish returns.
	KeepsRunning bool
	// Finish is called with the record while the collectors still serve tallyURL. Its error is that of Run.
	Finish func(observed *record.Record, tallyURL string) error
}

// run is the state of one call of Run.
type run struct {
	// ctx ends when the run fails or is over. Its cause is the first error.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	plan      *workload.Plan
	options   Options
	layout    *layout.Layout
	progress  *progress
	clients   map[workload.Node]*results.Client
	processes []*process
	rounds    []*roundState
	// countPreferringRelays caches computePreferringRelayCounts.
	countPreferringRelays func() []int
	// faults covers all scheduled faults and returns. snapshots holds, by fault, a channel that is closed once the
	// files of a rollback are saved.
	faults    sync.WaitGroup
	snapshots []chan struct{}
	// journal is nil without a JournalPath, and earlier holds the fragments of this host's earlier processes.
	journal *record.Journal
	earlier []record.Fragment

	// mutex guards the fields below, rounds until they are scheduled, and the results in their outcomes.
	mutex   sync.Mutex
	created []*process
	record  *record.Record
	// fragment holds the observations that neither the journal nor record has yet.
	fragment         record.Fragment
	confirmed        map[confirmationKey]bool
	isRecordComplete bool
}

// Run runs this host's share of plan. No process that it started is left when it returns. The program's main
// function must call testnet.RunChildAndExitIfRequested.
func Run(ctx context.Context, plan *workload.Plan, options Options) (err error) {
	options.OutputDirectory, err = filepath.Abs(options.OutputDirectory)
	if err != nil {
		return err
	}
	r := &run{plan: plan, options: options, progress: newProgress(options.Progress), record: &record.Record{
		Workload: codec.HashBytes(plan.Text), HostIndex: options.Placement.HostIndex, HostCount: len(options.Placement.Hosts),
		Faults: make([]record.FaultSpan, len(plan.Faults)),
	}}
	r.confirmed, r.countPreferringRelays = map[confirmationKey]bool{}, sync.OnceValue(r.computePreferringRelayCounts)
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	basePort := options.Placement.BasePort
	if basePort == 0 {
		var release func()
		basePort, release, err = layout.ReservePorts(plan.Network.Topology)
		if err != nil {
			return err
		}
		defer release()
	}
	defer r.stop()
	if err := r.createNetwork(basePort); err != nil {
		return err
	}
	r.progress.printLine("%s: %d relays, %d keepers, %d counters; starting %d processes",
		plan.Name, len(plan.Relays), plan.Network.KeeperCount, plan.Measurement.GetCounterCount(), len(r.processes))
	if err := r.startNetwork(); err != nil {
		return err
	}
	r.runRounds()
	r.collectRecord()
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	if !options.KeepsRunning {
		forEach(r.listProcesses(workload.Relay, workload.Source), (*process).retire)
	}
	if len(options.Placement.Hosts) > 1 && len(r.listProcesses(workload.Tally, workload.Keeper)) > 0 {
		// Other hosts may still be waiting for a return of theirs, and then for these collectors.
		sleepUntil(r.ctx, r.computeLastReturn().Add(auditTimeout))
	}
	return options.Finish(r.record, r.getTallyURL())
}

// getTallyURL returns the public HTTP API of the first tally node that no fault impairs for ever, or else of node 0.
func (r *run) getTallyURL() string {
	impaired, _ := r.findImpairedNodes()
	index := slices.IndexFunc(r.layout.ListNodes()[:r.layout.TallyNodeCount], func(node workload.Node) bool { return !impaired[node] })
	return "http://" + r.layout.GetHTTPAddress(workload.Node{Index: max(index, 0)})
}

func (r *run) stop() {
	r.cancel(nil)
	r.faults.Wait()
	forEach(r.created, (*process).retire)
	if r.journal != nil {
		_ = r.journal.Close() // Every fragment has been synced.
	}
	for _, client := range r.clients {
		client.Close()
	}
}

func (r *run) getPhaseTime(round int, phase workload.Phase) time.Time {
	return r.record.FirstRound.Time().Add(r.plan.ComputePhaseOffset(round, phase))
}

func (r *run) getRoundID(number int) protocol.RoundID {
	return protocol.RoundID(r.getPhaseTime(number, workload.Counting).Unix())
}

// computeLastReturn returns the scheduled end of the last fault, or the present if that is later.
func (r *run) computeLastReturn() time.Time {
	last := truetime.Now()
	for _, fault := range r.plan.Faults {
		if fault.Duration != nil {
			last = last.Add(max(r.getPhaseTime(fault.Round, fault.Phase).Add(fault.GetOffset()+fault.Duration.Duration).Sub(last), 0))
		}
	}
	return last
}

// runRounds returns once every round has closed, every fault has ended and the audit is done.
func (r *run) runRounds() {
	r.mutex.Lock()
	for index := range r.plan.RoundCount {
		id := r.getRoundID(index + 1)
		r.rounds = append(r.rounds, &roundState{number: index + 1, times: protocol.ComputeTimes(id, r.plan.GetSchedule()), closed: make(chan struct{})})
	}
	r.mutex.Unlock()
	r.scheduleFaults()
	if r.journal != nil {
		defer r.startJournal()()
	}
	forEach(r.listProcesses(workload.Source), func(p *process) { r.failIfError(p.callRunning(control.Command{Round: r.record.FirstRound})) })
	r.progress.printLine("all nodes are connected; round 1 starts in %.1fs; the tally serves %s",
		r.record.FirstRound.Time().Sub(truetime.Now()).Seconds(), r.getTallyURL())

	var background sync.WaitGroup
	background.Go(r.showStatus)
	background.Go(func() {
		if sleepUntil(r.ctx, r.record.FirstRound.Time()) {
			forEach(r.processes, func(p *process) { p.sampleUsage(&p.usage.FirstRound) })
		}
	})
	forEach(r.rounds, r.watchRound)
	background.Go(func() {
		forEach(r.processes, func(p *process) {
			// The tally announces an outcome to the relays a tenth of the grace period after it.
			if p.role == workload.Tally {
				sleepUntil(r.ctx, truetime.Now().Add(r.plan.GetSchedule().ReportGrace/5))
			}
			p.sampleUsage(&p.usage.Final)
		})
	})
	r.faults.Wait()
	if r.ctx.Err() == nil {
		r.auditRounds()
	}
	// A process that a fault has paused permanently during a sample would never answer.
	forEach(r.processes, func(p *process) {
		if !p.isResponsive() {
			p.retire()
		}
	})
	background.Wait()
}

// failIfError ends the run with err, unless that is nil.
func (r *run) failIfError(err error) {
	if err != nil {
		r.cancel(err)
	}
}
