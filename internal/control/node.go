// Package control is a collector's control plane: the commands that change its approvals, generations and nodes, and the
// replication of their outcome. It reaches files, peers and the clock only through interfaces, so that the simulation runs it.
//
// A command reads the collector's other nodes, writes to its own, and then waits until the others have copied the change.
package control

import (
	"bytes"
	"fmt"
	"io"
	"slices"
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
	// probeTimeout bounds the wait for one short answer of a node.
	probeTimeout  = 3 * time.Second
	retryInterval = 100 * time.Millisecond
	// copyTimeout covers a sibling's poll and its transfer of the largest roster.
	copyTimeout = 20 * time.Second
)

// NetworkFiles is a node's network file with its record. Generations is nil before the first installation.
type NetworkFiles struct {
	Generations network.Generations
	succession.Record
}

// GetEndorsedGenerations returns Generations with each committed successor in the form that its endorsements cover.
func (f NetworkFiles) GetEndorsedGenerations() network.Generations {
	return f.Generations.WithEndorsed(f.Committed)
}

// BuildSettings returns a collector's settings without its memberships and approvals.
func (f NetworkFiles) BuildSettings() *node.Settings {
	return &node.Settings{Generations: f.Generations, EndorsedGenerations: f.GetEndorsedGenerations(), PendingSuccessor: f.Decision.FindPending(f.Generations)}
}

// Files is a node's directory. Each write is durable and atomic.
type Files interface {
	// WithLock calls change while no other process changes the files.
	WithLock(change func() error) error
	// LoadNetwork reads the record before the generation list.
	LoadNetwork() (NetworkFiles, error)
	SaveGenerations(network.Generations) error
	SaveNetworkRecord(succession.Record) error
	LoadMemberships() (network.Memberships, error)
	SaveMemberships(network.Memberships) error
	LoadApprovals(approval.Kind) (Approvals, error)
	// SaveApprovals stores texts and then the record. It may delete the texts that Approvals.ListNeededTexts omits.
	SaveApprovals(kind approval.Kind, approvals Approvals, texts map[codec.Digest][]byte) error
	HasText(approval.Kind, codec.Digest) bool
	ReadText(approval.Kind, codec.Digest) ([]byte, error)
	// GetState returns the state directory.
	GetState() ledger.StoreReader
	// HasStarted reports whether the node has run since init or restore.
	HasStarted() bool
}

// Reply is the outcome of one request.
type Reply struct {
	Message protocol.Message
	Err     error
}

// Runtime is the clock and the network. Its methods block.
type Runtime interface {
	Now() time.Time
	Sleep(time.Duration)
	// CallAll sends request to all endpoints at once, and returns a reply for each.
	CallAll(endpoints []network.Collector, request protocol.Message, timeout time.Duration) []Reply
}

// Node is one node of a collector, running or not.
type Node struct {
	Files
	Runtime
	Key  identity.PrivateKey
	Slot int
	// Output receives a command's warnings.
	Output io.Writer
}

// answer is a node's response, unless err is set.
type answer[Response any] struct {
	response *Response
	node     network.Collector
	slot     int
	err      error
}

// askNodes sends request to every node of collector but this one.
func askNodes[Response any](n *Node, collector network.Collector, request protocol.Message) []answer[Response] {
	var endpoints []network.Collector
	var slots []int
	for slot, endpoint := range collector.ListEndpoints() {
		if isSelf := collector.PublicKey == n.Key.Public() && slot == n.Slot; !isSelf && endpoint.Address != "" {
			endpoints = append(endpoints, endpoint)
			slots = append(slots, slot)
		}
	}
	answers := askEndpoints[Response](n, endpoints, request, probeTimeout)
	for index, slot := range slots {
		answers[index].slot = slot
	}
	return answers
}

func askNode[Response any](n *Node, endpoint network.Collector, request protocol.Message, timeout time.Duration) answer[Response] {
	return askEndpoints[Response](n, []network.Collector{endpoint}, request, timeout)[0]
}

// askEndpoints returns an answer without a slot for each element of endpoints.
func askEndpoints[Response any](n *Node, endpoints []network.Collector, request protocol.Message, timeout time.Duration) []answer[Response] {
	answers := make([]answer[Response], len(endpoints))
	for index, reply := range n.CallAll(endpoints, request, timeout) {
		answers[index].node = endpoints[index]
		answers[index].response, answers[index].err = decodeReply[Response](reply)
	}
	return answers
}

func decodeReply[Response any](reply Reply) (*Response, error) {
	err := reply.Err
	switch message := reply.Message.(type) {
	case *protocol.Refusal:
		err = message
	case *protocol.NetworkResponse:
		if err = message.Generations.Validate(); err == nil && len(message.Decision.Generations) > 0 {
			err = message.Decision.Generations.Validate()
		}
	}
	if err != nil {
		return nil, err
	}
	response, isExpected := any(reply.Message).(*Response)
	if !isExpected {
		return nil, fmt.Errorf("the answer has the type %T, expected %T", reply.Message, response)
	}
	return response, nil
}

// listResponses omits the nodes that have not answered.
func listResponses[Response any](answers []answer[Response]) (responses []*Response) {
	for _, a := range answers {
		if a.err == nil {
			responses = append(responses, a.response)
		}
	}
	return responses
}

// findUnresponsiveMajority returns the addresses of the nodes without an answer if those suffice to sign a round, and otherwise nil.
func findUnresponsiveMajority[Response any](collector network.Collector, answers []answer[Response]) (addresses []string) {
	var slots []int
	for _, a := range answers {
		if a.err != nil {
			addresses, slots = append(addresses, a.node.Address), append(slots, a.slot)
		}
	}
	if !canSignRound(collector, slots) {
		return nil
	}
	return addresses
}

// canSignRound reports whether the nodes of collector in slots suffice to sign a round. Every confirmed change is stored at one of them.
func canSignRound(collector network.Collector, slots []int) bool {
	return isMajority(len(collector.ListAddresses()), slots)
}

// isMajority is canSignRound for a collector of nodeCount nodes.
func isMajority(nodeCount int, slots []int) bool {
	usableCount := network.CountUsableNodes(nodeCount)
	usableSlots := slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot >= usableCount })
	return len(usableSlots) >= node.ComputeMajority(usableCount)
}

// listMemberships returns the records of the collector with the given key that this node has installed or learned.
func (n *Node) listMemberships(key identity.PublicKey) (network.Memberships, error) {
	stored, err := ledger.ReadMemberships(n.GetState(), key)
	if err != nil || key != n.Key.Public() {
		return stored, err
	}
	installed, err := n.LoadMemberships()
	return stored.Merge(key, installed...), err
}

// resolveCollector returns the entry of key with the addresses in force, or the zero value.
func (n *Node) resolveCollector(generations network.Generations, key identity.PublicKey) (network.Collector, error) {
	memberships, err := n.listMemberships(key)
	return generations.ResolveCollector(key, n.Now().Unix(), memberships), err
}

// listPresentEndpoints returns every node of the element of generations that is in force.
func (n *Node) listPresentEndpoints(generations network.Generations) (endpoints []network.Collector) {
	for _, entry := range generations.FindByRoundStart(n.Now().Unix()).ListCollectors() {
		collector, _ := n.resolveCollector(generations, entry.PublicKey) // The network file's addresses are then the only ones.
		endpoints = append(endpoints, collector.ListEndpoints()...)
	}
	return endpoints
}

// change is what a command has stored at its node.
type change[Response any] struct {
	subject string
	// request asks a sibling for the response that isCopied inspects.
	request  protocol.Message
	isCopied func(*Response) bool
	// isWithdrawal requires a majority even before the node's first start, when its siblings may not exist yet.
	isWithdrawal bool
}

// pollUntilCopied returns each sibling's last answer once those that answer have the change. It fails after copyTimeout.
func pollUntilCopied[Response any](n *Node, own network.Collector, c change[Response]) ([]answer[Response], error) {
	isLacking := func(a answer[Response]) bool { return a.err == nil && !c.isCopied(a.response) }
	answers := askNodes[Response](n, own, c.request)
	for index := range answers {
		a := &answers[index]
		for waited := time.Duration(0); isLacking(*a); waited += retryInterval {
			if waited >= copyTimeout {
				return nil, fmt.Errorf("the %s is stored at this node, but is missing at %s after %s, so rounds may go by the earlier ones. "+
					"Nodes copy only from a node that runs and is not replaced: repeat the command at one of those",
					c.subject, a.node.Address, copyTimeout)
			}
			n.Sleep(retryInterval)
			a.response, a.err = decodeReply[Response](n.CallAll([]network.Collector{a.node}, c.request, probeTimeout)[0])
		}
	}
	return answers, nil
}

// waitForCopies is pollUntilCopied, and also fails if the siblings that do not answer suffice to sign a round. It then
// publishes the command's ID.
func waitForCopies[Response any](n *Node, generations network.Generations, own network.Collector, c change[Response]) error {
	answers, err := pollUntilCopied(n, own, c)
	if err != nil {
		return err
	}
	for _, a := range answers {
		if a.err != nil {
			fmt.Fprintf(n.Output, "Node %d (%s) does not answer, and keeps its earlier %ss until it reaches a node that has this one.\n",
				a.slot, a.node.Address, c.subject)
		}
	}
	if unresponsive := findUnresponsiveMajority(own, answers); unresponsive != nil && (c.isWithdrawal || n.HasStarted()) {
		return fmt.Errorf("the %s is stored at this node, but %q do not answer and can sign rounds without it: "+
			"repeat the command once they answer or are replaced, or run it there", c.subject, unresponsive)
	}
	// A restore that only tests a backup never starts, and the IDs of its commands would reset the real node.
	if generations != nil && (c.isWithdrawal || n.HasStarted()) {
		n.publishCommandIDs(generations, own, c.isWithdrawal)
	}
	return nil
}

func hasEqualEncoding(a, b any) bool { return bytes.Equal(codec.Encode(a), codec.Encode(b)) }
