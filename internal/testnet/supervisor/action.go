package supervisor

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// copySourceMargin is the time before an enroll window at which the source of a relay's copy exits.
const copySourceMargin = time.Second

// beginFault applies a fault that has a duration, and returns the function that ends it.
func (p *process) beginFault(faultIndex int) (end func() error, err error) {
	fault := &p.run.plan.Faults[faultIndex]
	switch {
	case p.role == workload.Source:
		return func() error { return p.callRunning(control.Command{EndFault: &faultIndex}) }, p.callRunning(control.Command{BeginFault: &faultIndex})
	case fault.Action == workload.Duplicate:
		return p.startCopy(faultIndex)
	}
	var fileErr error
	err = p.update(func() {
		p.active = append(p.active, fault)
		if fault.Action.EndsProcess() {
			// Only a clean stop leaves a relay a state file that can be corrupted.
			p.end(fault.Action == workload.Stop || fault.Action == workload.Corrupt && p.role == workload.Relay)
		}
		if fault.Action == workload.Rollback {
			p.rollbackTime.Store(new(truetime.Now()))
		}
		for _, name := range p.nodeNames {
			fileErr = errors.Join(fileErr, applyFileFault(fault.Action, p.run.layout.GetPath(name, ""), p.run.getSnapshotPath(faultIndex, name)))
		}
	})
	return func() error {
		return p.update(func() {
			if p.hasStorageFault() {
				p.storageFaultTime = truetime.Now()
			}
			p.active = slices.DeleteFunc(p.active, func(other *workload.Fault) bool { return other == fault })
		})
	}, errors.Join(err, fileErr)
}

func (p *process) callRunning(command control.Command) error {
	running := p.getChild()
	if running == nil {
		return errExited
	}
	_, err := running.call(p.run.ctx, command)
	return err
}

func (r *run) getSnapshotPath(faultIndex int, nodeName string) string {
	return filepath.Join(r.layout.Directory, "snapshots", strconv.Itoa(faultIndex+1), nodeName)
}

// copyState copies the state and round keys of each node to a directory. It pauses the process meanwhile, so that
// the copy is what a crash could have left.
func (p *process) copyState(getDestination func(nodeName string) string) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil && !p.hasAction(workload.Pause) {
		p.child.signalGroup(syscall.SIGSTOP)
		defer p.child.signalGroup(syscall.SIGCONT)
	}
	for _, name := range p.nodeNames {
		err = errors.Join(err, copyNodeFiles(p.run.layout.GetPath(name, ""), getDestination(name)))
	}
	return err
}

// startCopy starts a second process with the keys of p and a copy of its state. A relay's copy competes with
// it for the open rounds, and loses its source before the next enroll window.
func (p *process) startCopy(faultIndex int) (end func() error, err error) {
	r := p.run
	suffix := fmt.Sprintf("-copy-%d", faultIndex+1)
	spec := control.NodeSpec{RelayIndexes: p.startCommand.Nodes.RelayIndexes, WorkerCount: 1, IsCopy: p.role == workload.Relay}
	schedule := r.plan.GetSchedule()
	spec.CopySourceEnd = findRoundEnrollingAfter(schedule, truetime.Now()).Time().Add(-schedule.EnrollWindow - copySourceMargin)
	for position, name := range p.nodeNames {
		spec.ConfigPaths = append(spec.ConfigPaths, r.layout.GetPath(name+suffix, config.FileName))
		if spec.IsCopy {
			err = errors.Join(err, r.layout.WriteRelay(name+suffix, p.indexes[position]))
		} else {
			err = r.layout.WriteTallyCopy(name+suffix, p.node)
		}
	}
	if err = errors.Join(err, p.copyState(func(name string) string { return r.layout.GetPath(name+suffix, "") })); err != nil {
		return nil, err
	}
	second := r.newProcess(p.name+suffix, p.role, p.indexes, control.Command{Nodes: &spec})
	return func() error { second.retire(); return nil }, second.update(func() {})
}
