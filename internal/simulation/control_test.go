package simulation

import (
	"io"
	"iter"
	"maps"
	"runtime/debug"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
	"github.com/kalvane/kalcount/internal/tally"
)

// reloadDelay bounds the time from a write of an installed file to its reload.
const reloadDelay = 500 * time.Millisecond

// installedFiles is the directory of a collector's node without its state. Its maps are replaced, and never modified.
type installedFiles struct {
	network     control.NetworkFiles
	memberships network.Memberships
	approvals   map[approval.Kind]control.Approvals
	texts       map[codec.Digest][]byte
}

// hostFiles implements control.Files.
type hostFiles struct{ *host }

// WithLock needs no lock, because no change of the files waits for a peer.
func (hostFiles) WithLock(change func() error) error { return change() }

func (f hostFiles) LoadNetwork() (control.NetworkFiles, error)    { return f.files.network, nil }
func (f hostFiles) LoadMemberships() (network.Memberships, error) { return f.files.memberships, nil }
func (f hostFiles) GetState() ledger.StoreReader                  { return store{&process{host: f.host}} }
func (f hostFiles) HasStarted() bool                              { return len(f.disk.image) > 0 }

func (f hostFiles) LoadApprovals(kind approval.Kind) (control.Approvals, error) {
	return f.files.approvals[kind], nil
}
func (f hostFiles) HasText(_ approval.Kind, digest codec.Digest) bool {
	return f.files.texts[digest] != nil
}
func (f hostFiles) ReadText(_ approval.Kind, digest codec.Digest) ([]byte, error) {
	return f.files.texts[digest], nil
}

func (f hostFiles) SaveGenerations(generations network.Generations) error {
	f.files.network.Generations = generations
	return f.scheduleReload()
}

func (f hostFiles) SaveNetworkRecord(record succession.Record) error {
	f.files.network.Record = record
	return f.scheduleReload()
}

func (f hostFiles) SaveMemberships(memberships network.Memberships) error {
	f.files.memberships = memberships
	return f.scheduleReload()
}

func (f hostFiles) SaveApprovals(kind approval.Kind, approvals control.Approvals, texts map[codec.Digest][]byte) error {
	f.files.approvals = maps.Collect(maps.All(f.files.approvals))
	f.files.approvals[kind] = approvals
	f.files.texts = maps.Collect(maps.All(f.files.texts))
	maps.Copy(f.files.texts, texts)
	f.simulator.writeLog(f.name, "signs the %s %.6s on version %d", kind, approvals.ListSignable(), approvals.InUse.Number)
	return f.scheduleReload()
}

func (f hostFiles) scheduleReload() error {
	f.simulator.runAfter(f.simulator.drawDuration(0, reloadDelay), func() { f.reloadSettings(f.settings.AwaitsSiblings) })
	return nil
}

func (h *host) reloadSettings(awaitsSiblings bool) {
	files := h.files.network
	if files.Generations == nil {
		return
	}
	h.install(func(settings *node.Settings) {
		*settings = *files.BuildSettings()
		settings.Memberships = h.files.memberships
		settings.AwaitsSiblings = awaitsSiblings
		settings.GetCommandState = func() node.CommandState {
			if poller := h.simulator.operators.idPollers[h.process]; poller != nil {
				return poller.GetCommandState()
			}
			return node.MayLackCommand
		}
		settings.IsStillInstalled = func(digest codec.Digest) bool {
			return slices.ContainsFunc(h.files.network.Generations, func(g *network.Generation) bool { return g.ComputeDigest() == digest })
		}
		settings.IsStillApproved = func(kind approval.Kind, digest codec.Digest) bool {
			return slices.Contains(h.files.approvals[kind].ListSignable(), digest)
		}
		for _, kind := range approval.Kinds {
			h.files.approvals[kind].AddToSettings(settings, kind, func(digest codec.Digest) approval.Content {
				if h.files.texts[digest] == nil {
					return nil
				}
				return h.simulator.operators.findFile(digest).content
			})
		}
	})
}

// coroutine implements control.Runtime. It runs blocking code, one task of the simulator at a time.
type coroutine struct {
	*process
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
}

// coroutineStop is the panic value that unwinds a coroutine at the end of the schedule.
type coroutineStop struct{}

// startCoroutine runs work until it returns or the process ends.
func (p *process) startCoroutine(work func(control.Runtime)) {
	c := &coroutine{process: p}
	var stop func()
	c.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if value := recover(); value != nil && value != (coroutineStop{}) {
				p.simulator.reportViolation("panic", "%s: %v\n%s", p.name, value, debug.Stack())
			}
		}()
		c.yield = yield
		work(c)
	})
	p.simulator.operators.stoppers = append(p.simulator.operators.stoppers, stop)
	p.runAfter(0, func() { c.resume() })
}

func (c *coroutine) suspend() {
	if !c.yield(struct{}{}) {
		panic(coroutineStop{})
	}
}

func (c *coroutine) Sleep(duration time.Duration) {
	c.runAfter(duration, func() { c.resume() })
	c.suspend()
}

func (c *coroutine) CallAll(endpoints []network.Collector, request protocol.Message, timeout time.Duration) []control.Reply {
	replies := make([]control.Reply, len(endpoints))
	for index, endpoint := range endpoints {
		c.Call(endpoint, request, timeout, func(message protocol.Message, err error) {
			replies[index] = control.Reply{Message: message, Err: err}
			c.resume()
		})
	}
	for range endpoints {
		c.suspend()
	}
	return replies
}

func (h *host) openControlNode(runtime control.Runtime) *control.Node {
	return &control.Node{Files: hostFiles{h}, Runtime: runtime, Key: h.key, Slot: h.slot, Output: io.Discard}
}

// startReplication follows the daemon, with a Replicator for each coroutine.
func (p *process) startReplication() {
	serving := &control.Replicator{Node: p.openControlNode(nil), Ledger: p.ledger}
	if machine, isTally := p.machine.(*tally.Tally); isTally {
		serving.GetLatestDraft = machine.GetLatestDraft
	}
	p.server = signatureObserver{serving.WrapServer(p.server), p}
	repeatPoll := func(poll func(*control.Replicator) error) {
		p.startCoroutine(func(runtime control.Runtime) {
			replicator := &control.Replicator{Node: p.openControlNode(runtime), Ledger: p.ledger}
			for {
				runtime.Sleep(control.PollInterval)
				p.checkControlError(poll(replicator))
			}
		})
	}
	p.startCoroutine(func(runtime control.Runtime) {
		// A sibling can fail between its answer and the transfer of a text.
		_ = p.openControlNode(runtime).CopyFromSiblings()
		p.reloadSettings(false)
		repeatPoll((*control.Replicator).RecordUsage)
		repeatPoll(p.simulator.operators.followRoster)
	})
	p.simulator.operators.idPollers[p] = serving
	p.startCoroutine(func(runtime control.Runtime) {
		// The answers to requests use no runtime.
		for serving.Runtime = runtime; ; {
			runtime.Sleep(control.PollInterval / 2)
			p.checkControlError(serving.PollCommandIDs())
		}
	})
	repeatPoll(func(replicator *control.Replicator) error {
		if p.simulator.now < p.simulator.operators.successorPollsFailUntil {
			return nil
		}
		return replicator.PollSuccessors()
	})
	repeatPoll(func(replicator *control.Replicator) error {
		replicator.PollTables()
		replicator.PollFileAddresses()
		return nil
	})
	for slot := range p.collector.nodes {
		repeatPoll(func(replicator *control.Replicator) error {
			replicator.PollSibling(slot)
			return nil
		})
	}
}

func (p *process) checkControlError(err error) {
	if err != nil {
		p.simulator.reportViolation("fatal error", "%s: %v", p.name, err)
	}
}

func (o *operators) stopCoroutines() {
	for _, stop := range o.stoppers {
		stop()
	}
}
