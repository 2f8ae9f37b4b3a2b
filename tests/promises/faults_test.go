package promises

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// permanent is the duration of a fault from which the node never returns.
const permanent = -1

// saveSnapshot is a brief pause in which the node's disk is copied for a later record.Rollback.
const saveSnapshot record.Action = "snapshot"

// corruptAll and corruptSome stop the node cleanly and corrupt every state file, or each with
// probability 0.3. The checker assumes record.OldState, after which any part of the state may be missing.
const corruptAll, corruptSome record.Action = "corrupt_all", "corrupt_some"

// resubmit is a record.Duplicate with resubmissionCount processes in all.
const resubmit record.Action = "resubmit"

const resubmissionCount = 50

// duplicateWithSource is a record.Duplicate of a relay whose copy has a source too. The record holds
// the events of both, so a result that includes the relay is a wrong total.
const duplicateWithSource record.Action = "duplicate_with_source"

// move restores a backup of a running relay on another machine, and moves the daemon there. With
// moveWithTraffic both machines have a daemon. The checker assumes record.Duplicate.
const move, moveWithTraffic record.Action = "move", "move_with_traffic"

// dropConfirmations is a record.DropInbound that begins only within the report that follows a relay's next seal.
const dropConfirmations record.Action = "drop_confirmations"

// throttle is a record.SlowLink on which all connections of the node share the scenario's throttledRate.
const throttle record.Action = "throttle"

// moveDirectory stops the daemon and the relay, and starts both on a copy of the directory, for good.
const moveDirectory record.Action = "move_directory"

// crashToWrongSocket kills the daemon, and restarts it with a wrong socket path.
const crashToWrongSocket record.Action = "crash_to_wrong_socket"

// undatedBatch sends a batch whose event a statistic with an interval reads. The checker assumes record.SourceCrash.
const undatedBatch record.Action = "undated_batch"

// These actions break the chain of a daemon's heartbeats, so the checker assumes record.SourceCrash. Only overlapRuns
// applies to a daemon that writes to a pipe.
const (
	missingFrame  = record.Action(probe.MissingFrame)
	tornFrame     = record.Action(probe.TornFrame)
	repeatedEvent = record.Action(probe.RepeatedEvent)
	alteredEvent  = record.Action(probe.AlteredEvent)
	// revertMemory saves a snapshot of the daemon's producer, and restores it at the fault's end.
	revertMemory record.Action = "revert_memory"
	// overlapRuns starts the daemon's next run, and stops the present one only at the fault's end.
	overlapRuns record.Action = "overlap_runs"
)

var chainActions = []record.Action{missingFrame, tornFrame, repeatedEvent, alteredEvent, revertMemory, overlapRuns}

// clockOffsets holds the actions that the checker takes as record.WrongClock.
var clockOffsets = map[record.Action]time.Duration{
	"clock_1s_ahead": time.Second, "clock_1s_behind": -time.Second, "clock_7s_ahead": 7 * time.Second, "clock_7s_behind": -7 * time.Second,
	"clock_3h_behind": -3 * time.Hour, "clock_1d_ahead": 24 * time.Hour, "clock_34d_ahead": 34 * 24 * time.Hour,
}

var linkModes = map[record.Action]harness.LinkMode{
	record.Partition: harness.LinkDown, record.DropInbound: harness.LinkOutboundOnly, record.DropOutbound: harness.LinkInboundOnly, record.SlowLink: harness.LinkSlow,
	dropConfirmations:       harness.LinkOutboundOnlyAfterSecondUpload,
	record.SiblingPartition: harness.LinkSiblingsDown, record.CollectorPartition: harness.LinkCollectorsDown,
	record.CorruptLengths: harness.LinkCorruptLengths, record.CorruptPayloads: harness.LinkCorruptPayloads,
	record.CorruptInboundLengths: harness.LinkCorruptInboundLengths, record.CorruptResponseLengths: harness.LinkCorruptResponseLengths,
}

// fault is a planned record.Fault. offset is in seconds from the start of the first round, and
// duration in seconds. record.Stop also saves a snapshot, which thus holds the shutdown checkpoint.
type fault struct {
	offset   float64
	node     string
	action   record.Action
	duration float64
}

var sourceActions = slices.Concat([]record.Action{
	record.SourceStop, record.SourceCrash, record.WrongSocket, record.Replay, crashToWrongSocket, undatedBatch, move, moveWithTraffic, moveDirectory,
	reboot, powerLoss,
}, chainActions, listBatchKills())

// getTarget returns what f acts on. The faults of one target run one after another.
func (s scenario) getTarget(f fault) string {
	if slices.Contains(sourceActions, f.action) {
		return f.node + " source"
	}
	if f.action == record.Blocked || f.action == throttle {
		return f.node + " " + string(f.action)
	}
	if s.hasAction(awaitStatus) {
		return record.GetCollectorName(f.node)
	}
	if _, isLinkFault := linkModes[f.action]; isLinkFault {
		return f.node + " link"
	}
	if _, isClockFault := clockOffsets[f.action]; isClockFault {
		return f.node + " clock"
	}
	return f.node
}

func (r *run) injectFaults() {
	faultsByTarget := map[string][]fault{}
	for _, planned := range r.scenario.faults {
		target := r.scenario.getTarget(planned)
		faultsByTarget[target] = append(faultsByTarget[target], planned)
	}
	var group sync.WaitGroup
	for _, runProcedure := range r.listProcedures() {
		group.Go(func() {
			if err := runProcedure(); err != nil {
				r.writer.AppendFailure("runbook", "%v", err)
			}
		})
	}
	for _, faults := range faultsByTarget {
		slices.SortStableFunc(faults, func(a, b fault) int { return cmp.Compare(a.offset, b.offset) })
		group.Go(func() {
			for _, planned := range faults {
				r.injectFault(planned)
			}
		})
	}
	group.Wait()
}

func (r *run) injectFault(planned fault) {
	node := r.network.FindNode(planned.node)
	begin := r.setup.FirstRound.Add(r.scenario.scaleSeconds(planned.offset))
	time.Sleep(time.Until(begin))
	if runCommand, isCommand := operatorCommands[planned.action]; isCommand {
		if err := runCommand(node); err != nil {
			r.writer.AppendFailure("runbook", "%s at %s at %v s: %v", planned.action, planned.node, planned.offset, err)
		}
		return
	}
	entry := record.Fault{Node: planned.node, Action: planned.action, Begin: time.Now()}
	undo, err := r.applyAction(node, &entry)
	if planned.duration != permanent {
		time.Sleep(time.Until(begin.Add(r.scenario.scaleSeconds(planned.duration))))
		err = errors.Join(err, undo())
		entry.End = time.Now()
		// A scripted fault ends early enough for the stall that follows a corrupt length.
		if r.scenario.isRandom() && slices.Contains(linkCorruptions, planned.action) && planned.action != record.CorruptPayloads {
			entry.End = entry.End.Add(convertSeconds(stallSeconds))
		}
	}
	r.writer.Append(record.Record{Faults: []record.Fault{entry}})
	if err != nil {
		r.writer.AppendFailure("stays-up", "%s of %s at %v s: %v", planned.action, planned.node, planned.offset, err)
	}
}

// applyAction begins the fault and returns the function that ends it. It sets entry.Action to what
// the checker must assume.
func (r *run) applyAction(node *harness.Node, entry *record.Fault) (undo func() error, err error) {
	restartNode := func() error { return startNode(node) }
	if slices.Contains(sourceActions, entry.Action) {
		return r.applySourceAction(slices.Index(r.network.Relays, node), entry)
	}
	if offset, isClockFault := clockOffsets[entry.Action]; isClockFault {
		entry.Action = record.WrongClock
		return func() error { return node.SetClockOffset(0) }, node.SetClockOffset(offset)
	}
	if mode, isLinkFault := linkModes[entry.Action]; isLinkFault {
		if entry.Action == dropConfirmations {
			entry.Action = record.DropInbound
		}
		node.SetLinkMode(mode)
		return func() error {
			defer node.SetLinkMode(harness.LinkUp)
			if node.IsAwaitingUpload() {
				return errors.New("the relay has sent no report whose confirmation could be dropped")
			}
			return nil
		}, nil
	}
	switch entry.Action {
	case record.Blocked:
		return r.blockRelay(node)
	case throttle:
		entry.Action = record.SlowLink
		node.SetLinkRate(r.scenario.throttledRate)
		return func() error { r.resetLinkRate(node); return nil }, nil
	case record.Kill:
		node.Kill()
		return restartNode, nil
	case record.Stop:
		return restartNode, errors.Join(node.Stop(), node.SaveSnapshot())
	case record.Wipe:
		node.Kill()
		return restartNode, node.Wipe()
	case record.OldState:
		node.Kill()
		return restartNode, node.RestoreState()
	case record.Rollback:
		node.Kill()
		return restartNode, node.RestoreSnapshot()
	case record.Duplicate:
		return r.duplicateNode(node, 1, false)
	case duplicateWithSource:
		entry.Action = record.Duplicate
		return r.duplicateNode(node, 1, true)
	case resubmit:
		entry.Action = record.Duplicate
		return r.duplicateNode(node, resubmissionCount-1, false)
	case corruptAll, corruptSome:
		probability := map[record.Action]float64{corruptAll: 1, corruptSome: 0.3}[entry.Action]
		entry.Action = record.OldState
		return restartNode, errors.Join(node.Stop(), node.CorruptState(probability))
	case record.Pause:
		return node.Resume, node.Pause()
	case saveSnapshot:
		entry.Action = record.Pause
		return node.Resume, errors.Join(node.Pause(), node.SaveSnapshot())
	}
	return r.applyOperatorAction(node, entry)
}

// duplicateNode restarts node cleanly just after its clones. A clone of the tally serves the relays
// with an odd index; a clone of a relay has a source only if hasSource is set.
func (r *run) duplicateNode(node *harness.Node, cloneCount int, hasSource bool) (undo func() error, err error) {
	err = node.Stop()
	var clones []*harness.Node
	for range cloneCount {
		clone, cloneError := r.network.CloneNode(node)
		if cloneError != nil {
			return node.Start, cloneError
		}
		clones = append(clones, clone)
	}
	routeRelays := func(tally *harness.Node) {
		for index := 1; node.Role == "tally" && index < len(r.network.Relays); index += 2 {
			r.network.Relays[index].RouteToTally(tally)
		}
	}
	routeRelays(clones[0])
	stopSource := func() {}
	if hasSource {
		stopSource = r.startSource(slices.Index(r.network.Relays, node), clones[0].GetEventSocket()).Crash
	}
	undo = func() error {
		stopSource()
		routeRelays(node)
		for _, clone := range clones {
			clone.Kill()
		}
		return nil
	}
	for _, clone := range clones {
		err = errors.Join(err, clone.Start())
	}
	for _, clone := range clones {
		err = errors.Join(err, clone.WaitUntilListening(startupTimeout))
	}
	return undo, errors.Join(err, startNode(node))
}
