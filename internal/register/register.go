// Package register is a compare-and-swap register on an odd number of nodes, without a log of commands or a leader
// (CASPaxos). Each node is an acceptor, and proposes the changes of its own callers. A proposer that keeps its ballot
// commits in one round trip and one write per node.
//
// A node cannot tell whether its disk is current, so after opening a register it votes only once it has joined: it has
// read all peers, or a majority of the nodes that are voters, under a new ballot. With three nodes that is both peers.
// The peers record that ballot, and every message carries the recorded ballots, so an
// earlier run in the same slot votes no more. See journal/tally-replication.md.
package register

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// ErrDeleted is the outcome of an update of a register that has been closed or deleted.
var ErrDeleted = errors.New("register is deleted")

// Options describes a register and the node that opens it.
type Options struct {
	// Name is the same on all nodes, and a valid file name.
	Name string
	// Slots lists the nodes that store the register, this one included.
	Slots []int
	// FindNode returns the endpoint of another slot, and whether it has lately answered. The endpoint is the zero value
	// if the slot has no address. It must not call the register.
	FindNode func(slot int) (endpoint network.Collector, isReachable bool)
	// AllowsPartialJoin reports whether this node may complete a majority of the join itself if the others stay unresponsive. That is safe only
	// if the slot has no vote that the disk lacks. hasJoined is set if a run has joined with this disk before. It must not
	// call the register.
	AllowsPartialJoin func(hasJoined bool) bool
	// Sender is that of this node's requests. The receiver calls Handle only for the run that holds the slot, because two
	// runs would evict each other for ever. It refuses with protocol.Conflict a run that is known not to.
	Sender protocol.NodeRun
	// Pacer is shared by the registers of the node. It may be nil.
	Pacer *Pacer
	// GetWriteLatency returns the duration of a write to this node's disk, which stands for the peers' too. It must not call
	// the register.
	GetWriteLatency func() time.Duration
}

// Register is one node's replica and proposer. It is safe for concurrent use, and holds no lock while it calls the
// functions that Update was given.
type Register struct {
	env *node.Environment
	Options

	// fileMutex is held while files are written or deleted, and guards files. It is taken before mutex.
	fileMutex sync.Mutex
	files     files

	mutex sync.Mutex
	replica
	// isVoter is set from this run's join until it learns of a later one in its slot.
	// isEvicted is set from then until the next join: the disk may lack the other run's votes.
	isVoter, isEvicted bool
	isDeleted          bool
	// changeCount counts the changes of replica, and storedChangeCount those that are durable.
	changeCount, storedChangeCount uint64
	isStoring                      bool
	storeWaiters                   []func(isStored bool)

	proposer
	transfers
	// nextValues has an entry for each address with an unanswered value. It holds the request that follows, or nil.
	nextValues map[string]*valueRequest
	// partialJoinStart is when the first of the consecutive joins began that only one peer answered.
	partialJoinStart time.Time
	// blockedSince is the uptime since which only a partial join has been possible and was not allowed, if isWaiting is set.
	blockedSince time.Duration
	isWaiting    bool
	// dueAnnouncements lists the slots of the calls of AnnounceJoins that await the pacer.
	dueAnnouncements []int
}

// replica is the acceptor's state.
type replica struct {
	promise  protocol.RegisterBallot
	accepted protocol.RegisterVersion
	value    Value
	joins    protocol.RegisterJoins
	// hasJoined is set once a run has joined with this disk.
	hasJoined bool
}

// Open loads a register from the store of env. The caller then calls Step in each of its own steps, and whenever a
// result of FindNode or AllowsPartialJoin changes.
func Open(env *node.Environment, options Options) *Register {
	r := &Register{env: env, Options: options, isVoter: len(options.Slots) == 1}
	r.proposerID, r.timeout = env.DrawRandom(), minTimeout
	r.nextValues = map[string]*valueRequest{}
	r.replica = r.loadReplica()
	if r.isVoter {
		r.joins[0].Proposer = r.proposerID
	}
	r.observeBallot(r.promise)
	r.observeBallot(protocol.RegisterBallot{Counter: uint64(max(env.Now().UnixMilli(), 0))})
	return r
}

// GetValue returns the value that this node has accepted last. It may be outdated, and need not be committed.
func (r *Register) GetValue() Value {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.value
}

// IsVoter reports whether this node has joined.
func (r *Register) IsVoter() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isVoter
}

// Handle answers a request of the proposer on this or another node. It grants none before the grant is durable.
func (r *Register) Handle(request *protocol.RegisterRequest, respond func(protocol.Message)) {
	r.mutex.Lock()
	response, isGranted := r.applyRequest(request)
	isDeferred := isGranted && r.deferUntilStored(func(isStored bool) {
		if !isStored {
			response = protocol.Refuse(protocol.Unavailable, "%v", ErrDeleted)
		}
		respond(response)
	})
	r.mutex.Unlock()
	if !isDeferred {
		respond(response)
	}
}

func (r *Register) applyRequest(request *protocol.RegisterRequest) (_ protocol.Message, isGranted bool) {
	senderIndex := slices.Index(r.Slots, request.Sender.Slot)
	ballot := request.Version.Ballot
	if senderIndex < 0 {
		return protocol.Refuse(protocol.Rejected, "slot %d does not store register %s", request.Sender.Slot, r.Name), false
	}
	r.observeBallot(ballot)
	r.mergeJoins(request.Joins)
	r.recordTransferNotice(request.InTransfer)
	if r.isDeleted || !r.isVoter && !request.IsJoin {
		return protocol.Refuse(protocol.Unavailable, "node %d is no voter of register %s", r.env.NodeIndex, r.Name), false
	}
	if request.IsJoin && ballot.Compare(r.promise) >= 0 {
		r.recordJoin(senderIndex, ballot)
	}
	isSenderCurrent := ballot.Counter > 0 && r.joins[senderIndex].Proposer == ballot.Proposer
	if isSenderCurrent && ballot.Compare(r.promise) > 0 {
		r.promise = ballot
		r.changeCount++
		if ballot.Proposer != r.proposerID {
			r.backOffAfterPreemption(request.IsJoin)
		}
	}
	response := &protocol.RegisterResponse{Slot: r.env.NodeIndex, IsVoter: r.isVoter, Proposer: r.proposerID, Joins: r.joins, Promise: r.promise, Accepted: r.accepted}
	switch {
	case !isSenderCurrent || ballot != r.promise:
		return response, false
	case request.Value == nil && r.accepted.Compare(request.Known) > 0:
		response.Value = r.value.encodeDelta(request.KnownPages)
		if request.KnownHead == r.value.getHeadDigest() {
			r.value.omitHead(response.Value)
		}
	case request.Value != nil && request.Version.Compare(r.accepted) > 0:
		value, hasBase := r.value.applyDelta(request.Value)
		if !hasBase {
			response.LacksPages = true
			response.Pages = r.value.getEnd()
			return response, false
		}
		r.accepted = request.Version
		r.value = value
		r.changeCount++
		if ballot.Proposer != r.proposerID {
			r.recordPeerCommit()
		}
	}
	return response, true
}
