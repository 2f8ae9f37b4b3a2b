package simulation

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// planFault plans a fault of a collector that has been set up by then. Some return it to its files of an earlier time.
func (o *operators) planFault() {
	o.hasFaults = true
	dueAt := o.drawDuration(o.now+time.Second, o.faultHorizon)
	o.startProcedure(o.drawDuration(o.now, dueAt), func(o *operator) {
		c := drawElement(o.simulator, o.collectors)
		h := drawElement(o.simulator, c.nodes)
		if h.files.network.Generations == nil {
			return
		}
		files := h.files
		backup := h.takeBackup()
		images := o.takeImages(drawElement(o.simulator, [][]*host{{h}, {h}, c.nodes})...)
		o.Sleep(dueAt - o.now)
		downtime := o.drawDuration(0, drawElement(o.simulator, []time.Duration{time.Second, 2 * o.schedule.RoundDuration}))
		name := drawElement(o.simulator, []string{"crash", "isolation", "wipe", "old disk", "old disk", "restore", "restore", "replacement"})
		for name != "crash" && name != "isolation" && o.busy[c] {
			o.Sleep(time.Second / 4)
		}
		if c.nodes[h.slot] != h {
			return
		}
		o.writeLog(h.name, "fault: %s", name)
		o.statistics["faults"]++
		o.statistics["fault: "+name]++
		switch name {
		case "crash":
			h.stop(downtime, false)
		case "isolation":
			o.addPartition(downtime, func(caller, callee *host, _ bool) bool { return (caller.address == h.address) != (callee == h) })
			h.addInterval(unavailable, o.now, o.now+downtime)
		case "wipe":
			o.revertNodes(diskImage{}, h.files, downtime, h)
		case "old disk":
			o.revertToImages(images, downtime)
		case "restore":
			// node replace recreates the other nodes at their addresses.
			files.memberships = h.files.memberships.Merge(c.key.Public(), c.hosts[len(c.hosts)-1].files.memberships...)
			o.restoreNodes(backup, files, downtime, c.nodes...)
		case "replacement":
			o.replaceNode(h)
		}
	})
}

// crashAfterCommand stops the node that has just acknowledged a command, so that only its siblings' copies apply.
func (o *operators) crashAfterCommand(h *host) {
	o.writeLog(h.name, "fault: crash after a command")
	o.statistics["faults"]++
	o.statistics["fault: crash after a command"]++
	h.stop(o.drawDuration(o.schedule.RoundDuration, 2*o.schedule.RoundDuration), false)
}

func (o *operators) revertNodes(image diskImage, files installedFiles, downtime time.Duration, nodes ...*host) {
	for _, h := range nodes {
		h.stop(downtime, false)
		h.replaceDisk(maps.Clone(image), h.getWipeEffect())
		h.files = files
	}
	o.recordDiskLoss(nodes[0].collector)
}

// restoreNodes is revertNodes with the effect of kalcount restore, after which every withdrawal still holds.
func (o *operators) restoreNodes(backup diskImage, files installedFiles, downtime time.Duration, nodes ...*host) {
	o.revertNodes(backup, files, downtime, nodes...)
	runtime := offlineRuntime{control.NewOfflineRuntime(), nodes[0]}
	reset, err := nodes[0].openControlNode(runtime).ReadSiblingsForRestore()
	assert.RequireNoError(o.t, errors.Join(err, applyReset(reset)))
	for _, h := range nodes {
		h.files = nodes[0].files
	}
	o.excuseFirstFiles(nodes[0].collector, files)
}

// offlineRuntime has the clock of a host.
type offlineRuntime struct {
	control.SystemRuntime
	host *host
}

func (r offlineRuntime) Now() time.Time { return r.host.readClock() }

func applyReset(reset *control.Reset) (err error) {
	if reset != nil {
		_, err = reset.Apply()
	}
	return err
}

// replaceNode stops h, and runs node replace beside another node. If that fails, h starts again.
func (o *operator) replaceNode(h *host) {
	c := h.collector
	_ = o.runCommand(c, "node replace", func(n *control.Node) error {
		if c.nodes[h.slot] != h {
			return errors.New("the node is replaced already")
		}
		h.stop(o.schedule.RoundDuration, false)
		added := o.addNode(c, h.slot, new(node.Settings))
		var change control.NodeChange
		reset, err := n.ReadSiblingsForReplacement()
		if err == nil {
			err = n.WithLatestGenerations(func() (err error) {
				change, err = n.PlanReplacement(h.slot, added.address)
				return err
			})
		}
		if err != nil {
			c.hosts = c.hosts[:len(c.hosts)-1]
			return err
		}
		assert.RequireNoError(o.t, n.SaveMemberships(change.Memberships))
		h.stop(0, false)
		h.downUntil = never
		assert.RequireNoError(o.t, applyReset(reset))
		added.files = n.Files.(hostFiles).files
		c.nodes[h.slot] = added
		o.recordDiskLoss(c)
		o.runAfter(o.drawDuration(0, time.Second), added.start)
		return nil
	})
}

// recoverNetwork requires that rounds go on after the last command and fault. Operators act only where a runbook says so.
func (o *operator) recoverNetwork() {
	for o.procedureCount > 1 || o.now < o.intervals.findEnd(-never) {
		o.Sleep(time.Second)
	}
	isPublished := o.waitForPublication()
	// A lost disk can take the only copy of a commit with it.
	mayDiverge := o.hasForcedInstallation || len(o.committed) > 0 && len(o.hasLostDisk) > 0
	if !isPublished && mayDiverge {
		o.installNewGeneration()
		isPublished = o.waitForPublication()
	}
	if o.hasFork {
		o.statistics["forks after lost disks"]++
	} else if !isPublished {
		o.reportViolation("bounded wait", "no round is published after the last command and fault")
	}
	if !o.hasFaults && !o.hasForcedInstallation && len(o.committed) == 0 {
		o.checkSignedRosterIsUsed()
		for start := 2 * o.schedule.RoundDuration; start < convertTick(o.latestPublished); start += o.schedule.RoundDuration {
			if o.results[protocol.RoundID(firstStart.Add(start).Unix())] == nil {
				o.reportViolation("liveness", "approvals and pending endorsements alone have cost the round at %s", start)
			}
		}
	}
}

// waitForPublication reports whether a round is published that is described from now on, and after the start of every successor.
func (o *operator) waitForPublication() bool {
	earliest := o.now + o.schedule.RoundDuration + o.schedule.EnrollWindow/2
	for _, h := range o.hosts {
		if generations := h.files.network.Generations; h.process != nil && generations != nil {
			earliest = max(earliest, convertTick(generations.GetLatest().Start))
		}
	}
	for deadline := earliest + 4*o.schedule.RoundDuration + o.schedule.ReportGrace; o.now < deadline && !o.hasFork; o.Sleep(time.Second) {
		if convertTick(o.latestPublished) >= earliest {
			return true
		}
		for _, c := range o.collectors {
			o.followStatus(c)
		}
	}
	return false
}

// followStatus approves the files in use at an incoming collector, installs the unendorsed successor that a restore has lost, and ends
// an unfinished endorsement of a tally. Before the first descriptor no file is in use, so operators who have withdrawn their only common one approve it again.
func (o *operator) followStatus(c *collector) {
	p := c.nodes[0].process
	if p == nil {
		return
	}
	generations := p.ledger.GetGenerations()
	if c.role == tallyRole && p.settings.PendingSuccessor != nil {
		_ = o.installGenerations(c, generations) // The next call repeats it.
	}
	current := o.certifiedGenerations
	isBehind := len(generations) < len(current) && current.CountCommonGenerations(generations) == len(generations)
	if isBehind && o.hasLostDisk[c] && current.GetLatest().HasCollector(c.key.Public()) && !current.IsCommitted(len(generations)) {
		_ = o.installGenerations(c, current) // The next call repeats it.
	}
	status := p.ledger.BuildApprovalStatus()
	for index, kind := range approval.Kinds {
		if first := o.approvals[decisionKey{c, o.files[index].digest}]; len(o.versions[kind]) == 0 && first.withdrawnAt < never {
			_ = o.approveFile(c, o.files[index])
		}
		usage := p.ledger.GetUsage(kind)
		isIncoming := usage.Witness != nil && !usage.IsSigned && generations.GetLatest().HasCollector(c.key.Public())
		if isIncoming && !slices.Contains(slices.Concat(status.Measurements, status.Rosters), usage.Digest) {
			_ = o.approveFile(c, o.findFile(usage.Digest))
		}
		// No remaining generation has a descriptor from which a reset collector could take a file.
		isReported := func() bool {
			problems := p.ledger.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
			isMissing := func(problem node.Problem) bool {
				return problem.Kind == node.ApprovalMissing || strings.Contains(problem.Description, "the tally approves no ")
			}
			if c.role == tallyRole {
				problems = p.machine.(interface{ GetHealth() node.Health }).GetHealth().Problems
			}
			return slices.ContainsFunc(problems, isMissing)
		}
		if last := o.listFilesInUse()[index]; usage.Witness == nil && o.hasLostDisk[c] && isReported() &&
			!slices.Contains(slices.Concat(status.Measurements, status.Rosters), last.digest) {
			_ = o.approveFile(c, last)
		}
	}
}

// installNewGeneration follows the runbook for collectors with different network files.
func (o *operator) installNewGeneration() {
	o.statistics["recoveries by a forced successor"]++
	proposer := o.findCollector(o.certifiedGenerations.GetLatest().Tally.PublicKey)
	generations := o.proposeSuccessor(proposer, true, func(successor *network.Generation) {
		successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
	})
	if generations != nil {
		o.installEverywhere(generations, 1)
	}
}
