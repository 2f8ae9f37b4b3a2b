package control

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

const (
	// PollInterval is the time between two calls of each of the Replicator's Poll methods.
	PollInterval = time.Second
	// toleratedPollCount is the number of successive polls that may find a difference while a copy is under way.
	toleratedPollCount = 4
)

// Replicator is the part of the control plane that runs inside a node. Each Poll method has one caller at a time, per argument.
type Replicator struct {
	*Node
	Ledger *ledger.Ledger
	// GetLatestDraft is nil on a keeper.
	GetLatestDraft func() protocol.RoundID

	// fetchedGenerations identifies the other nodes' generation lists at the latest complete PollSuccessors.
	fetchedGenerations codec.Digest
	commands           commandExchange

	mutex       sync.Mutex
	differences [network.MaxTallyNodeCount]difference
	// otherFiles holds the other collectors' answers to the latest PollSuccessors.
	otherFiles []RemoteNetworkFile
}

// difference is what the latest pollCount polls of a sibling have found.
type difference struct {
	problem   *node.Problem
	pollCount int
}

// WrapServer returns a server that answers the requests of the control plane, and passes all others to role.
func (r *Replicator) WrapServer(role node.Server) node.Server { return server{role, r} }

type server struct {
	node.Server
	replicator *Replicator
}

func (s server) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	if response := s.replicator.answerRequest(peer, request); response != nil {
		respond(response)
	} else {
		s.Server.Handle(peer, request, respond)
	}
}

// answerRequest returns the response to a request of the control plane, or nil for any other request or a sender without access.
func (r *Replicator) answerRequest(peer identity.PublicKey, request protocol.Message) protocol.Message {
	if approvalRequest, isApprovalRequest := request.(*protocol.ApprovalRequest); isApprovalRequest && (peer == r.Key.Public() || r.Ledger.IsCollector(peer)) {
		response := r.AnswerApprovalRequest(approvalRequest)
		if answer, isAnswer := response.(*protocol.ApprovalResponse); isAnswer && peer != r.Key.Public() {
			answer.Log, answer.ResetIDs, answer.CommandIDs = nil, nil, nil
		}
		return response
	}
	if _, isDraft := request.(*protocol.DescribeRequest); isDraft && r.Ledger.IsCollector(peer) {
		r.commands.hasDraft.Store(true)
	}
	if keyRequest, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest && r.Ledger.IsCollector(peer) && r.mayWithholdLongerRound(keyRequest) {
		r.commands.hasDraft.Store(true)
		return protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	if idRequest, isIDRequest := request.(*protocol.CommandIDRequest); isIDRequest && r.Ledger.IsCollector(peer) {
		r.commands.storeMutex.Lock()
		defer r.commands.storeMutex.Unlock()
		return r.AnswerCommandIDRequest(r.Ledger.GetEnvironment().Store, peer, idRequest)
	}
	networkRequest, isNetworkRequest := request.(*protocol.NetworkRequest)
	if !isNetworkRequest || !r.Ledger.IsCollector(peer) {
		return nil
	}
	progress := r.Ledger.GetProgress()
	if r.GetLatestDraft != nil {
		progress.Draft = int64(r.GetLatestDraft())
	}
	return r.AnswerNetworkRequest(peer, networkRequest, progress)
}

// AnswerNetworkRequest answers the protocol.NetworkRequest of peer from the files on disk.
func (n *Node) AnswerNetworkRequest(peer identity.PublicKey, request *protocol.NetworkRequest, progress succession.Progress) protocol.Message {
	files, networkErr := n.LoadNetwork()
	memberships, err := n.listMemberships(peer)
	if networkErr != nil || err != nil {
		return protocol.Refuse(protocol.Unavailable, "the node cannot read its network file or its memberships")
	}
	response := &protocol.NetworkResponse{
		Slot: n.Slot, Generations: files.GetEndorsedGenerations(), Decision: files.Decision, Progress: progress, Memberships: memberships,
		CommittedDigests: files.CommittedDigests, CommandIDs: files.CommandIDs,
	}
	if peer == n.Key.Public() {
		response.InstalledMemberships, _ = n.LoadMemberships() // listMemberships has loaded them.
	}
	if slices.Contains(approval.Kinds, request.WitnessKind) {
		approvals, _ := n.LoadApprovals(request.WitnessKind) // The node's status reports a corrupt record.
		response.Witness = approvals.Witness
	}
	return response
}

// PollSuccessors fetches the successors that the ledger's polls have revealed at other nodes.
func (r *Replicator) PollSuccessors() error {
	if err := r.restoreCertifiedGenerations(); err != nil {
		return err
	}
	nodes, digest := r.Ledger.ListNodesWithOtherGenerations()
	digest = codec.HashValue([]any{digest, r.Ledger.GetGenerations().GetLatest().ComputeDigest()})
	if digest == r.fetchedGenerations {
		return nil
	}
	files, err := r.FetchSuccessors(nodes, r.Ledger.GetTiming().SyncTimeout)
	if err == nil && len(files) == len(nodes) && !slices.ContainsFunc(files, func(file RemoteNetworkFile) bool { return file.hasUnprovenResult }) {
		r.fetchedGenerations = digest
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.otherFiles = slices.DeleteFunc(files, func(file RemoteNetworkFile) bool { return file.Node.PublicKey == r.Key.Public() })
	return err
}

// RemoteNetworkFile is the generation list with which a node has answered.
type RemoteNetworkFile struct {
	Node        network.Collector
	Generations network.Generations
	// hasUnprovenResult is set if the node has not supplied the result that it claims for a generation which this one lacks.
	hasUnprovenResult bool
}

// FetchSuccessors installs the successors of nodes that are committed, or in which this collector has signed a result. It returns the
// file of each node that has answered.
func (n *Node) FetchSuccessors(nodes []network.Collector, timeout time.Duration) (files []RemoteNetworkFile, err error) {
	for _, a := range n.askEndpointsForNetwork(nodes, timeout) {
		if a.err == nil {
			copyErr := n.copyNetwork(a)
			hasUnprovenResult, fetchErr := n.copySignedGenerations(a)
			files = append(files, RemoteNetworkFile{a.node, a.response.Generations, hasUnprovenResult})
			err = cmp.Or(err, copyErr, fetchErr)
		}
	}
	return files, cmp.Or(err, n.keepLaterAddress())
}

// listDifferentMoves names a collector that has installed another proposal with the digest of this node's latest generation, until
// that generation has a result. The caller holds mutex.
func (r *Replicator) listDifferentMoves() []node.Problem {
	own := r.Ledger.GetEndorsedGenerations().GetLatest()
	for _, file := range r.otherFiles {
		other := file.Generations.GetLatest()
		if other.ComputeDigest() == own.ComputeDigest() && other.ComputeDigestWithMoves() != own.ComputeDigestWithMoves() && r.Ledger.GetProgress().Result < own.Start {
			return []node.Problem{{
				Kind:        node.ApprovalMissing,
				Description: fmt.Sprintf("The network file of %s has other moves than this node's for the successor at %s.", file.Node.Name, own.FormatStart()),
				Action:      "Compare the files with kalcount network show, and run kalcount network install with the right one wherever it is missing.",
			}}
		}
	}
	return nil
}

// WithLatestGenerations fetches the successors that the other nodes of the generation in force have, and then calls change
// with the lock. A successor that a restore has lost would end a membership that change signs.
func (n *Node) WithLatestGenerations(change func() error) error {
	files, err := n.LoadNetwork()
	if err != nil {
		return err
	}
	if _, err := n.FetchSuccessors(n.listPresentEndpoints(files.Generations), probeTimeout); err != nil {
		return err
	}
	return n.WithLock(change)
}

// PollSibling copies what the node in slot has and this one lacks. The ledger reports a sibling that does not answer.
func (r *Replicator) PollSibling(slot int) {
	var problem *node.Problem
	if nodes := r.Ledger.ListOwnNodes(); slot < len(nodes) && slot != r.Slot && !r.Ledger.IsReplaced() {
		problem = r.pollNetwork(nodes[slot], slot)
		for _, kind := range approval.Kinds {
			problem = cmp.Or(problem, r.pollApprovals(kind, nodes[slot], slot))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if problem == nil {
		r.differences[slot] = difference{}
	} else {
		r.differences[slot] = difference{problem, r.differences[slot].pollCount + 1}
	}
}

func (r *Replicator) pollNetwork(sibling network.Collector, slot int) *node.Problem {
	generations := r.Ledger.GetGenerations()
	err := r.copyMemberships(generations, r.Ledger.ListMembershipsOf(r.Key.Public()))
	a := askNode[protocol.NetworkResponse](r.Node, sibling, new(protocol.NetworkRequest), r.Ledger.GetTiming().SyncTimeout)
	if a.err == nil {
		err = cmp.Or(err, r.copyMemberships(generations, a.response.Memberships), r.copyNetwork(a))
	}
	const command = "kalcount network install"
	if err != nil {
		return newDifference(command, "This node cannot store the network file or the membership of node %d (%s): %v.", slot, sibling.Address, err)
	}
	if own := r.Ledger.GetEndorsedGenerations().GetLatest().ComputeDigestWithMoves(); a.err == nil && a.response.Generations.GetLatest().ComputeDigestWithMoves() != own {
		return newDifference(command, "The latest network.toml has the digest %.12s at node %d (%s), and %.12s at this node.",
			a.response.Generations.GetLatest().ComputeDigestWithMoves(), slot, sibling.Address, own)
	}
	return nil
}

func (r *Replicator) pollApprovals(kind approval.Kind, sibling network.Collector, slot int) *node.Problem {
	approvals, err := r.LoadApprovals(kind)
	if err == nil {
		request := &protocol.ApprovalRequest{Kind: kind, KnownLog: approvals.hashLog()}
		a := askNode[protocol.ApprovalResponse](r.Node, sibling, request, r.Ledger.GetTiming().SyncTimeout)
		err = r.copyApprovals(kind, a)
	}
	if err != nil {
		return newDifference("kalcount approve", "This node lacks the %s that was approved at node %d (%s): %v.", kind, slot, sibling.Address, err)
	}
	return nil
}

func newDifference(command, format string, arguments ...any) *node.Problem {
	return &node.Problem{
		Kind: node.NodesDiffer, Description: fmt.Sprintf(format, arguments...),
		Action: fmt.Sprintf("Run %s with the right file at any one node. The others copy it, if they may write to their directories.", command),
	}
}

// ListProblems returns the differences from other nodes that copying has not removed, and the missing address tables and commands.
func (r *Replicator) ListProblems() (problems []node.Problem) {
	problems = append(r.listMissingTables(), r.listMissingCommands()...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, found := range r.differences {
		if found.pollCount > toleratedPollCount {
			problems = append(problems, *found.problem)
		}
	}
	return append(problems, r.listDifferentMoves()...)
}

// CopyFromSiblings copies once what the collector's other nodes have and this one lacks.
func (n *Node) CopyFromSiblings() error {
	view, err := n.readNetwork()
	for _, sibling := range view.siblings {
		if sibling.err == nil {
			_, copyErr := n.copyAllApprovals(sibling.node)
			err = cmp.Or(err, copyErr)
		}
	}
	return err
}

// copyAllApprovals copies the approvals of each kind from sibling. isCopied is false if it has not answered, or after an error.
func (n *Node) copyAllApprovals(sibling network.Collector) (isCopied bool, err error) {
	isCopied = true
	for _, kind := range approval.Kinds {
		a := askNode[protocol.ApprovalResponse](n, sibling, &protocol.ApprovalRequest{Kind: kind}, probeTimeout)
		err = cmp.Or(err, n.copyApprovals(kind, a))
		isCopied = isCopied && a.err == nil && err == nil
	}
	return isCopied, err
}
