package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// observations holds what has been seen on the network, on disks and in ledgers.
type observations struct {
	// rounds is ordered by start.
	rounds []*observedRound
	// layers is indexed by the digest of a layer's first encapsulation, and enrollments by their own.
	layers      map[codec.Digest]layerOrigin
	enrollments map[codec.Digest]protocol.EnrollmentHeader
	// reports holds each report that a relay has sent, once.
	reports []sentReport
	// vectors holds each vector that has left a relay's memory, by its first word. liveMasks has those of enrolled vectors.
	vectors   map[uint64]leftVector
	liveMasks map[uint64]bool
	// deliveries holds when each relay last received each descriptor.
	deliveries map[delivery]time.Duration
	// failedPolls holds when a collector's poll of a node has failed.
	failedPolls map[poll][]time.Duration
	// keyFiles holds every file that a keeper has written for a round key.
	keyFiles [][]byte
}

type sentReport struct {
	*protocol.Report
	relay *relayIdentity
}

type delivery struct {
	relay      *host
	descriptor codec.Digest
}

type poll struct {
	caller *collector
	callee *host
}

// observedRound is the union of what all collectors have held of a round.
type observedRound struct {
	// Round is the descriptor of the result or, without a result, the latest one.
	*protocol.Round
	roster *node.Roster
	// isReplicated is set once a keeper has stored the descriptor.
	isReplicated bool
	// confirmed holds what the tally has confirmed to each relay, first.
	confirmed map[*relayIdentity]protocol.Inclusion
	// hasConflictNotice holds the relays of which a run has sent a ConflictNotice.
	hasConflictNotice map[*relayIdentity]bool
	// rejectedNotices lists those whose notice has had a final refusal.
	rejectedNotices []*relayIdentity
	// isLost is set once restores have left no collector with the round or its result.
	isLost bool
	// latestCommitment is the latest that a node of the tally has shown to a relay. commitments lists those of each relay, once each.
	latestCommitment protocol.Commitment
	commitments      map[*relayIdentity][]protocol.Commitment
	// firstShownAt holds when each commitment first reached a relay.
	firstShownAt map[protocol.Commitment]time.Duration
	// proposal is the first that has left the tally, and votes and releases hold those of each keeper.
	proposal *protocol.Proposal
	votes    map[int]codec.Digest
	aborts   protocol.KeeperSet
	releases map[int]*protocol.Release
	summary  codec.Digest
	// encoded and result are set once a collector serves the result.
	encoded     []byte
	result      *protocol.Result
	publishedAt time.Duration
	isAborted   bool
	abortedAt   time.Duration
	// isListedAsAborted is set once a node has told readers so. A round that only lost state has aborted is listed as unknown.
	isListedAsAborted bool
}

func newObservations() observations {
	return observations{
		layers: map[codec.Digest]layerOrigin{}, enrollments: map[codec.Digest]protocol.EnrollmentHeader{}, vectors: map[uint64]leftVector{},
		liveMasks: map[uint64]bool{}, deliveries: map[delivery]time.Duration{}, failedPolls: map[poll][]time.Duration{},
	}
}

func (r *observedRound) String() string { return fmt.Sprint("round ", convertTick(r.ID)) }

func (r *observedRound) getTimes() (start, end, expiry time.Duration) {
	return convertTick(r.ID), convertTick(r.Times.End), convertTick(r.Times.Expiry)
}

// getInclusion returns what the published result says of a relay.
func (r *observedRound) getInclusion(relay *relayIdentity) protocol.Inclusion {
	if index, isListed := r.roster.Indexes[relay.key.Public()]; isListed {
		return r.result.Proposal.Inclusions[index]
	}
	return protocol.NotEnrolled
}

func (o *observations) findRound(id protocol.RoundID) *observedRound {
	if index := slices.IndexFunc(o.rounds, func(r *observedRound) bool { return r.ID == id }); index >= 0 {
		return o.rounds[index]
	}
	return nil
}

func (o *observations) addRound(described *protocol.Round) {
	o.rounds = append(o.rounds, &observedRound{
		Round: described, confirmed: map[*relayIdentity]protocol.Inclusion{}, hasConflictNotice: map[*relayIdentity]bool{}, votes: map[int]codec.Digest{}, releases: map[int]*protocol.Release{},
		commitments: map[*relayIdentity][]protocol.Commitment{}, firstShownAt: map[protocol.Commitment]time.Duration{},
	})
	slices.SortFunc(o.rounds, func(a, b *observedRound) int { return int(a.ID - b.ID) })
}

func (o *observations) findReport(enrollment codec.Digest) *protocol.Report {
	if index := slices.IndexFunc(o.reports, func(report sentReport) bool { return report.Enrollment == enrollment }); index >= 0 {
		return o.reports[index].Report
	}
	return nil
}

// observeRequest runs when a request leaves its caller.
func (c *call) observeRequest() {
	p := c.caller
	o := &c.caller.simulator.observations
	encoded := c.encoded
	c.runHooks(nil)
	switch request := c.request.(type) {
	case *protocol.EnrollRequest:
		o.enrollments[request.Enrollment.Header.ComputeDigest()] = request.Enrollment.Header
		p.checkEnrolledMasks(&request.Enrollment.Header)
	case *protocol.Report:
		if p.role == relayRole && o.findReport(request.Enrollment) == nil {
			o.reports = append(o.reports, sentReport{p.decodeMessage(encoded).(*protocol.Report), p.identity})
		}
		p.checkVector(request.Vector, false)
	}
	if p.simulator.operators == nil {
		c.observeRoundRequest()
	}
	if p.role == relayRole {
		p.recordEncoding("send", encoded[1:])
	} else {
		p.checkForwardedReports(encoded)
	}
}

// observeRoundRequest holds the checks that assume one descriptor chain per round, which commandsProfile does not have.
func (c *call) observeRoundRequest() {
	p := c.caller
	o := &c.caller.simulator.observations
	switch request := c.request.(type) {
	case *protocol.ConflictNotice:
		o.findRound(request.Round).hasConflictNotice[p.identity] = true
	case *protocol.AdvanceRequest:
		offers, _ := p.offers.LoadOrStore(request.Evidence.Round, new(protocol.ProposalCache))
		request = offers.(*protocol.ProposalCache).CompleteRequest(*request)
		if p.role == tallyRole && p.ledger != nil && request.Evidence.Proposal != nil {
			p.checkProposal(request.Evidence.Round, request.Evidence.Proposal)
		}
	}
}

// observeResponse runs when a response leaves its callee.
func (c *call) observeResponse(message protocol.Message) {
	if c.caller.simulator.operators != nil {
		return
	}
	s := c.caller.simulator
	c.runHooks(message)
	switch response := message.(type) {
	case *protocol.AdvanceResponse:
		c.callee.process.checkAdvance(response)
	case *protocol.ReplicaResponse:
		c.checkSiblingConsent(response)
		c.recordReplicatedParts(response)
	case *protocol.PartsResponse:
		c.checkHeldParts(response)
	case *protocol.Refusal:
		c.recordFinalNotice(response)
	case *protocol.Confirmation:
		switch request := c.request.(type) {
		case *protocol.Report:
			s.recordConfirmation(request.Round, c.caller.identity, protocol.Included)
		case *protocol.ConflictNotice:
			s.recordConfirmation(request.Round, c.caller.identity, protocol.Conflicted)
		}
	}
}

// observeOutcome runs when a call completes.
func (c *call) observeOutcome(message protocol.Message, err error) {
	if c.caller.simulator.operators != nil {
		return
	}
	s := c.caller.simulator
	o := &c.caller.simulator.observations
	if status, isStatus := message.(*protocol.Status); isStatus {
		s.recordCommitments(c.caller.identity, status)
		for _, signed := range status.Descriptors {
			o.deliveries[delivery{c.caller.host, codec.HashBytes(signed.Body)}] = s.now
		}
	}
	if _, isSync := c.request.(*protocol.SyncRequest); isSync && err != nil {
		key := poll{c.caller.collector, c.callee}
		o.failedPolls[key] = append(o.failedPolls[key], s.now)
	}
}

// observeWrite runs after a change of the disk. content is nil for a removal.
func (p *process) observeWrite(name string, content file) {
	switch {
	case len(content) == 0:
		p.recordTrace("remove or create", name)
	case p.role == relayRole:
		p.recordEncoding(name, content[len(content)-1])
		p.checkStoredVectors(content[len(content)-1])
	case isKeyFile(name):
		p.simulator.observations.keyFiles = append(p.simulator.observations.keyFiles, content[0])
		p.checkWrittenKey(name)
	case strings.HasPrefix(name, ballotDirectory):
		p.checkStoredReports(name, content)
		p.checkWrittenBallot(content[0])
	default:
		p.checkStoredReports(name, content)
	}
}
