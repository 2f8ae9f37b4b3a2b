package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// stopTimeout bounds the wait for a process to exit after SIGTERM.
	stopTimeout = 20 * time.Second
	// storageExitDelay is the time after a storage fault in which an exit is still attributed to it.
	storageExitDelay = 2 * time.Second
)

// process is a collector node, a group of relays or a group of sources, across restarts.
type process struct {
	run  *run
	name string
	role workload.Target
	// nodeNames holds the directory names of the nodes, and indexes those of the relays. node is set for a collector.
	nodeNames []string
	indexes   []int
	node      workload.Node
	// startCommand is the first command of each run.
	startCommand control.Command
	usage        record.ProcessUsage

	// connected is closed once all relays have had an answer from the tally.
	connected     chan struct{}
	connectedOnce sync.Once
	// reached maps each control.Hold to a *latch that is closed once the process has reached it.
	reached sync.Map
	// repetitions is the set of the control.Repetition events so far.
	repetitions sync.Map
	// rollbackTime is the time of the latest rollback, or nil.
	rollbackTime atomic.Pointer[time.Time]

	mutex            sync.Mutex
	child            *child // nil while the process is down
	startCount       int
	isRetired        bool
	active           []*workload.Fault
	holds            []control.Hold
	storageFaultTime time.Time
}

func (p *process) getLogPath() string {
	return filepath.Join(p.run.options.OutputDirectory, logDirectory, p.name+".log")
}

func (p *process) getChild() *child {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child
}

func (p *process) isResponsive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child != nil && !p.hasAction(workload.Pause)
}

// update calls change with p.mutex held, and then puts the process in the state that its faults and holds imply.
func (p *process) update(change func()) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	if p.isRetired || slices.ContainsFunc(p.active, func(fault *workload.Fault) bool { return fault.Action.EndsProcess() }) {
		return nil
	}
	conditions := &control.Conditions{
		Holds: p.holds, CorruptsMessages: p.hasAction(workload.CorruptMessage), Lies: p.drawLies(),
		IsDiskFull: p.hasAction(workload.DiskFull), IsFsyncFailing: p.hasAction(workload.FsyncError),
	}
	for _, fault := range p.active {
		conditions.ClockOffset += fault.Amount.Duration
		if fault.Action == workload.Partition {
			conditions.BlocksInbound = conditions.BlocksInbound || fault.Direction != workload.Outbound
			conditions.BlocksOutbound = conditions.BlocksOutbound || fault.Direction != workload.Inbound
		}
	}
	if p.child == nil {
		if err := p.start(conditions); err != nil {
			return err
		}
	}
	if p.hasAction(workload.Pause) {
		p.child.signalGroup(syscall.SIGSTOP)
		return nil
	}
	p.child.signalGroup(syscall.SIGCONT)
	// An error means that the run is over or the process has exited, which watchExit reports.
	_, _ = p.child.call(p.run.ctx, control.Command{Conditions: conditions})
	return nil
}

func (p *process) hasAction(action workload.Action) bool {
	return slices.ContainsFunc(p.active, func(fault *workload.Fault) bool { return fault.Action == action })
}

func (p *process) hasStorageFault() bool {
	return p.hasAction(workload.DiskFull) || p.hasAction(workload.FsyncError)
}

// start starts a child and waits until its nodes or sources run. The caller holds p.mutex.
func (p *process) start(conditions *control.Conditions) error {
	environment := []string{control.NodeVariable + "=1", control.SeedVariable + "=" + strconv.FormatInt(p.run.plan.Seed, 10)}
	if p.role == workload.Source {
		environment = []string{control.SourceVariable + "=1"}
	}
	if p.role == workload.Relay {
		environment = append(environment, confine.GetHeapVariable())
	}
	if !p.role.IsCollector() {
		// Threads count against the limit on process IDs, which 1,000 processes with one per core would exceed.
		environment = append(environment, "GOMAXPROCS="+strconv.Itoa(computeThreadCount(len(p.indexes))))
	}
	started, err := startChild(environment, p.getLogPath(), p.observeEvent)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.child = started
	p.startCount++
	go p.watchExit(started)
	command := p.startCommand
	command.Conditions = conditions
	if _, err := started.call(p.run.ctx, command); err != nil && !errors.Is(err, errExited) {
		return err
	}
	return nil
}

// watchExit fails the run if the process exits for no reason. After a storage error it restarts the process once
// the fault has ended, as a service manager would.
func (p *process) watchExit(started *child) {
	<-started.exited
	p.mutex.Lock()
	isCurrent := p.child == started
	isStorageFailing := p.hasStorageFault()
	isStorageRepaired := truetime.Now().Sub(p.storageFaultTime) < storageExitDelay
	if isCurrent {
		p.child = nil
	}
	p.mutex.Unlock()
	switch {
	case !isCurrent || isStorageFailing:
	case isStorageRepaired:
		p.run.failIfError(p.update(func() { p.storageFaultTime = time.Time{} }))
	default:
		p.run.failIfError(fmt.Errorf("%s ended unexpectedly (%s); %s ends with:\n%s", p.name, started.command.ProcessState, p.getLogPath(), p.readLogTail()))
	}
}

func (p *process) readLogTail() string {
	const maxLineCount = 20
	text, _ := os.ReadFile(p.getLogPath())
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(len(lines)-maxLineCount, 0):], "\n")
}

// end kills the child, or stops it with SIGTERM if isClean is set. The caller holds p.mutex.
func (p *process) end(isClean bool) {
	ending := p.child
	p.child = nil
	if ending == nil {
		return
	}
	defer ending.kill()
	if !isClean {
		return
	}
	_ = ending.command.Process.Signal(syscall.SIGTERM)
	ending.signalGroup(syscall.SIGCONT)
	select {
	case <-ending.exited:
		if ending.exitError != nil && !p.hasStorageFault() {
			p.run.addViolation("%s did not stop cleanly after SIGTERM: %v", p.name, ending.exitError)
		}
	case <-time.After(stopTimeout):
		p.run.addViolation("%s did not stop within %s of SIGTERM", p.name, stopTimeout)
	}
}

// retire ends the process permanently. It stops cleanly if it has a profile to write.
func (p *process) retire() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRetired = true
	p.end(p.startCommand.Nodes != nil && p.startCommand.Nodes.ProfilePath != "")
}

func (p *process) observeEvent(event *control.Event) {
	switch {
	case event.IsConnected:
		p.connectedOnce.Do(func() { close(p.connected) })
	case event.Reached != nil:
		if reached, isAwaited := p.reached.LoadAndDelete(*event.Reached); isAwaited {
			reached.(*latch).close()
		}
	case event.Repeated != nil:
		p.repetitions.Store(*event.Repeated, true)
	default:
		p.run.recordEvent(event)
	}
}

// sampleUsage stores the usage in target, unless the process is paused, down or has been restarted.
func (p *process) sampleUsage(target *record.Usage) {
	p.mutex.Lock()
	running := p.child
	isComparable := p.startCount == 1 && !p.hasAction(workload.Pause)
	p.mutex.Unlock()
	if running != nil && isComparable {
		if answer, err := running.call(p.run.ctx, control.Command{Sample: true}); err == nil {
			*target = *answer.Usage
		}
	}
}
