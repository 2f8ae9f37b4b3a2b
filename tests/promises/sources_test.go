package promises

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// sourceStopTimeout exceeds every outage that can delay a source's final ack.
const sourceStopTimeout = time.Minute

// daemon is a probe.Source or a probe.Forwarder.
type daemon interface {
	Crash()
	Stop(timeout time.Duration) bool
	Replay()
}

// buildProbeRelay gives the relay's first daemon its relay's clock, and the last of the declared names.
func (r *run) buildProbeRelay(index int, socket string) probe.Relay {
	relay := probe.Relay{
		Index: index, RelayCount: len(r.sources), Socket: socket, GetClockOffset: r.network.Relays[index].GetClockOffset,
		Boot:          r.network.Relays[index].GetBoot(),
		SourceName:    formatSourceName(r.scenario.getDaemonPlan(index).getDeclaredCount()),
		HasBreakdowns: r.scenario.hasBreakdowns, IsLying: r.scenario.hasLiar && index == liarIndex,
	}
	if r.scenario.hasBreakdowns {
		relay.BatchDirectory = r.logDirectory
	}
	return relay
}

func formatSourceName(number int) string { return fmt.Sprint("daemon-", number) }

func (r *run) startSource(index int, socket string) daemon {
	return r.startDaemon(r.buildProbeRelay(index, socket))
}

func (r *run) startDaemon(relay probe.Relay) (started daemon) {
	var err error
	switch binCount := r.scenario.getTickBinsPerRelay(); r.scenario.forwarding {
	case throughPipe, throughChild:
		// The end of a plain pipe is a crash.
		hasChild := r.scenario.forwarding == throughChild || r.scenario.hasCleanSourceStop(relay.Index)
		started, err = probe.StartForwarder(relay, binCount, hasChild, r.newCommandStarter(relay.Index), r.writer)
	case throughLog:
		// The runs of one daemon on one machine share a log.
		logName := strings.Join([]string{filepath.Base(filepath.Dir(relay.Socket)), filepath.Base(relay.Socket), relay.SourceName}, "-")
		started, err = probe.StartLoggingSource(relay, binCount, r.newCommandStarter(relay.Index), filepath.Join(r.logDirectory, logName), r.writer)
	default:
		started = probe.StartSource(relay, binCount, r.writer)
	}
	requireNoError(r.t, err)
	r.addCleanup(started.Crash)
	return started
}

func (s scenario) hasCleanSourceStop(relayIndex int) bool {
	stopActions := []record.Action{record.SourceStop, record.WrongSocket, move, moveDirectory, reboot}
	return slices.ContainsFunc(s.faults, func(f fault) bool {
		return f.node == record.FormatRelayName(relayIndex) && slices.Contains(stopActions, f.action)
	})
}

// newCommandStarter starts commands that run on the clock of a relay, and log beside it.
func (r *run) newCommandStarter(relayIndex int) probe.CommandStarter {
	relay := r.network.Relays[relayIndex]
	return func(input io.Reader, arguments ...string) (*harness.Process, error) {
		command := relay.NewCommand(arguments...)
		command.Stdin = input
		return harness.StartProcess(command, relay.Directory+"-send.log")
	}
}

func (r *run) getWrongSocket(index int) string {
	return r.network.Relays[index].GetEventSocket() + ".misspelled"
}

func (r *run) startDaemons(index int) {
	plan := r.scenario.getDaemonPlan(index)
	socket := r.network.Relays[index].GetEventSocket()
	for number := 1; number < plan.count; number++ {
		other := r.buildProbeRelay(index, socket)
		other.SourceName = formatSourceName(number)
		r.startDaemon(other)
	}
	if plan.isMisconfigured {
		socket = r.getWrongSocket(index)
	}
	if plan.count > 0 {
		r.sources[index] = r.startSource(index, socket)
	}
}

// applySourceAction is applyAction for the faults of a relay's first daemon.
func (r *run) applySourceAction(index int, entry *record.Fault) (undo func() error, err error) {
	restartSource := func() error {
		r.sources[index].Crash()
		r.sources[index] = r.startSource(index, r.network.Relays[index].GetEventSocket())
		return nil
	}
	stopSource := func() {
		if !r.sources[index].Stop(sourceStopTimeout) {
			entry.Action = record.SourceCrash
		}
	}
	if _, isBatchKill := batchKills[entry.Action]; isBatchKill {
		return r.killBatch(index, entry)
	}
	switch entry.Action {
	case record.SourceStop:
		stopSource()
	case record.SourceCrash:
		r.sources[index].Crash()
	case record.WrongSocket:
		// A misconfigured daemon gets no ack, and only goes on.
		if entry.Begin.Before(r.setup.FirstRound) && r.scenario.getDaemonPlan(index).isMisconfigured {
			break
		}
		stopSource()
		r.sources[index] = r.startSource(index, r.getWrongSocket(index))
	case crashToWrongSocket:
		entry.Action = record.SourceCrash
		r.sources[index].Crash()
		r.sources[index] = r.startSource(index, r.getWrongSocket(index))
	case record.Replay:
		r.sources[index].Replay()
		return func() error { return nil }, nil
	case missingFrame, tornFrame, repeatedEvent, alteredEvent:
		r.sources[index].(*probe.Source).CorruptFrame(probe.Corruption(entry.Action))
		entry.Action = record.SourceCrash
		return waitForIntactFrame, nil
	case undatedBatch:
		entry.Action = record.SourceCrash
		return func() error { return nil }, r.sendUndatedBatch(index)
	case revertMemory:
		entry.Action = record.SourceCrash
		revert := r.sources[index].(*probe.Source).SaveSnapshot()
		return func() error { revert(); return waitForIntactFrame() }, nil
	case overlapRuns:
		entry.Action = record.SourceCrash
		successor := r.startSource(index, r.network.Relays[index].GetEventSocket())
		return func() error { stopSource(); r.sources[index] = successor; return waitForIntactFrame() }, nil
	case move, moveWithTraffic:
		hasOldDaemon := entry.Action == moveWithTraffic
		entry.Action = record.Duplicate
		return r.moveRelay(index, hasOldDaemon, restartSource)
	case moveDirectory:
		entry.Action = record.SourceStop
		stopSource()
		return r.moveDirectory(index)
	case reboot:
		entry.Action = record.SourceStop
		stopSource()
		return r.powerOff(index, record.Stop)
	case powerLoss:
		entry.Action = record.SourceCrash
		r.sources[index].Crash()
		return r.powerOff(index, record.Kill)
	}
	return restartSource, nil
}

// sendUndatedBatch returns an error unless the batch fails. Its event is not recorded, so a result that counts it is wrong.
func (r *run) sendUndatedBatch(index int) error {
	relay := r.network.Relays[index]
	command := relay.NewCommand("send", "--socket", relay.GetEventSocket(), "--", "cat")
	command.Stdin = bytes.NewReader(record.AppendEvent(nil, record.TickStatistic, index, record.Unit))
	if output, _ := command.CombinedOutput(); command.ProcessState.ExitCode() != 1 {
		return fmt.Errorf("kalcount send ended with %s, expected exit status 1: %s", command.ProcessState, output)
	}
	return nil
}

// waitForIntactFrame sleeps until a daemon has handled its next events, and has written two heartbeats after them.
func waitForIntactFrame() error {
	time.Sleep(3 * time.Second)
	return nil
}

// moveDirectory stops the relay, whose daemon has stopped. Its undo starts both on the new machine.
func (r *run) moveDirectory(index int) (undo func() error, err error) {
	relay := r.network.Relays[index]
	stop := record.Fault{Node: relay.Name, Action: record.Stop, Begin: time.Now()}
	return func() error {
		moved, err := r.network.CloneNode(relay)
		if err != nil {
			return err
		}
		r.addCleanup(moved.Kill)
		err = startNode(moved)
		r.sources[index] = r.startSource(index, moved.GetEventSocket())
		stop.End = time.Now()
		r.writer.Append(record.Record{Faults: []record.Fault{stop}})
		return err
	}, relay.Stop()
}

// moveRelay leaves the old relay running. Its undo shuts the new machine down, and returns the daemon.
func (r *run) moveRelay(index int, hasOldDaemon bool, restartSource func() error) (undo func() error, err error) {
	restored, err := r.network.CloneFromBackup(r.network.Relays[index])
	if err != nil {
		return restartSource, err
	}
	r.addCleanup(restored.Kill)
	err = startNode(restored)
	if !hasOldDaemon {
		r.sources[index].Stop(sourceStopTimeout)
	}
	moved := r.startSource(index, restored.GetEventSocket())
	return func() error {
		moved.Stop(sourceStopTimeout)
		if hasOldDaemon {
			return restored.Stop()
		}
		return errors.Join(restartSource(), restored.Stop())
	}, err
}
