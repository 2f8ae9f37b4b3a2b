package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// nodeImage is a copy of a node's disk without its round keys.
type nodeImage struct {
	host     *host
	files    installedFiles
	state    diskImage
	copiedAt time.Duration
}

func (o *operators) takeImages(nodes ...*host) (images []nodeImage) {
	for _, h := range nodes {
		state := maps.Clone(h.disk.image)
		maps.DeleteFunc(state, func(name string, _ file) bool { return isInKeyDirectory(name) })
		images = append(images, nodeImage{h, h.files, state, o.now})
	}
	return images
}

// revertToImages omits the nodes that have been replaced since. No command runs.
func (o *operators) revertToImages(images []nodeImage, downtime time.Duration) {
	for _, image := range images {
		if h := image.host; h.collector.nodes[h.slot] == h {
			o.writeLog(h.name, "returns to its disk of %s", image.copiedAt)
			o.oldDisks = append(o.oldDisks, &faultInterval{effect: stateReverted, from: image.copiedAt, to: o.now})
			o.revertNodes(image.state, image.files, downtime, h)
			o.recordOldDisk(h.collector)
			o.excuseFirstFiles(h.collector, image.files)
		}
	}
}

// excuseFirstFiles forgets the withdrawals of the files that a reset keeps, if files precedes the collector's first descriptor.
func (o *operators) excuseFirstFiles(c *collector, files installedFiles) {
	for _, approvals := range files.approvals {
		for index, entry := range approvals.Log.ListPending(approvals.InUse) {
			record := o.approvals[decisionKey{c, entry.Digest}]
			if record != nil && approvals.InUse == (approval.Version{}) && (index == 0 || entry.KnownDigest == entry.Digest) {
				record.withdrawnAt = never
			}
		}
	}
}

// idRecorder notes the addresses of the other collectors' nodes that have confirmed the ID of a command.
type idRecorder struct {
	control.Runtime
	operator *operator
}

func (r idRecorder) CallAll(endpoints []network.Collector, request protocol.Message, timeout time.Duration) []control.Reply {
	replies := r.Runtime.CallAll(endpoints, request, timeout)
	idRequest, isIDRequest := request.(*protocol.CommandIDRequest)
	for index, reply := range replies {
		if _, isStored := reply.Message.(*protocol.CommandIDResponse); isIDRequest && isStored && len(idRequest.IDs) > 0 {
			r.operator.idHolders = append(r.operator.idHolders, endpoints[index].Address)
		}
	}
	return replies
}

// isKnownAt reports whether a majority of the nodes of other is among the addresses idHolders, and other has lost no disk.
func (o *operators) isKnownAt(other *collector, idHolders []string) bool {
	holders := slices.DeleteFunc(slices.Clone(other.nodes), func(h *host) bool { return !slices.Contains(idHolders, h.address) })
	return !o.hasLostDisk[other] && len(holders) >= node.ComputeMajority(len(other.nodes))
}

// isKnownElsewhere reports whether isKnownAt holds for another collector of each generation. Only then must a command of c outlive an image.
func (o *operators) isKnownElsewhere(c *collector, idHolders []string) bool {
	isHolder := func(other *collector) bool { return other != c && o.isKnownAt(other, idHolders) }
	return !slices.ContainsFunc(o.proposed, func(generation *network.Generation) bool {
		return generation.HasCollector(c.key.Public()) && !slices.ContainsFunc(o.listCollectors(generation), isHolder)
	})
}

// imageScenario is a withdrawal between an image of every node of a collector and their return to it. The others then go on with what
// it has withdrawn. run returns whether that has taken effect.
type imageScenario struct {
	name string
	run  func(o *operator, c *collector, takeImages, revert func()) (hasEffect bool)
}

// withdrawFileBetween has the others approve the file while c is stopped, so that its first draft has the file.
func withdrawFileBetween(o *operator, c *collector, takeImages, revert func()) bool {
	o.requireSuccess(o.approveFile(c, o.files[2]))
	takeImages()
	o.requireSuccess(o.approveFile(c, o.files[0]))
	for _, other := range o.collectors {
		if other != c {
			o.requireSuccess(o.approveFile(other, o.files[2]))
		}
	}
	revert()
	o.waitForPublication()
	return o.listFilesInUse()[0] != o.files[0]
}

var imageScenarios = []imageScenario{
	{"approval", withdrawFileBetween},
	// The command reaches nobody, so the running node must publish its ID.
	{"approval during a partition", func(o *operator, c *collector, takeImages, revert func()) bool {
		const duration = 12 * time.Second
		return withdrawFileBetween(o, c, func() {
			takeImages()
			o.addPartition(duration, func(caller, callee *host, _ bool) bool {
				return caller.key.Public() == c.key.Public() && callee.collector != c
			})
		}, func() {
			o.Sleep(duration + o.schedule.RoundDuration)
			revert()
		})
	}},
	{"approval, and then the others' state is lost", func(o *operator, c *collector, takeImages, revert func()) bool {
		return withdrawFileBetween(o, c, takeImages, func() {
			for _, other := range o.collectors {
				for _, h := range other.nodes {
					if other != c {
						o.revertNodes(diskImage{}, h.files, time.Second, h)
						o.Sleep(o.schedule.RoundDuration / 2)
					}
				}
			}
			revert()
		})
	}},
	{"installation", func(o *operator, c *collector, takeImages, revert func()) bool {
		generations := o.proposeSuccessor(c, false, func(successor *network.Generation) {
			successor.Keepers = append(successor.Keepers, o.createEntry(keeperRole))
		})
		o.requireSuccess(o.installGenerations(c, generations))
		takeImages()
		o.requireSuccess(o.installGenerations(c, generations[:1]))
		o.startIncoming(generations)
		for _, other := range o.collectors {
			if other != c {
				o.requireSuccess(o.installGenerations(other, generations))
			}
		}
		o.Sleep(2 * o.schedule.RoundDuration)
		revert()
		o.Sleep(4 * o.schedule.RoundDuration)
		return c.nodes[0].process.ledger.GetProgress().Descriptor >= generations[1].Start
	}},
}

// runImageScenario returns the schedule's violation.
func runImageScenario(t *testing.T, scenario imageScenario, seed uint64, nodeCount int) error {
	procedure := func(o *operator) {
		c := o.collectors[seed%2]
		o.waitForPublication()
		var images []nodeImage
		revert := func() { o.revertToImages(images, o.schedule.RoundDuration) }
		if scenario.run(o, c, func() { images = o.takeImages(c.nodes...) }, revert) {
			o.reportViolation("approval", "the image of %s has undone the withdrawal", c.name)
		}
	}
	s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: &profile{
		name: "image", layout: newSmallLayout(nodeCount, nodeCount, 1), plan: func(s *simulator) { s.createOperators().startProcedure(time.Second, procedure) },
	}})
	if s.violation != "" {
		return fmt.Errorf("%s, %d nodes, seed %d: %s", scenario.name, nodeCount, seed, s.violation)
	}
	return nil
}

func TestDiskImageUndoesNoWithdrawal(t *testing.T) {
	for _, scenario := range imageScenarios {
		for seed := range uint64(4) {
			if err := runImageScenario(t, scenario, seed, []int{1, network.ReplicaCount}[seed/2]); err != nil {
				t.Error(err)
			}
		}
	}
}

// The tally's command runs before the reverted keeper has reached any other collector.
func TestDiskImageUndoesNoWithdrawalOfAnEndorsement(t *testing.T) {
	err := runImageScenario(t, imageScenario{"endorsement", func(o *operator, c *collector, _, _ func()) bool {
		generations := o.proposeMove(o.collectors[2])
		for _, keeper := range o.collectors[1:] {
			generations, _ = o.endorseSuccessor(keeper, generations) // The tally's error shows the outcome.
		}
		images := o.takeImages(c.nodes...)
		o.requireSuccess(o.installGenerations(c, generations[:1]))
		o.addPartition(o.schedule.RoundDuration, func(caller, _ *host, _ bool) bool { return caller.key.Public() == c.key.Public() })
		o.revertToImages(images, 0)
		o.Sleep(time.Second)
		_, err := o.endorseSuccessor(o.collectors[0], generations)
		assert.ExpectError(t, err, "has lost a network command")
		return err == nil
	}}, 1, 1)
	assert.RequireNoError(t, err)
}

// Of four keepers only the last gets the ID, and the reverted one cannot reach that for two rounds.
func TestRevertedKeeperWaitsForEveryCollector(t *testing.T) {
	procedure := func(o *operator) {
		c, holder := o.collectors[1], o.collectors[4]
		o.waitForPublication()
		var images []nodeImage
		isCut := func(caller, callee *host, _ bool) bool {
			return caller.key.Public() == c.key.Public() && callee.collector != holder
		}
		hasEffect := withdrawFileBetween(o, c, func() {
			images = o.takeImages(c.nodes...)
			o.addPartition(o.schedule.RoundDuration, isCut)
		}, func() {
			o.revertToImages(images, o.schedule.RoundDuration)
			o.addPartition(3*o.schedule.RoundDuration, func(caller, callee *host, _ bool) bool {
				return caller.key.Public() == c.key.Public() && callee.collector == holder
			})
		})
		if hasEffect {
			t.Error("the image has undone the withdrawal")
		}
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{
		name: "image", layout: newSmallLayout(1, 1, 1, 1, 1), plan: func(s *simulator) { s.createOperators().startProcedure(time.Second, procedure) },
	}})
	if s.violation != "" {
		t.Error(s.violation)
	}
}

// The keeper restarts, and cannot dial the tally from then on. All approve a file, and it has a distant successor.
func TestRoundsGoOnWhileAKeeperCannotAskForItsCommands(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		c := o.collectors[1]
		o.waitForPublication()
		o.hasFaults = true
		o.requireSuccess(o.approveFile(c, o.files[2]))
		distant := c.nodes[0].files.network.Generations
		distant = append(slices.Clone(distant), &network.Generation{
			Name: distant[0].Name, Start: firstStart.Add(1000 * o.schedule.RoundDuration).Unix(), Previous: distant[0].ComputeDigest(),
			Tally: distant[0].Tally, Keepers: distant[0].Keepers,
		})
		c.nodes[0].files.network.Generations = distant
		c.nodes[0].stop(time.Second, false)
		o.addPartition(7*o.schedule.RoundDuration, func(caller, callee *host, _ bool) bool { return caller == c.nodes[0] && callee.role == tallyRole })
		for _, other := range []*collector{o.collectors[0], o.collectors[2]} {
			o.requireSuccess(o.approveFile(other, o.files[2]))
		}
		approvedAt := o.now
		o.Sleep(5 * o.schedule.RoundDuration)
		if convertTick(o.latestPublished) < approvedAt+3*o.schedule.RoundDuration || o.listFilesInUse()[0] != o.files[0] {
			t.Errorf("the latest result is of %s, expected rounds with the earlier measurement after %s", convertTick(o.latestPublished), approvedAt)
		}
		assert.ExpectText(t, fmt.Sprint(o.idPollers[c.nodes[0].process].ListProblems()), "until it has asked every other collector")
		if o.Sleep(4 * o.schedule.RoundDuration); o.listFilesInUse()[0] != o.files[2] {
			t.Error("no round uses the approved measurement after the partition")
		}
	})
}

func TestCommittedSuccessorRunsWhileAKeeperCannotAskForItsCommands(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		o.waitForPublication()
		o.hasFaults = true
		o.moveBySuccessor(o.collectors[2])
		o.Sleep(3 * control.PollInterval)
		h := o.collectors[1].nodes[0]
		h.stop(time.Second, false)
		o.addPartition(10*o.schedule.RoundDuration, func(caller, callee *host, _ bool) bool { return caller == h && callee.role == tallyRole })
		if !o.waitForPublication() {
			t.Error("the successor has no result")
		}
	})
}

// A copy of the keeper that has never started installs the unchanged network file.
func TestCommandAtATrialRestoreDropsNoApprovalOfTheRealNode(t *testing.T) {
	runProcedure(t, 0, func(o *operator) {
		c := o.collectors[1]
		o.waitForPublication()
		trial := o.addNode(c, 0, new(node.Settings))
		trial.files, trial.downUntil, c.hosts = c.nodes[0].files, never, c.hosts[:len(c.hosts)-1]
		o.machine.key = c.key
		o.requireSuccess(trial.openControlNode(o.Runtime).Install(o.certifiedGenerations))
		o.approveEverywhere(o.files[2])
		if o.waitForPublication(); o.listFilesInUse()[0] != o.files[2] {
			t.Error("no round uses the approved measurement")
		}
	})
}

// A restart, and the loss of any one node, look like no image.
func TestPendingApprovalOutlivesARestartAndAStaleNode(t *testing.T) {
	for seed := range uint64(4) {
		err := runImageScenario(t, imageScenario{"restart", func(o *operator, c *collector, _, _ func()) bool {
			stale := o.takeImages(c.nodes[1:min(2, len(c.nodes))]...)
			o.requireSuccess(o.approveFile(c, o.files[2]))
			c.nodes[0].stop(time.Second, false)
			o.Sleep(o.schedule.RoundDuration)
			o.revertToImages(stale, time.Second)
			o.Sleep(o.schedule.RoundDuration)
			for _, other := range o.collectors {
				if other != c {
					o.requireSuccess(o.approveFile(other, o.files[2]))
				}
			}
			if o.waitForPublication(); o.listFilesInUse()[0] != o.files[2] {
				t.Errorf("with seed %d, no round uses the approved measurement", seed)
			}
			return false
		}}, seed, []int{1, network.ReplicaCount}[seed/2])
		assert.RequireNoError(t, err)
	}
}

// Node 0 has missed a command, and starts while its siblings are down.
func TestNodeWithoutAMajorityReportsAMissingCommandAndDropsNothing(t *testing.T) {
	err := runImageScenario(t, imageScenario{"minority", func(o *operator, c *collector, _, _ func()) bool {
		stale := o.takeImages(c.nodes[0])
		o.requireSuccess(o.approveFile(c, o.files[2]))
		for _, h := range c.nodes[1:] {
			h.stop(2*o.schedule.RoundDuration, false)
		}
		o.revertToImages(stale, time.Second)
		for _, isExpected := range []bool{true, false} {
			o.Sleep(3 * o.schedule.RoundDuration / 2)
			if problems := fmt.Sprint(o.idPollers[c.nodes[0].process].ListProblems()); strings.Contains(problems, "lacks a command") != isExpected {
				t.Errorf("the problems are %s, expected a missing command: %t", problems, isExpected)
			}
		}
		if !slices.Contains(c.nodes[0].files.approvals[approval.Measurement].ListSignable(), o.files[2].digest) {
			t.Error("the approval is no longer pending")
		}
		return false
	}}, 1, network.ReplicaCount)
	assert.RequireNoError(t, err)
}

func TestDiskImageUndoesNoWithdrawalOfWhichNobodyHasHeard(t *testing.T) {
	violation := runImageScenario(t, imageScenario{"partition", func(o *operator, c *collector, takeImages, revert func()) bool {
		return withdrawFileBetween(o, c, func() {
			takeImages()
			c.nodes[0].stop(2*o.schedule.RoundDuration, false)
			o.addPartition(o.schedule.RoundDuration, func(caller, _ *host, _ bool) bool { return caller.key.Public() == c.key.Public() })
		}, revert)
	}}, 1, 1)
	knownissue.ExpectFailure(t, "disk-image-undoes-withdrawal", violation, "has undone the withdrawal")
}
