package control

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node cannot tell an image of its disk from a restart. So each record lists the IDs of the commands that it includes, and the other
// collectors store the latest ones. A node signs no change until it has asked them. If a majority of its collector's nodes lacks one of
// those IDs, a disk has gone back, and the node performs a reset. See journal/reset-after-lost-nodes.md.

const (
	// networkRecord is the protocol.CommandID.Record of a network command. That of an approval is its approval.Kind.
	networkRecord = "network.toml"
	// commandIDDirectory is the directory of the store with the IDs of each other collector, of which maxStoredIDCount are kept.
	commandIDDirectory = "command-ids"
	maxStoredIDCount   = 32
)

// AppendID returns the ascending ids with one more. Its high bits count, so that it follows every ID that its node knows. Its low bits
// are a hash of instant, so that a disk image does not repeat a lost ID.
func AppendID(ids []int64, instant time.Time) []int64 {
	const hashBitCount = 40
	digest := codec.HashValue(instant.UnixNano())
	count := slices.Max(append([]int64{0}, ids...))>>hashBitCount + 1
	return append(slices.Clip(ids), count<<hashBitCount|int64(binary.BigEndian.Uint64(digest[:])>>(64-hashBitCount)))
}

// joinIDs returns the distinct elements of a and b in ascending order.
func joinIDs(a, b []int64) []int64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// commandIDs holds ascending IDs by protocol.CommandID.Record.
type commandIDs map[string][]int64

func (c commandIDs) contains(id protocol.CommandID) bool {
	return slices.Contains(c[id.Record], id.Value)
}

// selectIDs returns the values of those ids that belong to record.
func selectIDs(ids []protocol.CommandID, record string) (values []int64) {
	for _, id := range ids {
		if id.Record == record {
			values = append(values, id.Value)
		}
	}
	return values
}

// loadCommandIDs returns the IDs that the node's records include.
func (n *Node) loadCommandIDs() (commandIDs, error) {
	files, err := n.LoadNetwork()
	ids := commandIDs{networkRecord: files.CommandIDs}
	for _, kind := range approval.Kinds {
		approvals, loadErr := n.LoadApprovals(kind)
		ids[string(kind)], err = approvals.CommandIDs, cmp.Or(err, loadErr)
	}
	return ids, err
}

// listLatestIDs returns the last ID of each record that has one, without its signature.
func (n *Node) listLatestIDs() (latest []protocol.CommandID, _ error) {
	known, err := n.loadCommandIDs()
	for _, record := range []string{networkRecord, string(approval.Measurement), string(approval.Roster)} {
		if values := known[record]; len(values) > 0 {
			latest = append(latest, protocol.CommandID{Record: record, Value: values[len(values)-1]})
		}
	}
	return latest, err
}

// signConfirmedIDs signs those of ids that a majority of the collector's nodes has. The loss of one node then causes no reset.
func (n *Node) signConfirmedIDs(own network.Collector, ids []protocol.CommandID) (confirmed []protocol.CommandID) {
	if len(ids) == 0 {
		return nil
	}
	siblings := askNodes[protocol.CommandIDResponse](n, own, &protocol.CommandIDRequest{Collector: own.PublicKey, IDs: ids})
	for _, id := range ids {
		slots := []int{n.Slot}
		for _, a := range siblings {
			if a.err == nil && slices.ContainsFunc(a.response.IDs, id.IsSameCommand) {
				slots = append(slots, a.slot)
			}
		}
		if canSignRound(own, slots) {
			confirmed = append(confirmed, id.Sign(n.Key))
		}
	}
	return confirmed
}

// exchangeIDs sends ids to nodes of other collectors. Each response has only the IDs that this collector has signed.
func (n *Node) exchangeIDs(endpoints []network.Collector, ids []protocol.CommandID, timeout time.Duration) []answer[protocol.CommandIDResponse] {
	key := n.Key.Public()
	answers := askEndpoints[protocol.CommandIDResponse](n, endpoints, &protocol.CommandIDRequest{Collector: key, IDs: ids}, timeout)
	for _, response := range listResponses(answers) {
		response.IDs = selectValidIDs(response.IDs, key)
	}
	return answers
}

func selectValidIDs(ids []protocol.CommandID, key identity.PublicKey) []protocol.CommandID {
	return slices.DeleteFunc(slices.Clone(ids[:min(len(ids), maxStoredIDCount)]), func(id protocol.CommandID) bool { return !id.IsSignedBy(key) })
}

// listOtherEndpoints returns the nodes of the other collectors of the generation in force.
func (n *Node) listOtherEndpoints(generations network.Generations) []network.Collector {
	return slices.DeleteFunc(n.listPresentEndpoints(generations), func(other network.Collector) bool { return other.PublicKey == n.Key.Public() })
}

// publishCommandIDs ends a command. It cannot fail, since the command has taken effect, and the running node repeats it.
func (n *Node) publishCommandIDs(generations network.Generations, own network.Collector, isWithdrawal bool) {
	latest, _ := n.listLatestIDs() // The node's status reports a corrupt record.
	confirmed := n.signConfirmedIDs(own, latest)
	if len(confirmed) == 0 {
		return
	}
	nodeCounts, slots := map[identity.PublicKey]int{}, map[identity.PublicKey][]int{}
	for _, a := range n.exchangeIDs(n.listOtherEndpoints(generations), confirmed, probeTimeout) {
		key := a.node.PublicKey
		if a.err == nil {
			slots[key] = append(slots[key], nodeCounts[key])
		}
		nodeCounts[key]++
	}
	for key, nodeCount := range nodeCounts {
		if isMajority(nodeCount, slots[key]) && generations.GetLatest().HasCollector(key) {
			return
		}
	}
	if isWithdrawal {
		fmt.Fprintln(n.Output, "No other collector that stays in the network answers with most of its nodes. "+
			"Until this node runs and reaches one, an image of its disk would undo this command.")
	}
}

// AnswerCommandIDRequest tells a sibling which of the request's IDs this node's records include. For any other peer it stores
// that peer's IDs in store, and returns those of request.Collector. It has one caller at a time.
func (n *Node) AnswerCommandIDRequest(store node.Store, peer identity.PublicKey, request *protocol.CommandIDRequest) protocol.Message {
	if request.Collector == n.Key.Public() {
		known, err := n.loadCommandIDs()
		if err != nil || peer != request.Collector {
			return protocol.Refuse(protocol.Unavailable, "the node cannot read its records, or the sender is no sibling")
		}
		return &protocol.CommandIDResponse{IDs: slices.DeleteFunc(slices.Clone(request.IDs), func(id protocol.CommandID) bool { return !known.contains(id) })}
	}
	stored, err := readStoredIDs(n.GetState(), request.Collector)
	isStored := func(id protocol.CommandID) bool { return slices.ContainsFunc(stored, id.IsSameCommand) }
	if added := slices.DeleteFunc(selectValidIDs(request.IDs, peer), isStored); err == nil && len(added) > 0 && peer == request.Collector {
		stored = append(stored, added...)
		stored = stored[max(len(stored)-maxStoredIDCount, 0):]
		err = store.Write(path.Join(commandIDDirectory, peer.String()), codec.Encode(stored))
	}
	if err != nil {
		return protocol.Refuse(protocol.Unavailable, "the node cannot store the IDs of commands")
	}
	return &protocol.CommandIDResponse{IDs: stored}
}

// readStoredIDs counts a corrupt file as missing. The collector sends its IDs again after this node's next start.
func readStoredIDs(store ledger.StoreReader, key identity.PublicKey) (ids []protocol.CommandID, _ error) {
	data, err := store.Read(path.Join(commandIDDirectory, key.String()))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return nil, nil
	} else if err == nil {
		err = codec.Decode(data, &ids)
	}
	return ids, err
}

// checkNetworkCommands fails if the tally stores the ID of a network command of keeper that known lacks. That keeper is about to reset.
func (n *Node) checkNetworkCommands(tally, keeper network.Collector, known []int64) error {
	stored, err := readStoredIDs(n.GetState(), keeper.PublicKey)
	for _, response := range listResponses(askNodes[protocol.CommandIDResponse](n, tally, &protocol.CommandIDRequest{Collector: keeper.PublicKey})) {
		stored = append(stored, response.IDs...)
	}
	if err == nil && slices.ContainsFunc(selectIDs(stored, networkRecord), func(value int64) bool { return !slices.Contains(known, value) }) {
		return fmt.Errorf("%s has lost a network command, which may have been a withdrawal: it must endorse the file again", keeper.Name)
	}
	return err
}

// commandExchange is the state of PollCommandIDs.
type commandExchange struct {
	// state is a node.CommandState. problem explains node.WithholdsChanges.
	state   atomic.Int32
	problem atomic.Pointer[node.Problem]
	// hasDraft is set once the node has received a draft, or has prevented one by mayWithholdLongerRound.
	hasDraft atomic.Bool
	// storeMutex serializes the calls of AnswerCommandIDRequest.
	storeMutex sync.Mutex

	// signed is the latest result of signConfirmedIDs.
	signed []protocol.CommandID
	// sent has, for each address that has answered, the hash of the process that has, and of the IDs that it has received.
	sent map[string]codec.Digest
	// missing holds the IDs in the answers that this node's records lack.
	missing []protocol.CommandID
	// hasAsked is set once hasAskedEveryCollector has held for the first generation that lists this collector and has not ended.
	// hasAskedForcedSuccessor is set while it holds for the latest one, if that lacks an endorsement.
	hasAsked, hasAskedForcedSuccessor bool
	// lastFailure describes the latest request without an answer.
	lastFailure string
	// checkedAt is the uptime from which the sync timeout of node.MayLackCommand counts.
	checkedAt time.Duration
}

// GetCommandState is that of node.Settings.
func (r *Replicator) GetCommandState() node.CommandState {
	return node.CommandState(r.commands.state.Load())
}

// mayWithholdLongerRound reports whether the node must give no key for request yet. With its key the other keepers sign the draft,
// and then refuse the shorter rounds of the measurement in use, to which node.WithholdsChanges returns.
func (r *Replicator) mayWithholdLongerRound(request *protocol.RoundKeyRequest) bool {
	if r.GetCommandState() != node.MayLackCommand {
		return false
	}
	requested, inUse := node.FindApproved(r.Ledger.GetApprovals().Measurements, request.Measurement), r.Ledger.GetUsage(approval.Measurement).Witness
	return requested != nil && inUse != nil && requested.Schedule.RoundDuration > inUse.Measurement.Schedule.RoundDuration
}

// PollCommandIDs exchanges the IDs with each process of another collector once, and again after a command. It then obtains the commands
// that this node lacks from its siblings, or performs a reset.
func (r *Replicator) PollCommandIDs() error {
	if r.Ledger.IsReplaced() {
		return nil
	}
	if r.commands.sent == nil {
		r.commands.sent, r.commands.checkedAt = map[string]codec.Digest{}, r.Ledger.GetEnvironment().GetUptime()
	}
	defer r.updateCommandState()
	if err := r.exchangeWithReachableNodes(); err != nil {
		return err
	}
	if err := r.updateMissingIDs(); err != nil || len(r.commands.missing) == 0 {
		return err
	}
	view, readSlots, err := r.readDecisions()
	if err := cmp.Or(err, r.updateMissingIDs()); err != nil || len(r.commands.missing) == 0 || !canSignRound(view.own, append(readSlots, r.Slot)) {
		return err
	}
	reset, err := r.planReset(view)
	if err != nil {
		return err
	}
	reset.lostIDs = append(reset.lostIDs, r.commands.missing...)
	err = r.WithLock(func() error {
		dropped, err := reset.Apply()
		r.Ledger.GetEnvironment().Logger.Warn("the disk lacks a command that this collector has run, so the node has dropped what was pending",
			"measurements", dropped.Digests[approval.Measurement], "rosters", dropped.Digests[approval.Roster],
			"endorsement", dropped.HasEndorsement, "generations", len(dropped.Generations))
		return err
	})
	return cmp.Or(err, r.updateMissingIDs())
}

// listMissingCommands says why the node signs no change, if it has one.
func (r *Replicator) listMissingCommands() []node.Problem {
	settings := r.Ledger.GetEnvironment().GetSettings()
	hasNewSuccessor := settings.Generations.GetLatest().Start > max(r.Ledger.GetProgress().Descriptor, settings.Generations[0].Start)
	hasChange := len(settings.Measurements) > 1 || len(settings.Rosters) > 1 || hasNewSuccessor && r.GetCommandState() != node.WithholdsFiles
	if problem := r.commands.problem.Load(); problem != nil && (hasChange || problem == missingCommandProblem) {
		return []node.Problem{*problem}
	}
	return nil
}

var missingCommandProblem = &node.Problem{
	Kind:        node.CatchingUp,
	Description: "This node lacks a command of its operator that the other collectors know, so it signs no new file or successor.",
	Action:      "Start this collector's other nodes, and let this one write to approved_directory.",
}

// updateMissingIDs reads the records after the answers, since a command writes them before it publishes its ID.
func (r *Replicator) updateMissingIDs() error {
	c := &r.commands
	if len(c.missing) == 0 {
		return nil
	}
	known, err := r.loadCommandIDs()
	c.missing = slices.DeleteFunc(c.missing, known.contains)
	r.updateCommandState()
	return err
}

func (r *Replicator) updateCommandState() {
	c, env := &r.commands, r.Ledger.GetEnvironment()
	state := node.MayLackCommand
	var problem *node.Problem
	switch {
	case c.hasAsked && len(c.missing) == 0:
		state, c.checkedAt = node.HasEveryCommand, env.GetUptime()
	case env.GetUptime()-c.checkedAt < r.Ledger.GetTiming().SyncTimeout:
	case len(c.missing) > 0:
		state, problem = node.WithholdsChanges, missingCommandProblem
	default:
		state, problem = node.WithholdsChanges, &node.Problem{
			Kind:        node.CatchingUp,
			Description: "This node signs no new file or successor until it has asked every other collector for this one's commands." + c.lastFailure,
			Action:      "Let this node reach most nodes of each other collector.",
		}
		if c.hasAskedForcedSuccessor {
			state = node.WithholdsFiles
		}
	}
	c.problem.Store(problem)
	if c.state.Swap(int32(state)) != int32(state) {
		env.Wake()
	}
}

func (r *Replicator) exchangeWithReachableNodes() error {
	c, key := &r.commands, r.Key.Public()
	generations := r.Ledger.GetGenerations()
	latest, err := r.listLatestIDs()
	own, ownErr := r.resolveCollector(generations, key)
	if err := cmp.Or(err, ownErr); err != nil {
		return err
	}
	if !slices.EqualFunc(c.signed, latest, protocol.CommandID.IsSameCommand) {
		c.signed = r.signConfirmedIDs(own, latest)
	}
	active := generations[slices.Index(generations, generations.FindByRoundStart(r.Ledger.GetEnvironment().Now().Unix())):]
	var endpoints []network.Collector
	digests := map[string]codec.Digest{}
	for _, generation := range active {
		for _, collector := range generation.ListCollectors() {
			for _, peer := range r.Ledger.ListNodes(collector.PublicKey) {
				_, isListed := digests[peer.Address]
				digests[peer.Address] = codec.HashValue([]any{peer.Incarnation, c.signed})
				if collector.PublicKey != key && !isListed && peer.IsReachable && c.sent[peer.Address] != digests[peer.Address] {
					endpoints = append(endpoints, peer.Collector)
				}
			}
		}
	}
	for _, a := range r.exchangeIDs(endpoints, c.signed, r.Ledger.GetTiming().SyncTimeout) {
		if a.err != nil {
			c.lastFailure = fmt.Sprintf(" The latest failure was at %s: %v.", a.node.Name, a.err)
		} else {
			c.sent[a.node.Address] = digests[a.node.Address]
			c.missing = append(c.missing, a.response.IDs...)
		}
	}
	if index := slices.IndexFunc(active, func(generation *network.Generation) bool { return generation.HasCollector(key) }); index >= 0 {
		c.hasAsked = c.hasAsked || r.hasAskedEveryCollector(active[index])
	}
	c.hasAskedForcedSuccessor = !r.Ledger.GetEndorsedGenerations().IsCommitted(len(generations)-1) && r.hasAskedEveryCollector(generations.GetLatest())
	// While a collector is down no round is described, so the time until then must not make the node withhold its changes.
	isDown := func(other network.Collector) bool {
		return other.PublicKey != key && !r.Ledger.IsReachable(other.PublicKey)
	}
	isComplete := func(generation *network.Generation) bool {
		return !slices.ContainsFunc(generation.ListCollectors(), isDown)
	}
	if !c.hasDraft.Load() && !slices.ContainsFunc(active, isComplete) {
		c.checkedAt = r.Ledger.GetEnvironment().GetUptime()
	}
	return nil
}

// hasAskedEveryCollector reports whether generation lists this collector, and a majority of the nodes of each other has answered.
// Any one of those may be the only honest one, and a descriptor needs them all to run.
func (r *Replicator) hasAskedEveryCollector(generation *network.Generation) bool {
	for _, other := range generation.ListCollectors() {
		nodes := r.Ledger.ListNodes(other.PublicKey)
		var slots []int
		for _, peer := range nodes {
			if _, hasAnswered := r.commands.sent[peer.Address]; hasAnswered {
				slots = append(slots, peer.Slot)
			}
		}
		if other.PublicKey != r.Key.Public() && !isMajority(len(nodes), slots) {
			return false
		}
	}
	return generation.HasCollector(r.Key.Public())
}
