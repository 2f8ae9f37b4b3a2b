package keeper_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	nodeCount = 3
	// clockTick is the step by which a cluster's time advances. It is the interval of its polls.
	clockTick = time.Second
)

// cluster is keeper 0 on three nodes. The test plays the tally, and the other collectors deny all knowledge of any round.
type cluster struct {
	*nodetest.Peers
	t        testing.TB
	random   *rand.Rand
	now      time.Time
	settings *node.Settings

	// nodes holds the process at each slot's address. processes also holds those that have been replaced.
	nodes     [nodeCount]*process
	processes []*process
	// isCut[from][to] loses the messages in one direction.
	isCut [nodeCount][nodeCount]bool
	// cannotDial[from][to] fails the calls in one direction, and none in the other.
	cannotDial [nodeCount][nodeCount]bool
	// isCutFromCollectors fails a slot's calls to the other collectors.
	isCutFromCollectors [nodeCount]bool
	// clockOffsets holds how far each slot's wall clock is ahead of now.
	clockOffsets [nodeCount]time.Duration
	tasks        []task
	calls        []*call
	// escrows holds every share that a node has sealed to an escrow key.
	escrows []nodetest.SealedEscrow
	// wrapState and wrapKeys, if set, wrap the two directories of the nodes that start.
	wrapState, wrapKeys func(node.Store) node.Store

	round         *protocol.Round
	contributions []*nodetest.Contribution
}

// disk holds a node's state directory and round key directory.
type disk struct{ state, keys *nodetest.Store }

func newDisk() disk { return disk{nodetest.NewStore(), nodetest.NewStore()} }

// process is one run of a node, and its node.Runtime.
type process struct {
	*keeper.Keeper
	disk
	cluster             *cluster
	slot                int
	roundKeys           *nodetest.RoundKeys
	startTime           time.Time
	isStopped, isPaused bool
	isStepRequested     bool
}

// task runs once its owner is not paused, and never if that is stopped.
type task struct {
	owner *process
	run   func()
}

type call struct {
	deadline time.Time
	finish   func(protocol.Message, error)
}

func formatAddress(slot int) string { return fmt.Sprintf("node-%d:1", slot) }

func newCluster(t testing.TB, seed uint64, addressCount int) *cluster {
	nodetest.SeedRandom(t)
	c := &cluster{Peers: nodetest.NewPeersWithKeepers(t, keeperCount), t: t, random: rand.New(rand.NewPCG(seed, 0)), now: roundID.Time().Add(-2 * time.Minute)}
	c.setAddressCount(addressCount)
	for slot := range addressCount {
		c.startNode(slot, newDisk())
	}
	c.runFor(2 * clockTick)
	return c
}

// newEnrolledCluster returns a cluster whose nodes hold the part of every relay, at the round's start.
func newEnrolledCluster(t testing.TB, seed uint64) *cluster {
	c := newCluster(t, seed, nodeCount)
	c.describeRound(0)
	c.enrollRelays(0)
	c.runFor(roundID.Time().Sub(c.now))
	return c
}

func (c *cluster) setAddressCount(count int) {
	var addresses []string
	for slot := range count {
		addresses = append(addresses, formatAddress(slot))
	}
	c.settings = c.BuildSettings()
	c.settings.Memberships = network.Memberships{network.SignMembership(c.GetKeeperKey(0), uint64(count), addresses)}
}

// startNode gives a slot's address to a new process. The previous one keeps running unless it was stopped.
func (c *cluster) startNode(slot int, d disk) {
	p := &process{disk: d, cluster: c, slot: slot, roundKeys: nodetest.NewRoundKeys(d.keys), startTime: c.now, isStepRequested: true}
	env, _ := nodetest.NewEnvironment(c.GetKeeperKey(0), d.state, nil, c.now)
	env.Runtime = p
	env.NodeIndex = slot
	env.GetSettings = func() *node.Settings { return c.settings }
	if c.wrapState != nil {
		env.Store = c.wrapState(env.Store)
	}
	if c.wrapKeys != nil {
		p.roundKeys = nodetest.NewRoundKeys(c.wrapKeys(d.keys))
	}
	p.roundKeys.OnEscrow = func(escrow nodetest.SealedEscrow) { c.escrows = append(c.escrows, escrow) }
	p.Keeper = keeper.New(env, p.roundKeys)
	c.nodes[slot] = p
	c.processes = append(c.processes, p)
}

func (c *cluster) restartNode(slot int, d disk) {
	c.nodes[slot].isStopped = true
	c.startNode(slot, d)
}

func (c *cluster) setIsolated(slot int, isIsolated bool) {
	for other := range nodeCount {
		c.isCut[slot][other], c.isCut[other][slot] = isIsolated, isIsolated
	}
}

func (p *process) Now() time.Time           { return p.cluster.now.Add(p.cluster.clockOffsets[p.slot]) }
func (p *process) GetUptime() time.Duration { return p.cluster.now.Sub(p.startTime) }
func (p *process) DrawRandom() uint64       { return p.cluster.random.Uint64() }
func (p *process) Wake()                    { p.isStepRequested = true }
func (p *process) Exit(err error)           { p.cluster.t.Fatalf("node %d fails: %v", p.slot, err) }
func (p *process) Go(run func())            { p.cluster.tasks = append(p.cluster.tasks, task{p, run}) }

func (p *process) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	c := p.cluster
	if peer.PublicKey != c.GetKeeperKey(0).Public() {
		if c.isCutFromCollectors[p.slot] {
			p.Go(func() { done(nil, nodetest.ErrUnreachable) })
			return
		}
		response := &protocol.SyncResponse{Time: c.now.UnixMilli()}
		p.Go(func() { done(response, nil) })
		return
	}
	pending := &call{deadline: c.now.Add(timeout)}
	pending.finish = func(response protocol.Message, err error) {
		if slices.Contains(c.calls, pending) {
			c.calls = slices.DeleteFunc(c.calls, func(other *call) bool { return other == pending })
			p.Go(func() { done(response, err) })
		}
	}
	c.calls = append(c.calls, pending)
	target := c.nodes[slices.IndexFunc([]int{0, 1, 2}, func(slot int) bool { return formatAddress(slot) == peer.Address })]
	if target == nil || target.isStopped || c.cannotDial[p.slot][target.slot] {
		pending.finish(nil, nodetest.ErrUnreachable)
	} else if request := nodetest.CopyMessage(request); !c.isCut[p.slot][target.slot] {
		target.Go(func() {
			target.Handle(peer.PublicKey, request, func(response protocol.Message) {
				if !c.isCut[target.slot][p.slot] {
					pending.finish(nodetest.CopyMessage(response), nil)
				}
			})
		})
	}
}

// runTasks runs up to maxCount steps and tasks in random order, and reports whether none is left.
func (c *cluster) runTasks(maxCount int) (isIdle bool) {
	for range maxCount {
		c.processes = slices.DeleteFunc(c.processes, func(p *process) bool { return p.isStopped })
		c.tasks = slices.DeleteFunc(c.tasks, func(t task) bool { return t.owner.isStopped })
		var choices []func()
		for _, p := range c.processes {
			if p.isStepRequested && !p.isPaused {
				choices = append(choices, func() { p.isStepRequested = false; p.Step() })
			}
		}
		for index, t := range c.tasks {
			if !t.owner.isPaused {
				choices = append(choices, func() { c.tasks = slices.Delete(c.tasks, index, index+1); t.run() })
			}
		}
		if len(choices) == 0 {
			return true
		}
		choices[c.random.IntN(len(choices))]()
	}
	return false
}

func (c *cluster) runUntilIdle() {
	if !c.runTasks(10_000) {
		c.t.Fatal("the nodes are still busy after 10,000 tasks")
	}
}

func (c *cluster) advanceClock() {
	c.now = c.now.Add(clockTick)
	for _, pending := range slices.Clone(c.calls) {
		if !c.now.Before(pending.deadline) {
			pending.finish(nil, errors.New("timeout"))
		}
	}
	for _, p := range c.processes {
		p.Wake()
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for range duration / clockTick {
		c.runUntilIdle()
		c.advanceClock()
	}
	c.runUntilIdle()
}

// startRequest sends the tally's request to a process, and passes on the answer if one comes.
func (c *cluster) startRequest(p *process, request protocol.Message, done func(protocol.Message)) {
	p.Go(func() {
		p.Handle(c.Generations[0].Tally.PublicKey, nodetest.CopyMessage(request), func(answer protocol.Message) { done(nodetest.CopyMessage(answer)) })
	})
}

// sendRequest returns the answer of a slot, or nil if it gives none before the clock advances.
func (c *cluster) sendRequest(slot int, request protocol.Message) (answer protocol.Message) {
	c.startRequest(c.nodes[slot], request, func(message protocol.Message) { answer = message })
	c.runUntilIdle()
	return answer
}

func (c *cluster) buildKeyRequest() *protocol.RoundKeyRequest {
	return &protocol.RoundKeyRequest{Round: roundID, Measurement: c.Measurement.ComputeDigest()}
}

// draftRound has a slot supply the key and sign the next revision of the descriptor.
func (c *cluster) draftRound(slot int) *protocol.Round {
	c.t.Helper()
	descriptor := c.DraftDescriptor(c.t, roundID)
	if c.round != nil {
		descriptor.Revision = c.round.Revision + 1
	}
	descriptor.RoundKeys[0] = c.requireKey(slot)
	round := c.SignRound(c.t, descriptor)
	draft := protocol.SignedDescriptor{Body: round.Signed.Body, Signatures: round.Signed.Signatures[:1]}
	signature := nodetest.RequireAnswer[protocol.DescribeResponse](c.t, c.sendRequest(slot, &protocol.DescribeRequest{Draft: draft})).Signature
	assert.RequireNoError(c.t, round.VerifyDescriptorSignature(c.Generations[0].Keepers[0], signature))
	return round
}

// adoptRound makes round the cluster's round, and sends its descriptor to a slot.
func (c *cluster) adoptRound(slot int, round *protocol.Round) {
	c.round = round
	c.contributions = nodetest.BuildContributions(c.t, round)
	c.sendRequest(slot, &protocol.AdvanceRequest{Inventory: protocol.Inventory{Times: round.Times}, Evidence: protocol.Evidence{Round: roundID, Descriptor: &round.Signed}})
	c.runFor(2 * clockTick)
}

func (c *cluster) describeRound(slot int) {
	c.t.Helper()
	c.adoptRound(slot, c.draftRound(slot))
}

func (c *cluster) buildPartsRequest(contributions ...*nodetest.Contribution) *protocol.PartsRequest {
	request := &protocol.PartsRequest{Round: roundID, Descriptor: c.round.Digest}
	for _, contribution := range contributions {
		request.Parts = append(request.Parts, contribution.Enrollment.ExtractPart(0))
	}
	return request
}

func isHeld(answer protocol.Message) bool {
	response, isResponse := answer.(*protocol.PartsResponse)
	return isResponse && response.Tags[0].Refusal == ""
}

func (c *cluster) enrollRelays(slot int) {
	c.t.Helper()
	for _, contribution := range c.contributions {
		if answer := c.sendRequest(slot, c.buildPartsRequest(contribution)); !isHeld(answer) {
			c.t.Fatalf("node %d answers a part with %v", slot, answer)
		}
	}
}

// buildProposal returns a proposal of all relays but the excluded ones.
func (c *cluster) buildProposal(excludedIndexes ...int) *protocol.Proposal {
	included := slices.Clone(c.contributions)
	for _, index := range excludedIndexes {
		included[index] = nil
	}
	return c.BuildProposal(c.round, included)
}

// buildAdvance returns a request with proposal, which may be nil, and the votes of the other keepers among voters.
func (c *cluster) buildAdvance(proposal *protocol.Proposal, voters protocol.KeeperSet) *protocol.AdvanceRequest {
	evidence := protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed, Proposal: proposal}
	if proposal != nil {
		evidence.Votes = c.SignVotes(c.round.Scope, proposal.ComputeDigest(), voters&^1)
	}
	return &protocol.AdvanceRequest{Inventory: protocol.Inventory{Times: c.round.Times, Descriptor: c.round.Digest}, Evidence: evidence, NeedsRelease: true}
}

// requireRelease requires that a slot votes for proposal, and releases the sum that cancels this keeper's masks.
func (c *cluster) requireRelease(slot int, proposal *protocol.Proposal) {
	c.t.Helper()
	request := c.buildAdvance(proposal, allKeepers)
	nodetest.RequireRefusal(c.t, c.sendRequest(slot, request), "")
	release := nodetest.RequireAnswer[protocol.AdvanceResponse](c.t, c.sendRequest(slot, request)).Release
	if release == nil {
		c.t.Fatalf("node %d has not released", slot)
	}
	releases := []*protocol.Release{release}
	for index := 1; index < keeperCount; index++ {
		for _, contribution := range c.contributions {
			c.AddParts(c.t, c.round, index, contribution.Enrollment.ExtractPart(index))
		}
		releases = append(releases, c.round.SignRelease(c.GetKeeperKey(index), proposal.ComputeDigest(), c.SumMasks(c.t, c.round, index, proposal.ListEnrollments())))
	}
	// The result's checksum fails unless every mask is cancelled.
	_, err := c.round.AssembleResult(c.Roster, proposal, c.SignVotes(c.round.Scope, proposal.ComputeDigest(), allKeepers), releases)
	assert.RequireNoError(c.t, errors.Join(err, c.round.VerifyRelease(0, proposal.ComputeDigest(), release)))
}

func (c *cluster) listDisks(slots []int) (disks []disk) {
	for _, slot := range slots {
		disks = append(disks, c.nodes[slot].disk)
	}
	return disks
}

func readKeyDirectory(directory string, disks []disk) (contents [][]byte) {
	for _, d := range disks {
		names, _ := d.keys.List(directory)
		for _, name := range names {
			content, _ := d.keys.Read(directory + "/" + name)
			contents = append(contents, content)
		}
	}
	return contents
}

// listKeyFiles returns the contents of the key files on the present disks of the given slots.
func (c *cluster) listKeyFiles(slots ...int) [][]byte {
	return readKeyDirectory(nodetest.KeyDirectory, c.listDisks(slots))
}

// listSharesOnDisks returns the contents of the key files on disks, and the shares that those can open in any escrow.
func (c *cluster) listSharesOnDisks(disks []disk) [][]byte {
	return append(readKeyDirectory(nodetest.KeyDirectory, disks), nodetest.OpenEscrows(c.escrows, readKeyDirectory(nodetest.EscrowKeyDirectory, disks)...)...)
}

func (c *cluster) listReadableShares(slots ...int) [][]byte {
	return c.listSharesOnDisks(c.listDisks(slots))
}

// canRebuildKey reports whether the present disks of the given slots together hold a key.
func (c *cluster) canRebuildKey(slots ...int) bool {
	return nodetest.CanRebuildKey(c.listReadableShares(slots...)...)
}

// listBallots returns the ballots on the present disks of the given slots.
func (c *cluster) listBallots(slots ...int) (ballots []protocol.Ballot) {
	for _, slot := range slots {
		var ballot protocol.Ballot
		if content, err := c.nodes[slot].state.Read("ballots/" + roundID.String()); err == nil && codec.Decode(content, &ballot) == nil && len(ballot.MaskSum) > 0 {
			ballots = append(ballots, ballot)
		}
	}
	return ballots
}

// isKeyReportedLost applies the tally's rule to the statuses of the given slots.
func (c *cluster) isKeyReportedLost(slots ...int) (isLost bool) {
	for _, slot := range slots {
		status := nodetest.RequireAnswer[protocol.SyncResponse](c.t, c.sendRequest(slot, new(protocol.SyncRequest))).Keeper
		if slices.Contains(status.RoundKeys, c.round.RoundKeyDigests[0]) {
			return false
		}
		isLost = isLost || status.IsKeyListComplete
	}
	return isLost
}

func (c *cluster) getAbortCause(slot int) protocol.AbortCause {
	return c.nodes[slot].GetLedger().Get(roundID).Aborts[0].Cause
}
