// Package supervisor runs one machine's share of a test network: it starts the processes, fires the faults, and
// records what an outside client sees. Hosts exchange nothing but the product's own traffic.
package supervisor

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Names in the output directory.
const (
	SummaryFile      = "summary.json"
	RecordFile       = "record.json"
	ResultDirectory  = "results"
	networkDirectory = "network"
	logDirectory     = "logs"
	workloadFile     = "workload.toml"
)

// Options configures Run.
type Options struct {
	OutputDirectory string
	Placement       Placement
	// Progress receives the progress display.
	Progress io.Writer
	// WritesProfiles makes the collectors and one relay process write CPU profiles to the output directory. It is
	// off by default because sampling adds to the measured times. See journal/testnet-design.md.
	WritesProfiles bool
	// Finish is called with the record while the collectors still serve tallyURL. Its error is that of Run.
	Finish func(observed *record.Record, tallyURL string) error
}

// run is the state of one call of Run.
type run struct {
	// ctx ends when the run fails or is over. Its cause is the first error.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	plan     *workload.Plan
	options  Options
	layout   *layout.Layout
	progress *progress
	// clients is indexed by collector.
	clients   []*results.Client
	processes []*process
	rounds    []*roundState
	// faults covers all scheduled faults and returns. snapshots holds, by fault, a channel that is closed once the
	// files of a rollback are saved.
	faults    sync.WaitGroup
	snapshots []chan struct{}

	// mutex guards created, rounds until they are scheduled, and the lists of observations in record.
	mutex   sync.Mutex
	created []*process
	record  *record.Record
}

// Run runs this host's share of plan. No process that it started is left when it returns. The program's main
// function must call testnet.RunChildIfRequested.
func Run(ctx context.Context, plan *workload.Plan, options Options) (err error) {
	options.OutputDirectory, err = filepath.Abs(options.OutputDirectory)
	if err != nil {
		return err
	}
	r := &run{plan: plan, options: options, progress: newProgress(options.Progress), record: &record.Record{
		Workload: codec.HashBytes(plan.Text), HostIndex: options.Placement.HostIndex, HostCount: len(options.Placement.Hosts),
		Faults: make([]record.FaultSpan, len(plan.Faults)),
	}}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	basePort := options.Placement.BasePort
	if basePort == 0 {
		var reservation io.Closer
		basePort, reservation, err = layout.ReservePorts()
		if err != nil {
			return err
		}
		defer reservation.Close()
	}
	defer r.stop()
	if err := r.writeNetwork(basePort); err != nil {
		return err
	}
	r.progress.printLine("%s: %d relays, %d keepers, %d counters; starting %d processes",
		plan.Name, len(plan.Relays), plan.Network.KeeperCount, plan.Measurement.CounterCount(), len(r.processes))
	if err := r.startNetwork(); err != nil {
		return err
	}
	r.runRounds()
	r.collectRecord()
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	forEach(r.listProcesses(workload.Relay, workload.Source), (*process).retire)
	if len(options.Placement.Hosts) > 1 && len(r.listProcesses(workload.Tally, workload.Keeper)) > 0 {
		// Other hosts may still be waiting for a return of theirs, and then for these collectors.
		sleepUntil(r.ctx, r.computeLastReturn().Add(auditTimeout))
	}
	return options.Finish(r.record, "http://"+r.layout.GetHTTPAddress(0))
}

func (r *run) stop() {
	r.cancel(nil)
	r.faults.Wait()
	forEach(r.created, (*process).retire)
	for _, client := range r.clients {
		client.Close()
	}
}

func (r *run) getPhaseTime(round int, phase workload.Phase) time.Time {
	return r.record.FirstRound.Time().Add(r.plan.ComputePhaseOffset(round, phase))
}

// computeLastReturn returns the scheduled end of the last fault, or the present if that is later.
func (r *run) computeLastReturn() time.Time {
	last := time.Now()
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
		id := protocol.RoundID(r.getPhaseTime(index+1, workload.Counting).Unix())
		r.rounds = append(r.rounds, &roundState{number: index + 1, times: protocol.ComputeTimes(id, r.plan.GetSchedule()), closed: make(chan struct{})})
	}
	r.mutex.Unlock()
	r.scheduleFaults()
	forEach(r.listProcesses(workload.Source), func(p *process) { r.failIfError(p.callRunning(control.Command{Round: r.record.FirstRound})) })
	r.progress.printLine("all nodes are connected; round 1 starts in %.1fs; the tally serves http://%s",
		time.Until(r.record.FirstRound.Time()).Seconds(), r.layout.GetHTTPAddress(0))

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
				sleepUntil(r.ctx, time.Now().Add(r.plan.GetSchedule().ReportGrace/5))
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

func (r *run) collectRecord() {
	for _, round := range r.rounds {
		r.record.Rounds = append(r.record.Rounds, round.outcome)
	}
	for _, p := range r.processes {
		if p.usage.FirstRound.CPU > 0 && p.usage.Final.CPU > 0 {
			r.record.Processes = append(r.record.Processes, p.usage)
		}
		if running := p.getChild(); running != nil && p.role == workload.Source {
			answer, err := running.call(r.ctx, control.Command{Finish: true})
			r.failIfError(err)
			if err == nil {
				r.record.Segments = append(r.record.Segments, answer.Segments...)
			}
		}
	}
	r.mutex.Lock()
	copies := r.created[len(r.processes):]
	r.mutex.Unlock()
	forEach(copies, (*process).retire)
}

func (r *run) recordEvent(event *control.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if event.CopyEnrollment != nil {
		r.record.CopyEnrollments = append(r.record.CopyEnrollments, *event.CopyEnrollment)
	}
	if event.Dial != nil {
		r.record.Dials = append(r.record.Dials, *event.Dial)
	}
	confirmation := event.Confirmation
	if confirmation == nil || len(r.rounds) == 0 {
		return
	}
	index := int(confirmation.Round.Time().Sub(r.rounds[0].times.ID.Time()) / r.plan.RoundDuration.Duration)
	if index < 0 || index >= len(r.rounds) {
		return
	}
	r.record.Confirmations = append(r.record.Confirmations, *confirmation)
	if confirmation.IsReport {
		r.rounds[index].reportedCount.Add(1)
	} else {
		r.rounds[index].enrolledCount.Add(1)
	}
}

func (r *run) addViolation(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Violations = append(r.record.Violations, fmt.Sprintf(format, arguments...))
}

// failIfError ends the run with err, unless that is nil.
func (r *run) failIfError(err error) {
	if err != nil {
		r.cancel(err)
	}
}
