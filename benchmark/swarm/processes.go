package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/benchmark/procfs"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/layout"
)

// swarm is a running network.
type swarm struct {
	*options
	files *layout.Layout
	// ctx ends, with the cause, when a process exits by itself.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	processes sync.WaitGroup
	// collectorIDs is in the order of files.ListNodes.
	collectorIDs   []int
	relayProcesses []relayProcess
}

type relayProcess struct {
	id      int
	queries *json.Encoder
	answers *json.Decoder
}

// startProcess writes NAME.log and NAME.pid.
func (s *swarm) startProcess(name string, command *exec.Cmd) error {
	path := filepath.Join(s.Directory, name)
	logFile, err := os.Create(path + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	s.processes.Go(func() { s.cancel(fmt.Errorf("%s has exited: %w", name, command.Wait())) })
	return os.WriteFile(path+".pid", fmt.Appendln(nil, command.Process.Pid), 0o644)
}

func (s *swarm) startCollectors() error {
	for _, node := range s.files.ListNodes() {
		command := exec.CommandContext(s.ctx, s.Binary, string(node.GetRole()), "--config", s.files.GetPath(node.GetName(), config.FileName))
		if err := s.startProcess(node.GetName(), command); err != nil {
			return err
		}
		s.collectorIDs = append(s.collectorIDs, command.Process.Pid)
	}
	return nil
}

// startRelays returns once every relay has had a status.
func (s *swarm) startRelays() error {
	for index := range s.ProcessCount {
		command := exec.CommandContext(s.ctx, "/proc/self/exe", "--relay-process")
		input, err := command.StdinPipe()
		if err != nil {
			return err
		}
		output, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		if err := s.startProcess(fmt.Sprint("relays-", index), command); err != nil {
			return err
		}
		process := relayProcess{command.Process.Pid, json.NewEncoder(input), json.NewDecoder(output)}
		s.relayProcesses = append(s.relayProcesses, process)
		if err := process.queries.Encode(assignment{s.options, index}); err != nil {
			return err
		}
	}
	_, err := s.readFigures()
	return err
}

func (s *swarm) queryRelays(id protocol.RoundID) (relayFigures, error) {
	for _, process := range s.relayProcesses {
		if err := process.queries.Encode(query{id}); err != nil {
			return relayFigures{}, err
		}
	}
	return s.readFigures()
}

// readFigures merges the next answer of every process.
func (s *swarm) readFigures() (relayFigures, error) {
	merged := relayFigures{map[int]time.Time{}, map[int]time.Time{}, map[string]int{}, map[string]int{}, map[int][]callRecord{}}
	for _, process := range s.relayProcesses {
		var figures relayFigures
		if err := process.answers.Decode(&figures); err != nil {
			return merged, err
		}
		maps.Copy(merged.EnrolledAt, figures.EnrolledAt)
		maps.Copy(merged.ReportedAt, figures.ReportedAt)
		maps.Copy(merged.Calls, figures.Calls)
		for name, count := range figures.CallCounts {
			merged.CallCounts[name] += count
		}
		for name, count := range figures.FailureCounts {
			merged.FailureCounts[name] += count
		}
	}
	return merged, nil
}

// usage has a value for each collector's node, and the sum over the processes of relays.
type usage[Value time.Duration | int64] struct {
	tallyNodes, keeperNodes []Value
	relays                  Value
}

func readUsage[Value time.Duration | int64](s *swarm, read func(processID int) (Value, error)) (usage[Value], error) {
	processIDs := s.collectorIDs[:len(s.collectorIDs):len(s.collectorIDs)]
	for _, process := range s.relayProcesses {
		processIDs = append(processIDs, process.id)
	}
	values := make([]Value, len(processIDs))
	for index, processID := range processIDs {
		var err error
		if values[index], err = read(processID); err != nil {
			return usage[Value]{}, err
		}
	}
	return usage[Value]{values[:s.TallyNodeCount], values[s.TallyNodeCount:len(s.collectorIDs)], sumValues(values[len(s.collectorIDs):])}, nil
}

func sumValues[Value time.Duration | int64](values []Value) (sum Value) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// readCPUTimesAt waits for instant.
func (s *swarm) readCPUTimesAt(instant time.Time) (usage[time.Duration], error) {
	if err := s.sleepUntil(instant); err != nil {
		return usage[time.Duration]{}, err
	}
	return readUsage(s, procfs.ReadTreeCPUTime)
}

func (s *swarm) sleepUntil(instant time.Time) error {
	select {
	case <-time.After(time.Until(instant)):
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}
