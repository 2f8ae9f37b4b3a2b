package relay_test

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// mockTally plays the tally and the keepers for one relay key. Its nodes share everything but their tags.
type mockTally struct {
	nodes []*mockNode
	// news is the part of each status that does not depend on the request. Token changes with it.
	news   protocol.Status
	closed []protocol.RoundID
	// includedEnrollments has an element for each closed round with a result.
	includedEnrollments map[protocol.RoundID]codec.Digest
	// hasVote applies to every round.
	hasVote bool
	// commitments are shown whether or not the request lists their rounds.
	commitments map[protocol.RoundID]protocol.Commitment
	// areKeepersDown makes enrollments wait.
	areKeepersDown bool
	// unansweredRound makes the enrollments of one round wait.
	unansweredRound protocol.RoundID
	// isUnlisted marks the relay as missing from the roster of every held round, and isBlocked as in blocked_relays.
	isUnlisted, isBlocked bool
	// timeOffset is the error of the time in every answer.
	timeOffset time.Duration
	// table is the encoding of any address table, or nil.
	table []byte

	chains      map[protocol.RoundID]protocol.EnrollmentChain
	enrollments []protocol.Enrollment
	reports     map[protocol.RoundID]*protocol.Report
	confirmedAt map[protocol.RoundID]time.Time
	conflicts   map[protocol.RoundID]bool
	latestPoll  *protocol.StatusRequest
}

type mockNode struct {
	address     string
	incarnation uint64
	// err fails every call. An unresponsive node lets them time out, and one that dropsAnswers handles them without a timeout.
	err                          error
	isUnresponsive, dropsAnswers bool
	// latency delays every answer, and reportLatency that to a report further.
	latency, reportLatency time.Duration
	// answerDelay is the part of latency that follows the reading of the time.
	answerDelay time.Duration
	// uptimeOffset is what the node's uptime has gained on the true time.
	uptimeOffset time.Duration
	// The node grants no upload before grantAt. Its queue has not moved since blockedAt, unless that is zero.
	grantAt, blockedAt time.Time
	// isReceiving makes the node show the progress of an upload, even if it is unresponsive.
	isReceiving        bool
	showsPendingReport bool
	// hangsAtTableRequest makes the node unresponsive from its first request for a table on.
	hangsAtTableRequest, lacksTable bool
	// atReport, unless it is nil, is called when a report is sent to the node.
	atReport func()
	// reportRefusal, if set, answers reports.
	reportRefusal *protocol.Refusal
	tags          []codec.Digest
	requests      []protocol.Message
	sequences     map[protocol.RoundID]uint32
}

func newMockTally(addresses ...string) *mockTally {
	tally := &mockTally{
		news: protocol.Status{Token: 1}, chains: map[protocol.RoundID]protocol.EnrollmentChain{}, reports: map[protocol.RoundID]*protocol.Report{},
		confirmedAt: map[protocol.RoundID]time.Time{}, conflicts: map[protocol.RoundID]bool{},
	}
	for index, address := range addresses {
		tally.nodes = append(tally.nodes, &mockNode{address: address, incarnation: uint64(index+1) << 32, sequences: map[protocol.RoundID]uint32{}})
	}
	return tally
}

func (m *mockTally) announce(descriptors ...protocol.SignedDescriptor) {
	m.news.Token = m.news.Token + 1
	m.news.Descriptors = descriptors
	m.news.Roles = nil
	for range descriptors {
		m.news.Roles = append(m.news.Roles, nodetest.GetRelayRoles(0))
	}
}

func (m *mockTally) closeRound(id protocol.RoundID) {
	m.closed = append(m.closed, id)
	m.news.Token = m.news.Token + 1
}

// restart gives the node a new incarnation without tags.
func (n *mockNode) restart() {
	n.incarnation = n.incarnation + 1
	n.tags = nil
	n.err = nil
	clear(n.sequences)
}

// readUptime gives each incarnation another origin.
func (n *mockNode) readUptime(now time.Time) int64 {
	return (now.Sub(roundID.Time()) - n.answerDelay + n.uptimeOffset + time.Duration(n.incarnation%997+1)*time.Hour).Milliseconds()
}

func (n *mockNode) recordSequence(request protocol.SequenceRequest) (isAccepted bool) {
	n.sequences[request.Round] = max(n.sequences[request.Round], request.Sequence)
	return n.sequences[request.Round] == request.Sequence
}

func countRequests[Request any](nodes ...*mockNode) (count int) {
	for _, node := range nodes {
		for _, request := range node.requests {
			if _, isSelected := request.(*Request); isSelected {
				count++
			}
		}
	}
	return count
}

// answer returns nil while the node holds the request.
func (m *mockTally) answer(node *mockNode, request protocol.Message, now time.Time) protocol.Message {
	switch request := request.(type) {
	case *protocol.StatusRequest:
		return m.answerStatus(node, request, now)
	case *protocol.SequenceRequest:
		return m.answer(node, &protocol.TimeRequest{Sequence: *request}, now)
	case *protocol.TimeRequest:
		if !node.recordSequence(request.Sequence) {
			return protocol.Refuse(protocol.Conflict, "a higher sequence number")
		}
		return &protocol.TimeResponse{
			Time: now.Add(m.timeOffset - node.answerDelay).UnixMilli(), MayBeStale: m.news.MayBeStale,
			Incarnation: node.incarnation, Uptime: node.readUptime(now),
		}
	case *protocol.TableRequest:
		return m.answerTableRequest(node, request)
	case *protocol.UploadRequest:
		response := node.answerUploadRequest(now)
		response.ExtraTimeout = max(response.ExtraTimeout, m.news.ExtraTimeout)
		return response
	case *protocol.EnrollRequest:
		if m.areKeepersDown || request.Round == m.unansweredRound {
			return nil
		}
		header := &request.Enrollment.Header
		merged, isHeld := m.chains[request.Round].Merge(protocol.NewEnrollmentChain(header, header.ComputeDigest()))
		if !isHeld {
			return protocol.Refuse(protocol.Conflict, "another chain")
		}
		m.chains[request.Round] = merged
		m.enrollments = append(m.enrollments, request.Enrollment)
		node.tags = append(node.tags, header.ComputeDigest())
	case *protocol.Report:
		switch {
		case node.reportRefusal != nil:
			return node.reportRefusal
		case m.conflicts[request.Round]:
			delete(m.reports, request.Round)
			return protocol.Refuse(protocol.Conflict, "a copy has counted")
		case !slices.Contains(node.tags, request.Enrollment):
			return protocol.Refuse(protocol.EnrollFirst, "no tags")
		case m.reports[request.Round] == nil:
			m.reports[request.Round] = request
			m.confirmedAt[request.Round] = now
		}
	case *protocol.ConflictNotice:
		isFirst := !m.conflicts[request.Round]
		m.conflicts[request.Round] = true
		if m.reports[request.Round] != nil {
			if isFirst {
				m.news.Token++
			}
			return protocol.Refuse(protocol.Unavailable, "the report is needed again, to subtract it")
		}
	}
	return &protocol.Confirmation{Incarnation: node.incarnation}
}

func (m *mockTally) answerStatus(node *mockNode, request *protocol.StatusRequest, now time.Time) protocol.Message {
	if request.Token == m.news.Token {
		return nil
	}
	status := m.news
	status.Incarnation = node.incarnation
	status.Time = now.Add(m.timeOffset - node.answerDelay).UnixMilli()
	status.Uptime = node.readUptime(now)
	for _, held := range request.Rounds {
		chain := m.chains[held.Round]
		includedEnrollment, hasResult := m.includedEnrollments[held.Round]
		status.Rounds = append(slices.Clip(status.Rounds), protocol.RoundStatus{
			Round: held.Round, IsUnlisted: m.isUnlisted, Closed: slices.Contains(m.closed, held.Round), Reported: m.reports[held.Round] != nil, Conflicted: m.conflicts[held.Round],
			NeedsEnrollment: m.reports[held.Round] == nil && len(chain) > 0 && !slices.Contains(node.tags, chain[len(chain)-1]),
			IsBlocked:       m.isBlocked, IsReportPending: node.showsPendingReport,
			Commitment: m.commitments[held.Round], HasResult: hasResult, IncludedEnrollment: includedEnrollment, HasVote: m.hasVote,
		})
		if last := &status.Rounds[len(status.Rounds)-1]; last.Reported && last.Conflicted {
			last.Reported, last.Conflicted, last.NeedsReport = false, false, true
		}
	}
	for id, commitment := range m.commitments {
		if !slices.ContainsFunc(request.Rounds, func(held protocol.HeldRound) bool { return held.Round == id }) {
			status.Rounds = append(slices.Clip(status.Rounds), protocol.RoundStatus{Round: id, Reported: m.reports[id] != nil, Commitment: commitment})
		}
	}
	return &status
}

// heldRuntime is a nodetest.Runtime whose calls stay open until the mock tally answers them.
type heldRuntime struct {
	*nodetest.Runtime
	fixture *fixture
	calls   []*openCall
	// heldTasks collects the tasks while areTasksHeld is set, as a stalled disk does. The seal's layer needs no disk.
	areTasksHeld bool
	heldTasks    []func()
	// Each reading of the wall clock adds clockIncrement to clockLead.
	clockIncrement, clockLead time.Duration
}

func (r *heldRuntime) Now() time.Time {
	if r.clockIncrement == 0 {
		return r.Runtime.Now()
	}
	r.clockLead += r.clockIncrement
	return r.Runtime.Now().Add(r.clockLead)
}

func (r *heldRuntime) DrawRandom() uint64 { return r.fixture.random.Uint64() }

func (r *heldRuntime) Go(task func()) {
	isSealLayer := strings.Contains(runtime.FuncForPC(reflect.ValueOf(task).Pointer()).Name(), "pollSealLayer")
	if r.areTasksHeld && !isSealLayer {
		r.heldTasks = append(r.heldTasks, task)
	} else {
		r.Runtime.Go(task)
	}
}

type openCall struct {
	node        *mockNode
	incarnation uint64
	request     protocol.Message
	sentAt      time.Time
	isDelivered bool
	timeout     time.Duration
	done        func(protocol.Message, error)
}

func (r *heldRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	tally := r.fixture.tally
	node := &mockNode{err: fmt.Errorf("no node has address %s", peer.Address)}
	if index := slices.IndexFunc(tally.nodes, func(node *mockNode) bool { return node.address == peer.Address }); index >= 0 {
		node = tally.nodes[index]
	}
	request = nodetest.CopyMessage(request)
	if poll, isPoll := request.(*protocol.StatusRequest); isPoll {
		tally.latestPoll = poll
	}
	if _, isReport := request.(*protocol.Report); isReport && node.atReport != nil {
		node.atReport()
	}
	node.requests = append(node.requests, request)
	r.calls = append(r.calls, &openCall{node, node.incarnation, request, r.fixture.now, false, timeout, done})
}

// completeCalls reports whether any call has ended.
func (r *heldRuntime) completeCalls(isCutOff bool) (hasCompleted bool) {
	calls := r.calls
	now := r.fixture.now
	r.calls = nil
	for _, call := range calls {
		var answer protocol.Message
		var err error
		latency := call.node.latency
		if _, isReport := call.request.(*protocol.Report); isReport {
			latency += call.node.reportLatency
		}
		if request, isUpload := call.request.(*protocol.UploadRequest); isUpload && now.Before(call.node.grantAt) {
			latency += request.HoldTime
		}
		switch {
		case call.node.dropsAnswers:
			if !call.isDelivered {
				call.isDelivered = true
				r.fixture.tally.answer(call.node, call.request, now)
			}
		case call.node.err != nil:
			err = call.node.err
		case isCutOff || call.incarnation != call.node.incarnation:
			err = nodetest.ErrUnreachable
		case now.Sub(call.sentAt) >= call.timeout:
			err = os.ErrDeadlineExceeded
		case !call.node.isUnresponsive && now.Sub(call.sentAt) >= latency:
			if answer = r.fixture.tally.answer(call.node, call.request, now); answer != nil {
				answer = nodetest.CopyMessage(answer)
			}
		}
		if answer == nil && err == nil {
			r.calls = append(r.calls, call)
		} else {
			call.done(answer, err)
			hasCompleted = true
		}
	}
	return hasCompleted
}
