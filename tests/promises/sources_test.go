package promises

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// goodbyeTimeout exceeds every outage that can delay the answer to a goodbye.
const goodbyeTimeout = time.Minute

// daemon is a probe.Source or a probe.Forwarder.
type daemon interface {
	Crash()
	Stop(timeout time.Duration) bool
	Replay()
}

// hasReleasedSource selects the relays whose daemons follow the rules of v0.1.0.
func hasReleasedSource(relayIndex int) bool { return relayIndex%2 == 1 }

// describeRelay gives a source its relay's clock.
func (r *run) describeRelay(index int, socket string) probe.Relay {
	return probe.Relay{
		Index: index, RelayCount: len(r.sources), Socket: socket,
		HasReleasedSource: hasReleasedSource(index), EndsLastTick: index%4 == 3, GetClockOffset: r.network.Relays[index].GetClockOffset,
	}
}

func (r *run) startSource(index int, socket string) daemon {
	if r.scenario.forwarding != "" {
		return r.startForwarder(index, socket)
	}
	source := probe.StartSource(r.describeRelay(index, socket), r.scenario.getTickBinsPerRelay(), r.writer)
	r.addCleanup(source.Crash)
	return source
}

// startForwarder runs `kalcount send` on the relay's clock. A followed log is outside the network's directory, because it holds raw events.
func (r *run) startForwarder(index int, socket string) daemon {
	relay, eventLog := r.network.Relays[index], ""
	if r.scenario.forwarding == throughLog {
		eventLog = filepath.Join(r.t.TempDir(), "events.jsonl")
	}
	output, err := os.OpenFile(relay.Directory+"-send.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(r.t, err)
	defer output.Close()
	send := relay.NewCommand()
	send.Stderr = output
	forwarder, err := probe.StartForwarder(r.describeRelay(index, socket), r.scenario.getTickBinsPerRelay(), send, eventLog, r.writer)
	requireNoError(r.t, err)
	// A daemon that starts before any fault reaches its relay.
	if r.setup.FirstRound.IsZero() && socket == relay.GetEventSocket() {
		forwarder.RecordWelcome()
	}
	r.addCleanup(forwarder.Crash)
	return forwarder
}

func (r *run) getWrongSocket(index int) string {
	return r.network.Relays[index].GetEventSocket() + ".misspelled"
}

func (r *run) startDaemons(index int) {
	plan, socket := r.scenario.getDaemonPlan(index), r.network.Relays[index].GetEventSocket()
	for range plan.count - 1 {
		r.startSource(index, socket)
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
		if !r.sources[index].Stop(goodbyeTimeout) {
			entry.Action = record.SourceCrash
		}
	}
	switch entry.Action {
	case record.SourceStop:
		stopSource()
	case record.SourceCrash:
		r.sources[index].Crash()
	case record.WrongSocket:
		// A misconfigured daemon gets no bye, and only goes on.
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
	case move, moveWithTraffic:
		hasOldDaemon := entry.Action == moveWithTraffic
		entry.Action = record.Duplicate
		return r.moveRelay(index, hasOldDaemon, restartSource)
	case moveDirectory:
		entry.Action = record.SourceStop
		stopSource()
		return r.moveDirectory(index)
	}
	return restartSource, nil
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
		r.sources[index], stop.End = r.startSource(index, moved.GetEventSocket()), time.Now()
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
		r.sources[index].Stop(goodbyeTimeout)
	}
	moved := r.startSource(index, restored.GetEventSocket())
	return func() error {
		moved.Stop(goodbyeTimeout)
		if hasOldDaemon {
			return restored.Stop()
		}
		return errors.Join(restartSource(), restored.Stop())
	}, err
}
