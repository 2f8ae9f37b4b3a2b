package register_test

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

var epoch = time.Unix(1_800_000_000, 0)

// cluster runs the nodes of one register in simulated time. All its choices follow from its seed.
type cluster struct {
	random *rand.Rand
	now    time.Duration
	// events is ordered by descending time, and then by descending order of scheduling.
	events []event
	nodes  []*testNode

	// drawDelay returns the time that a message takes, or a negative one for a message that is lost.
	drawDelay func(from, to int) time.Duration
	// transferTime is what a request of size bytes takes in addition. No timeout runs meanwhile.
	transferTime func(to, size int) time.Duration
	// taskDelay is the time that a node takes to start a task, such as a write.
	taskDelay func() time.Duration
	// writeLatency is the result of Options.GetWriteLatency.
	writeLatency time.Duration
	// reachesPredecessor reports whether a request goes to the target's predecessor, if it has one.
	reachesPredecessor func(from, to int) bool
	// onStart is called for each run of a node.
	onStart func(*run)

	sentCount, sentSize int
}

type event struct {
	at  time.Duration
	run func()
}

// testNode is what outlasts a run.
type testNode struct {
	store       *nodetest.Store
	isDiskOlder bool
	// clockOffset is added to the node's wall clock.
	clockOffset time.Duration
	// failsPolls makes Options.FindNode report the node as unreachable while it runs.
	failsPolls bool
	// run is nil while the node is down.
	run *run
	// predecessor is an earlier run that has not ended, or nil. Its joins are refused.
	predecessor             *run
	writeCount, writtenSize int
}

// run is one process of a node. It implements node.Runtime and node.Store.
type run struct {
	node.Store
	cluster  *cluster
	slot     int
	register *register.Register
	// nextStep is the time of the earliest Step that is scheduled.
	nextStep time.Duration
}

func newCluster(seed uint64, nodeCount int, oneWayDelay, taskDelay time.Duration) *cluster {
	c := &cluster{
		random:             rand.New(rand.NewPCG(seed, 0)),
		drawDelay:          func(_, _ int) time.Duration { return oneWayDelay },
		taskDelay:          func() time.Duration { return taskDelay },
		transferTime:       func(_, _ int) time.Duration { return 0 },
		onStart:            func(*run) {},
		reachesPredecessor: func(_, _ int) bool { return false },
	}
	for range nodeCount {
		c.nodes = append(c.nodes, &testNode{store: nodetest.NewStore(), isDiskOlder: true})
	}
	return c
}

func (c *cluster) schedule(delay time.Duration, task func()) {
	at := c.now + delay
	index, _ := slices.BinarySearchFunc(c.events, at, func(e event, at time.Duration) int { return cmp.Or(cmp.Compare(at, e.at), 1) })
	c.events = slices.Insert(c.events, index, event{at, task})
}

// runUntil reports whether isDone has returned true within limit.
func (c *cluster) runUntil(limit time.Duration, isDone func() bool) bool {
	end := c.now + limit
	for !isDone() {
		last := len(c.events) - 1
		if last < 0 || c.events[last].at > end {
			c.now = end
			return false
		}
		next := c.events[last]
		c.events = c.events[:last]
		c.now = next.at
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

func (c *cluster) startNode(slot int) {
	n := c.nodes[slot]
	r := &run{Store: n.store, cluster: c, slot: slot, nextStep: -1}
	n.run = r
	env := &node.Environment{Runtime: r, NodeIndex: slot, Store: r, Logger: slog.New(slog.DiscardHandler)}
	r.register = register.Open(env, register.Options{
		Name: "test", Slots: []int{0, 1, 2, 3, 4}[:len(c.nodes)],
		Sender: protocol.NodeRun{Slot: slot},
		FindNode: func(slot int) (network.Collector, bool) {
			return network.Collector{Address: strconv.Itoa(slot)}, c.nodes[slot].run != nil && !c.nodes[slot].failsPolls
		},
		AllowsPartialJoin: func(hasJoined bool) bool { return hasJoined || n.isDiskOlder },
		GetWriteLatency:   func() time.Duration { return c.writeLatency },
	})
	r.Wake()
	c.onStart(r)
}

func (c *cluster) startAllNodes() {
	for slot, n := range c.nodes {
		if n.run == nil {
			c.startNode(slot)
		}
	}
}

func (c *cluster) wipeNode(slot int) {
	n := c.nodes[slot]
	n.run = nil
	n.store = nodetest.NewStore()
	n.isDiskOlder = false
}

// replaceNode starts a run with store, and leaves the present one running.
func (c *cluster) replaceNode(slot int, store *nodetest.Store) {
	n := c.nodes[slot]
	n.predecessor = n.run
	n.store = store
	n.isDiskOlder = false
	c.startNode(slot)
}

// update returns the outcome of one update, or an error if it has none within a minute.
func (c *cluster) update(slot int, change register.Change) (committed register.Value, err error) {
	isDone := false
	c.nodes[slot].run.register.Update(change, func(value register.Value, updateErr error) { committed, err, isDone = value, updateErr, true })
	if !c.runUntil(time.Minute, func() bool { return isDone }) {
		return committed, fmt.Errorf("the update at node %d has not ended", slot)
	}
	return committed, err
}

// schedule drops task if the run has ended by then.
func (r *run) schedule(delay time.Duration, task func()) {
	r.cluster.schedule(delay, func() {
		if n := r.cluster.nodes[r.slot]; n.run == r || n.predecessor == r {
			task()
		}
	})
}

func (r *run) Now() time.Time           { return epoch.Add(r.cluster.now + r.cluster.nodes[r.slot].clockOffset) }
func (r *run) GetUptime() time.Duration { return r.cluster.now }
func (r *run) DrawRandom() uint64       { return r.cluster.random.Uint64() }
func (r *run) Go(task func())           { r.schedule(r.cluster.taskDelay(), task) }
func (r *run) Wake()                    { r.scheduleStep(0) }
func (r *run) Exit(err error)           { panic(err) }

func (r *run) scheduleStep(delay time.Duration) {
	at := r.cluster.now + delay
	if r.nextStep >= r.cluster.now && r.nextStep <= at {
		return
	}
	r.nextStep = at
	r.schedule(delay, func() {
		if r.nextStep == at {
			alarm := node.NewAlarm(r.Now(), time.Hour)
			r.nextStep = -1
			r.register.Step(alarm)
			r.scheduleStep(alarm.Next.Sub(alarm.Now))
		}
	})
}

// Call delivers a request to whichever run its node has by then, even after the timeout or the end of the sender's run.
func (r *run) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	c := r.cluster
	isDone := false
	target, _ := strconv.Atoi(peer.Address)
	finish := func(delay time.Duration, answer protocol.Message, err error) {
		r.schedule(delay, func() {
			if !isDone {
				isDone = true
				done(answer, err)
			}
		})
	}
	size := len(protocol.EncodeMessage(request))
	transferTime := c.transferTime(target, size)
	finish(timeout+transferTime, nil, errors.New("timeout"))
	c.sentCount++
	c.sentSize += size
	delay := c.drawDelay(r.slot, target)
	if delay < 0 {
		return
	}
	c.schedule(delay+transferTime, func() {
		receiver := c.nodes[target].run
		if predecessor := c.nodes[target].predecessor; predecessor != nil && c.reachesPredecessor(r.slot, target) {
			receiver = predecessor
		}
		if r == c.nodes[r.slot].predecessor && request.(*protocol.RegisterRequest).IsJoin {
			finish(delay, protocol.Refuse(protocol.Conflict, "another run holds the slot"), nil)
		} else if receiver != nil {
			receiver.register.Handle(nodetest.CopyMessage(request).(*protocol.RegisterRequest), func(answer protocol.Message) {
				if delay := c.drawDelay(target, r.slot); delay >= 0 {
					finish(delay, nodetest.CopyMessage(answer), nil)
				}
			})
		} else {
			finish(delay, nil, errors.New("connection refused"))
		}
	})
}

func (r *run) Write(name string, data []byte) error {
	n := r.cluster.nodes[r.slot]
	n.writeCount, n.writtenSize = n.writeCount+1, n.writtenSize+len(data)
	return r.Store.Write(name, data)
}
