package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// commandsProfile runs the operators' commands through package control, with restores and old disks. Its schedules are long
// and have checks of their own, so it has no share of the default seeds.
var commandsProfile = &profile{name: "commands", replicationProbability: 0.35, plan: (*simulator).planCommands}

// variantCount is the number of measurements, and of rosters, among which operators choose.
const variantCount = 3

const defaultCrashProbability = 0.05

// approvedFile is a measurement or roster that operators may approve.
type approvedFile struct {
	kind    approval.Kind
	text    []byte
	content approval.Content
	digest  codec.Digest
	// signedAt is the date of a roster that the maintainers have signed, in Unix nanoseconds, or 0.
	signedAt int64
}

// operators holds the state of a schedule of commandsProfile.
type operators struct {
	*simulator
	// files starts with variantCount pairs of a measurement and a roster, the first of which is installed. Signed rosters follow.
	files []*approvedFile
	// lastRosterCommandAt is the end of the latest approve command for a roster.
	lastRosterCommandAt time.Duration
	moves               []*addressMove
	// busy holds the collectors at which a command runs.
	busy     map[*collector]bool
	stoppers []func()
	// successorPollsFailUntil delays every node's PollSuccessors.
	successorPollsFailUntil time.Duration
	// idPollers holds the Replicator of each process that calls PollCommandIDs.
	idPollers map[*process]*control.Replicator
	// procedureCount is the number of procedures that have not returned.
	procedureCount int
	commandOracle
}

// operator runs one procedure, from a machine that no fault stops.
type operator struct {
	*operators
	control.Runtime
	// machine has the address of the node at which the present command runs.
	machine *host
	// crashProbability is that of a replicated node's crash after a successful command, in a schedule with faults.
	crashProbability float64
	// idHolders holds the addresses that have confirmed the ID of the latest command.
	idHolders []string
}

func (o *operators) addFile(kind approval.Kind, text []byte) {
	content, err := kind.Parse(string(kind), text)
	assert.RequireNoError(o.t, err)
	o.files = append(o.files, &approvedFile{kind: kind, text: text, content: content, digest: content.ComputeDigest()})
}

// addRoster adds a roster of the same relays with a new digest.
func (o *operators) addRoster() *approvedFile {
	var text bytes.Buffer
	relays := buildRoster(len(o.relays))
	relays.Relays[0].Name += fmt.Sprint("-", len(o.files))
	assert.RequireNoError(o.t, relays.WriteCSV(&text))
	o.addFile(approval.Roster, text.Bytes())
	return o.files[len(o.files)-1]
}

func (o *operators) findFile(digest codec.Digest) *approvedFile {
	return o.files[slices.IndexFunc(o.files, func(file *approvedFile) bool { return file.digest == digest })]
}

// createOperators installs the first files.
func (s *simulator) createOperators() *operators {
	o := &operators{simulator: s, busy: map[*collector]bool{}, lastRosterCommandAt: -never, successorPollsFailUntil: -never,
		commandOracle: newCommandOracle(s.generations)}
	s.operators, o.idPollers = o, map[*process]*control.Replicator{}
	s.dropsNeedlessReports = false
	for variant := range variantCount {
		o.addFile(approval.Measurement, s.formatMeasurement(s.schedule, 1+variant))
		o.addRoster()
	}
	for _, c := range s.collectors {
		o.setUpCollector(c, s.generations, o.files[:2])
	}
	return o
}

// planCommands plans procedures and faults for some rounds.
func (s *simulator) planCommands() {
	o := s.createOperators()
	s.faultHorizon = time.Duration(3+s.random.IntN(3)) * s.schedule.RoundDuration
	procedures := [](func(*operator)){(*operator).changeFiles, (*operator).changeCollectors}
	selected := drawElement(s, [][]func(*operator){procedures[:1], procedures[1:], procedures})
	for range 1 + s.random.IntN(3) {
		o.startProcedure(s.drawDuration(s.now+time.Second, s.faultHorizon-2*s.schedule.RoundDuration), drawElement(s, selected))
	}
	if s.drawChance(0.35) {
		o.startProcedure(s.drawDuration(s.now+2*time.Second, s.faultHorizon), (*operator).publishRosters)
	}
	for range drawElement(s, []int{0, 1, 2, 4, 6}) {
		o.planFault()
	}
	o.startProcedure(s.faultHorizon, (*operator).recoverNetwork)
}

// setUpCollector writes the files that the first commands leave, before any node has started.
func (o *operators) setUpCollector(c *collector, generations network.Generations, files []*approvedFile) {
	o.recordInstallation(c, generations)
	for _, h := range c.nodes {
		h.files.network.Generations = generations
		for _, file := range files {
			log := approval.Log{}.Append(approval.Entry{Digest: file.digest, Time: h.readClock().UnixNano()}, approval.Version{})
			texts := map[codec.Digest][]byte{file.digest: file.text}
			assert.RequireNoError(o.t, hostFiles{h}.SaveApprovals(file.kind, control.Approvals{Log: log}, texts))
		}
	}
	for _, file := range files {
		o.beginApproval(c, file)(nil, nil)
	}
}

func (o *operators) startProcedure(dueAt time.Duration, procedure func(*operator)) {
	o.procedureCount++
	machine := &host{simulator: o.simulator, name: "operator", role: keeperRole, pausedUntil: -never, revertedUntil: -never}
	machine.process = newProcess(machine)
	machine.process.startCoroutine(func(runtime control.Runtime) {
		runtime.Sleep(dueAt - o.now)
		procedure(&operator{o, runtime, machine, defaultCrashProbability, nil})
		o.procedureCount--
	})
}

// runCommand runs command at one of the collector's nodes, mostly a running one, after the collector's previous command.
func (o *operator) runCommand(c *collector, name string, command func(*control.Node) error) error {
	for o.Sleep(o.drawDuration(0, time.Second/2)); o.busy[c]; {
		o.Sleep(time.Second / 4)
	}
	h := drawElement(o.simulator, c.nodes)
	if h.process == nil {
		h = drawElement(o.simulator, c.nodes)
	}
	o.busy[c] = true
	defer delete(o.busy, c)
	o.machine.key = c.key
	o.machine.address = h.address
	o.writeLog(h.name, "command %s begins", name)
	o.idHolders = nil
	err := command(h.openControlNode(idRecorder{o.Runtime, o}))
	o.writeLog(h.name, "command %s ends with the error %v", name, err)
	o.statistics[fmt.Sprintf("command: %s, success %t", name, err == nil)]++
	if err == nil && len(c.nodes) > 1 && o.hasFaults && o.now < o.faultHorizon && o.drawChance(o.crashProbability) {
		o.crashAfterCommand(h)
	}
	return err
}

func (o *operator) approveFile(c *collector, file *approvedFile) error {
	return o.runCommand(c, "approve", func(n *control.Node) error {
		o.writeLog(c.name, "approves %.6s", file.digest)
		recordOutcome := o.beginApproval(c, file)
		err := n.Approve(file.kind, file.digest, file.text, func() error { return nil })
		recordOutcome(err, o.idHolders)
		if file.kind == approval.Roster {
			o.lastRosterCommandAt = o.now
		}
		return err
	})
}

// changeFiles has most collectors approve some files in turn. A file that was approved before is a withdrawal or a rollback.
func (o *operator) changeFiles() {
	offset := o.random.IntN(len(approval.Kinds))
	drawFile := func() *approvedFile {
		return o.files[offset+len(approval.Kinds)*o.random.IntN(variantCount)]
	}
	for o.now < o.faultHorizon {
		file := drawFile()
		objector := o.drawObjector(file, offset)
		for _, c := range o.collectors {
			if c != objector && o.drawChance(0.9) {
				_ = o.approveFile(c, file) // The oracle has recorded the outcome.
			}
			if o.drawChance(0.15) {
				_ = o.approveFile(c, drawFile())
			}
		}
		o.Sleep(o.drawDuration(0, 3*o.schedule.RoundDuration/2))
	}
}

// drawObjector sometimes returns a collector that has just approved file and withdrawn it, and otherwise nil.
func (o *operator) drawObjector(file *approvedFile, kindIndex int) *collector {
	if !o.drawChance(0.3) {
		return nil
	}
	c := drawElement(o.simulator, o.collectors)
	_ = o.approveFile(c, file) // The oracle has recorded the outcome.
	o.Sleep(o.drawDuration(0, 3*control.PollInterval))
	images := o.takeImages(c.nodes...)
	o.crashProbability = 0.6
	_ = o.approveFile(c, o.listFilesInUse()[kindIndex])
	o.crashProbability = defaultCrashProbability
	if o.hasFaults && !o.busy[c] && o.now < o.faultHorizon && o.drawChance(0.5) {
		o.statistics["faults"]++
		o.statistics["fault: image after a withdrawal"]++
		o.revertToImages(images[o.random.IntN(len(images)):], o.drawDuration(0, o.schedule.RoundDuration))
	}
	return c
}

func (o *operators) listCollectors(generation *network.Generation) (collectors []*collector) {
	for _, entry := range generation.ListCollectors() {
		collectors = append(collectors, o.findCollector(entry.PublicKey))
	}
	return collectors
}

// proposeSuccessor returns nil if the command refuses. change edits a copy of the predecessor.
func (o *operator) proposeSuccessor(c *collector, isForced bool, change func(*network.Generation)) (generations network.Generations) {
	_ = o.runCommand(c, "propose", func(n *control.Node) (err error) {
		start := floorTime(o.now, o.schedule.RoundDuration) + 3*o.schedule.RoundDuration
		generations, err = n.Propose(control.Proposal{
			Start: firstStart.Add(start).Unix(), IsForced: isForced,
			AddEntries: func(successor *network.Generation) error {
				change(successor)
				return nil
			},
		})
		if err == nil {
			o.proposed = append(o.proposed, generations.GetLatest())
		}
		return err
	})
	return generations
}

// createEntry adds a collector whose nodes stay stopped until startIncoming.
func (o *operators) createEntry(role role) network.Collector {
	entry := o.addCollector(fmt.Sprint("new-", len(o.collectors)), role, len(o.collectors[1].nodes), new(node.Settings))
	for _, h := range o.findCollector(entry.PublicKey).nodes {
		h.downUntil = never
	}
	return entry
}

// drawChange replaces the tally or a keeper, adds or removes a keeper, replaces most collectors, or moves a node.
func (o *operators) drawChange(successor *network.Generation) {
	index := o.random.IntN(len(successor.Keepers))
	switch o.random.IntN(10) {
	case 0, 1:
		successor.Tally = o.createEntry(tallyRole)
	case 2, 3:
		successor.Keepers[index] = o.createEntry(keeperRole)
	case 4:
		for index := range successor.Keepers {
			successor.Keepers[index] = o.createEntry(keeperRole)
		}
	case 5:
		o.planMove(successor, &successor.Tally)
	case 6, 7:
		o.planMove(successor, &successor.Keepers[index])
	default:
		if len(successor.Keepers) > network.MinKeeperCount {
			successor.Keepers = slices.Delete(successor.Keepers, index, index+1)
		} else {
			successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
		}
	}
}

// changeCollectors passes a proposal from collector to collector, some of which decline or withdraw. Some operators then
// install it, endorsed or not.
func (o *operator) changeCollectors() {
	proposer := drawElement(o.simulator, o.listCollectors(o.certifiedGenerations.GetLatest()))
	generations := o.proposeSuccessor(proposer, false, o.drawChange)
	if generations == nil {
		return
	}
	base := generations[:len(generations)-1]
	endorsers := o.listCollectors(base.GetLatest())
	for _, c := range slices.Backward(endorsers) {
		if o.drawChance(0.1) {
			continue
		}
		generations, _ = o.endorseSuccessor(c, generations) // The file shows the outcome.
		if o.drawChance(0.15) {
			o.startProcedure(o.now+o.drawDuration(0, 2*time.Second), func(other *operator) { _ = other.installGenerations(c, base) })
		}
	}
	if generations.IsCommitted(len(base)) {
		o.startIncoming(generations)
	} else if o.drawChance(0.5) {
		o.hasForcedInstallation = true
		o.installEverywhere(generations, 0.9)
	}
}

// endorseSuccessor returns the file after the command.
func (o *operator) endorseSuccessor(c *collector, generations network.Generations) (network.Generations, error) {
	err := o.runCommand(c, "endorse", func(n *control.Node) error {
		o.endorsements[decisionKey{c, generations.GetLatest().ComputeDigest()}] = true
		return n.Endorse(generations, func(signed network.Generations) error {
			generations = signed
			o.checkCommit(signed)
			return nil
		})
	})
	return generations, err
}

func (o *operator) installGenerations(c *collector, generations network.Generations) error {
	return o.runCommand(c, "install", func(n *control.Node) error {
		o.recordInstallation(c, generations)
		files, _ := n.LoadNetwork() // hostFiles returns no error.
		err := n.Install(generations)
		if pending := files.Decision.FindPending(generations); pending != nil && err == nil {
			o.checkWithdrawal(c, pending, o.idHolders)
		}
		return err
	})
}

// installEverywhere has each collector of the latest generation, and each relay, install generations with the given probability.
func (o *operator) installEverywhere(generations network.Generations, probability float64) {
	o.startIncoming(generations)
	for _, c := range o.listCollectors(generations.GetLatest()) {
		if o.drawChance(probability) {
			err := o.installGenerations(c, generations)
			// The error asks for another node, and runCommand draws one. Rounds show the outcome.
			for attempt := 0; attempt < 8 && err != nil && strings.Contains(err.Error(), "repeat the command at one of those"); attempt++ {
				err = o.installGenerations(c, generations)
			}
		}
	}
	for _, r := range o.relays {
		if o.drawChance(probability) {
			r.host.install(func(settings *node.Settings) { settings.Generations = generations })
		}
	}
}

// startIncoming sets up the new collectors of generations with the files in use, and starts them.
func (o *operators) startIncoming(generations network.Generations) {
	for _, c := range o.listCollectors(generations.GetLatest()) {
		if c.nodes[0].files.network.Generations == nil {
			o.setUpCollector(c, generations, o.listFilesInUse())
			for _, h := range c.nodes {
				h.downUntil = o.now
				o.runAfter(o.drawDuration(0, time.Second), h.start)
			}
		}
	}
}

func TestCommandSchedules(t *testing.T) {
	for seed := range uint64(12) {
		if s := runSchedule(t, runOptions{seed: seed, profile: commandsProfile}); s.violation != "" {
			t.Errorf("seed %d: %s", seed, s.violation)
		}
	}
}

// Two proposals move different keepers, and so have one digest. The tally commits one, and keeper 0 installs the other.
func TestCommittedGenerationRunsWithTheAddressesOfAnotherProposal(t *testing.T) {
	changeCollectors := func(o *operator) {
		var chains []network.Generations
		for index := range 2 {
			chains = append(chains, o.proposeSuccessor(o.collectors[0], false, func(successor *network.Generation) {
				o.planMove(successor, &successor.Keepers[index])
			}))
		}
		committed := chains[1]
		for _, c := range slices.Backward(o.collectors) {
			committed, _ = o.endorseSuccessor(c, committed) // The file shows the outcome.
		}
		if !committed.IsCommitted(1) || chains[0][1].ComputeDigest() != committed[1].ComputeDigest() {
			t.Error("the second proposal is not committed, or has another digest than the first")
		}
		err := o.installGenerations(o.collectors[1], chains[0])
		// The node can fetch the committed successor during the command, but only once.
		if err != nil && strings.Contains(err.Error(), "has changed during the command: repeat it") {
			err = o.installGenerations(o.collectors[1], chains[0])
		}
		if err != nil {
			t.Error(err)
		}
		o.recoverNetwork()
	}
	for seed := range uint64(4) {
		runProcedure(t, seed, changeCollectors)
	}
}
