package simulation

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// oldBackupScenario is a change that follows a collector's last backup, before that collector loses every node.
type oldBackupScenario struct {
	name   string
	change func(o *operator, lost *collector)
}

var oldBackupScenarios = []oldBackupScenario{
	{"measurement", func(o *operator, _ *collector) { o.approveEverywhere(o.files[2]) }},
	{"roster", func(o *operator, _ *collector) { o.approveEverywhere(o.files[3]) }},
	{"table", func(o *operator, _ *collector) { o.approveEverywhere(o.addMeasurementWithTable()) }},
	{"withdrawal", (*operator).withdrawAlone},
	{"second node", func(o *operator, lost *collector) { o.growByCommands(lost, 2) }},
	{"third node", func(o *operator, lost *collector) { o.growByCommands(lost, network.ReplicaCount) }},
	{"endorsed move", (*operator).moveBySuccessor},
	{"installed move", func(o *operator, lost *collector) { o.installEverywhere(o.proposeMove(lost), 1) }},
}

func (o *operator) requireSuccess(err error) {
	if err != nil {
		o.reportViolation("runbook", "%v", err)
	}
}

func (o *operator) approveEverywhere(file *approvedFile) {
	for _, c := range o.collectors {
		o.requireSuccess(o.approveFile(c, file))
	}
}

// addMeasurementWithTable adds a measurement without whose detached table no relay counts.
func (o *operators) addMeasurementWithTable() *approvedFile {
	text := bytes.NewBuffer(o.formatMeasurement(o.schedule, 1))
	text.WriteString("[[statistic]]\nname = 'lookups'\nevent = 'lookup'\nuser_bound = 1\ngroup_by = 'address'\nmatch = 'cidr'\nclasses.listed = [")
	for index := range 4000 {
		fmt.Fprintf(text, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	o.addFile(approval.Measurement, append(text.Bytes(), "]\n"...))
	file := o.files[len(o.files)-1]
	if len(file.content.(*measurement.Measurement).ListDetachedTables(measurement.AllRoles)) == 0 {
		o.t.Fatal("the measurement has no detached table")
	}
	return file
}

// withdrawAlone withdraws the measurement that the backup approves, which the other collectors then approve.
func (o *operator) withdrawAlone(lost *collector) {
	o.requireSuccess(o.approveFile(lost, o.files[0]))
	for _, c := range o.collectors {
		if c != lost {
			o.requireSuccess(o.approveFile(c, o.files[4]))
		}
	}
}

// createNode runs node add or node replace beside node 0, and starts the new node of slot.
func (o *operator) createNode(c *collector, slot int, plan func(n *control.Node, address string) (control.NodeChange, error)) {
	o.machine.key = c.key
	n := c.nodes[0].openControlNode(o.Runtime)
	added := o.addNode(c, slot, new(node.Settings))
	change, err := plan(n, added.address)
	if err == nil {
		err = errors.Join(n.SaveMemberships(change.Memberships), n.ConfirmNodeChange(change))
	}
	o.requireSuccess(err)
	added.files = c.nodes[0].files
	c.nodes = slices.Replace(c.nodes, slot, min(slot+1, len(c.nodes)), added)
	added.start()
	o.Sleep(3 * control.PollInterval)
}

// growByCommands gives a collector of one node further ones.
func (o *operator) growByCommands(c *collector, nodeCount int) {
	for slot := 1; slot < nodeCount; slot++ {
		o.createNode(c, slot, func(n *control.Node, address string) (control.NodeChange, error) {
			return n.PlanAddition(address, "collector", network.ReplicaCount)
		})
	}
	c.replicatedAt = o.now
}

func (o *operator) proposeMove(c *collector) network.Generations {
	return o.proposeSuccessor(c, false, func(successor *network.Generation) {
		entry := &successor.Tally
		if index := successor.FindKeeper(c.key.Public()); index >= 0 {
			entry = &successor.Keepers[index]
		}
		o.planMove(successor, entry)
	})
}

func (o *operator) moveBySuccessor(c *collector) {
	generations := o.proposeMove(c)
	for _, endorser := range slices.Backward(o.collectors) {
		var err error
		generations, err = o.endorseSuccessor(endorser, generations)
		o.requireSuccess(err)
	}
}

// restoreByRunbook destroys the nodes of c, and follows the runbook for a dead disk with a backup of node 0.
func (o *operator) restoreByRunbook(c *collector, backup diskImage, files installedFiles) {
	var siblings control.Siblings
	for _, h := range c.nodes[1:] {
		h.stop(0, false)
		h.replaceDisk(diskImage{}, h.getWipeEffect())
		h.downUntil = never
		if c.role == keeperRole {
			siblings.Addresses = append(siblings.Addresses, h.address)
		}
	}
	const downtime = 10 * time.Second
	restartAt := o.now + downtime
	o.restoreNodes(backup, files, downtime, c.nodes[0])
	o.machine.key = c.key
	n := c.nodes[0].openControlNode(o.Runtime)
	if len(siblings.Addresses) > 0 {
		change, err := n.PlanMove("", siblings)
		o.requireSuccess(errors.Join(err, n.SaveMemberships(change.Memberships)))
	}
	if len(o.certifiedGenerations) > len(files.network.Generations) {
		o.requireSuccess(n.Install(o.certifiedGenerations))
	}
	o.Sleep(restartAt + control.PollInterval - o.now)
	for slot := 1; slot < len(c.nodes); slot++ {
		o.createNode(c, slot, func(n *control.Node, address string) (control.NodeChange, error) {
			return n.PlanReplacement(slot, address)
		})
	}
}

// run requires a result with every relay after the restore.
func (scenario oldBackupScenario) run(o *operator, lost *collector) {
	o.Sleep(o.drawDuration(0, 2*o.schedule.RoundDuration))
	if scenario.name == "withdrawal" {
		o.requireSuccess(o.approveFile(lost, o.files[4]))
	}
	backup, files := lost.nodes[0].takeBackup(), lost.nodes[0].files
	scenario.change(o, lost)
	if !o.waitForPublication() {
		o.reportViolation("bounded wait", "no round is published after the change")
	}
	o.hasFaults = true
	o.restoreByRunbook(lost, backup, files)
	// A relay without its state must fetch the table again. The simulation's relays would lose a moved tally's address too.
	if relay := o.relays[0].host; len(o.moves) == 0 {
		relay.stop(time.Second, false)
		relay.replaceDisk(diskImage{}, relay.getWipeEffect())
	}
	o.Sleep(2 * o.schedule.RoundDuration)
	if !o.waitForPublication() {
		o.reportViolation("bounded wait", "no round is published after the restore")
		return
	}
	// The oracle reads a result once a node serves it.
	latest := o.results[o.latestPublished]
	o.Sleep(o.schedule.ReportGrace)
	inclusions := o.published[latest.Summary].result.Proposal.Inclusions
	if slices.ContainsFunc(inclusions, func(inclusion protocol.Inclusion) bool { return inclusion != protocol.Included }) {
		o.reportViolation("liveness", "the round of %s has the inclusions %v, expected every relay", latest.ID, inclusions)
	}
	if len(lost.nodes[0].settings.Measurements) == 0 {
		o.reportViolation("runbook", "the restored node has no measurement for its commands")
	}
}

func TestRunbooksWorkWithABackupThatPrecedesAChange(t *testing.T) {
	for _, scenario := range oldBackupScenarios {
		for seed := range uint64(*oldBackupSeedCount) {
			plan := func(s *simulator) {
				s.createOperators().startProcedure(time.Second, func(o *operator) { scenario.run(o, o.collectors[seed%2]) })
			}
			options := runOptions{seed: seed, isLogged: *isLogged, profile: &profile{name: "old backup", layout: newSmallLayout(1, 1, 1), plan: plan}}
			if s := runSchedule(t, options); s.violation != "" {
				t.Errorf("%s, seed %d: %s", scenario.name, seed, s.violation)
			}
		}
	}
}

var oldBackupSeedCount = flag.Int("old-backup-seeds", 2, "`number` of seeds of each scenario of TestRunbooksWorkWithABackupThatPrecedesAChange")

// Two proposals move different keepers, and so have one digest. The tally installs another than the keepers.
func TestCollectorsNameAFileWithOtherMoves(t *testing.T) {
	installFiles := func(o *operator) {
		var proposals []network.Generations
		for index := range 2 {
			proposals = append(proposals, o.proposeSuccessor(o.collectors[0], false, func(successor *network.Generation) {
				o.planMove(successor, &successor.Keepers[index])
			}))
		}
		p := o.collectors[1].nodes[0].process
		replicator := &control.Replicator{Node: p.openControlNode(o.Runtime), Ledger: p.ledger}
		for _, expectedCount := range []int{1, 0} {
			for index, c := range o.collectors {
				o.requireSuccess(o.installGenerations(c, proposals[expectedCount*(1-min(index, 1))]))
			}
			o.Sleep(3 * time.Second)
			o.machine.key = p.key
			o.requireSuccess(replicator.PollSuccessors())
			if problems := replicator.ListProblems(); len(problems) != expectedCount {
				t.Errorf("the keeper has the problems %v, expected %d", problems, expectedCount)
			}
		}
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "two moves", layout: newSmallLayout(1, 1, 1), plan: func(s *simulator) {
		s.createOperators().startProcedure(time.Second, installFiles)
	}}})
	if s.violation != "" {
		t.Error(s.violation)
	}
}

// A withdrawal that a node copies can precede a certificate which its ledger receives before the reload.
func TestNodeRestoresACertifiedGenerationToItsNetworkFile(t *testing.T) {
	truncateFile := func(o *operator) {
		generations := o.proposeSuccessor(o.collectors[0], false, func(successor *network.Generation) {
			successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
		})
		o.installEverywhere(generations, 1)
		if !o.waitForPublication() {
			t.Error("the successor has no result")
		}
		files := hostFiles{o.collectors[1].nodes[0]}
		o.requireSuccess(files.SaveGenerations(generations[:1]))
		o.Sleep(3 * control.PollInterval)
		if count := len(files.files.network.Generations); count != len(generations) {
			t.Errorf("the network file has %d generations, expected %d", count, len(generations))
		}
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "truncated file", layout: newSmallLayout(1, 1, 1), plan: func(s *simulator) {
		s.createOperators().startProcedure(time.Second, truncateFile)
	}}})
	if s.violation != "" {
		t.Error(s.violation)
	}
}

func TestRestoreOfEveryCollectorRevivesNoRetiredFile(t *testing.T) {
	var violation error
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		var restores []func()
		for _, c := range o.collectors {
			backup, files := c.nodes[0].takeBackup(), c.nodes[0].files
			restores = append(restores, func() { o.restoreNodes(backup, files, 3*o.schedule.RoundDuration, c.nodes...) })
		}
		o.approveEverywhere(o.files[2])
		o.waitForPublication()
		o.hasFaults = true
		for _, restore := range restores {
			restore()
		}
		o.Sleep(4 * o.schedule.RoundDuration)
		restoredAt := o.now
		if o.waitForPublication() && convertTick(o.latestPublished) > restoredAt {
			if usage := o.collectors[0].nodes[0].process.ledger.GetUsage(approval.Measurement); usage.Digest == o.files[0].digest {
				violation = errors.New("a round is published with the retired measurement")
			}
		}
	})
	knownissue.ExpectFailure(t, "restore-of-all-revives-retired-file", violation, "with the retired measurement")
}
