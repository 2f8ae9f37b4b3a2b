package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// A node that is created from a backup or from a sibling lacks the withdrawals that its slot had stored. So the command copies from
// nodes that suffice to sign a round, one of which has each withdrawal. If too few answer, it performs a reset instead: it withdraws
// whatever the collector could still withdraw, and each decision of a sibling that was made without knowing the reset. So does a node
// that finds a command lost. See journal/reset-after-lost-nodes.md.

// Reset is a reset that a command has yet to apply.
type Reset struct {
	node *Node
	// generations is the installed list, of which the collector can no longer withdraw the first finalCount.
	generations network.Generations
	finalCount  int
	hasSiblings bool
	// lostIDs holds the IDs that the other collectors store. The reset stands in for their commands.
	lostIDs []protocol.CommandID
}

// DroppedDecisions is what a reset has withdrawn at its own node.
type DroppedDecisions struct {
	Digests        map[approval.Kind][]codec.Digest
	HasEndorsement bool
	// HasSiblings is set if the collector has other nodes, at which the reset may withdraw more.
	HasSiblings bool
	Generations network.Generations
}

// ReadSiblingsForRestore copies the siblings' decisions to a restored node. It returns nil if that has every withdrawal.
func (n *Node) ReadSiblingsForRestore() (*Reset, error) {
	view, readSlots, err := n.readDecisions()
	if err != nil {
		return nil, err
	}
	// A node that still runs in this slot can store a withdrawal until its copy starts.
	isRunning := n.Slot < len(view.own.ListEndpoints()) && n.isRunningAt(view.own.ListEndpoints()[n.Slot], n.Slot)
	if !isRunning && canSignRound(view.own, readSlots) {
		return nil, nil
	}
	return n.planReset(view)
}

// ReadSiblingsForReplacement copies the siblings' decisions to the source of a new node. It returns nil if that has every withdrawal.
func (n *Node) ReadSiblingsForReplacement() (*Reset, error) {
	memberships, membershipErr := n.LoadMemberships()
	view, readSlots, err := n.readDecisions()
	if err := cmp.Or(membershipErr, err); err != nil {
		return nil, err
	}
	// A node that another has replaced lacks what that has stored.
	installed := view.Generations.ResolveCollector(n.Key.Public(), n.Now().Unix(), memberships).ListAddresses()
	if n.Slot < len(installed) && slices.Index(view.own.ListAddresses(), installed[n.Slot]) == n.Slot {
		readSlots = append(readSlots, n.Slot)
	}
	if canSignRound(view.own, readSlots) {
		return nil, nil
	}
	return n.planReset(view)
}

// ReadSiblingsForAddition is ReadSiblingsForReplacement, but until the collector's first round the nodes that its entry lists
// have yet to be created, and so have lost nothing.
func (n *Node) ReadSiblingsForAddition() (*Reset, error) {
	reset, err := n.ReadSiblingsForReplacement()
	approvals, loadErr := n.LoadApprovals(approval.Measurement)
	if err := cmp.Or(err, loadErr); err != nil || approvals.InUse == (approval.Version{}) {
		return nil, err
	}
	return reset, nil
}

// readDecisions copies from the siblings, and returns the slots of those that have supplied everything. view.own has the latest
// addresses that any of them knows.
func (n *Node) readDecisions() (view networkView, readSlots []int, err error) {
	key := n.Key.Public()
	view, err = n.readNetwork()
	memberships, membershipErr := n.listMemberships(key)
	if err := cmp.Or(err, membershipErr); err != nil {
		return view, nil, err
	}
	for _, response := range listResponses(view.siblings) {
		memberships = memberships.Merge(key, response.Memberships...)
	}
	asked := view.own.ListAddresses()
	view.own = view.Generations.ResolveCollector(key, n.Now().Unix(), memberships)
	if !slices.Equal(view.own.ListAddresses(), asked) {
		view.siblings = n.askForNetwork(view.own)
	}
	for _, sibling := range view.siblings {
		if sibling.err != nil || sibling.response.Slot != sibling.slot {
			continue
		}
		if err := n.copyNetwork(sibling); err != nil {
			return view, nil, err
		}
		// A sibling with a corrupt text must not prevent the command.
		if isCopied, _ := n.copyAllApprovals(sibling.node); isCopied {
			readSlots = append(readSlots, sibling.slot)
		}
	}
	view.NetworkFiles, err = n.LoadNetwork()
	return view, readSlots, err
}

// planReset finds the generations of which network install would refuse the withdrawal.
func (n *Node) planReset(view networkView) (*Reset, error) {
	if _, err := ledger.ReadProgress(n.GetState(), view.Generations); err != nil {
		return nil, err
	}
	endorsed := view.GetEndorsedGenerations()
	count := len(view.Generations)
	for ; count > 1; count-- {
		previous := view.Generations[:count-1]
		isListed := slices.ContainsFunc(previous, func(generation *network.Generation) bool { return generation.HasCollector(n.Key.Public()) })
		if !isListed || endorsed.IsCommitted(count-1) || n.checkCertificates(view, previous) != nil {
			break
		}
	}
	reset := &Reset{node: n, generations: view.Generations, finalCount: count, hasSiblings: len(view.own.OtherAddresses) > 0}
	for _, response := range listResponses(n.exchangeIDs(n.listOtherEndpoints(view.Generations), nil, probeTimeout)) {
		reset.lostIDs = append(reset.lostIDs, response.IDs...)
	}
	return reset, nil
}

// Apply stores the reset. The caller holds the lock.
func (r *Reset) Apply() (dropped DroppedDecisions, _ error) {
	n, now := r.node, r.node.Now()
	dropped.HasSiblings = r.hasSiblings
	var isNewNetwork bool
	err := n.updateLockedNetwork(func(files *NetworkFiles) error {
		// A generation that the node has received since is final, or stems from a later command.
		final := files.Generations
		if r.generations.CountCommonGenerations(final) == len(final) && r.finalCount < len(final) {
			final = final[:len(succession.AppendCommitted(final[:r.finalCount], files.GetEndorsedGenerations()))]
		}
		isNewNetwork = len(files.Generations) == 1
		dropped.HasEndorsement, dropped.Generations = files.Decision.FindPending(final) != nil, files.Generations[len(final):]
		files.Decision, files.Generations = files.Decision.Reset(now.UnixNano(), final), final
		files.CommandIDs = joinIDs(files.CommandIDs, selectIDs(r.lostIDs, networkRecord))
		return nil
	})
	if err != nil {
		return dropped, err
	}
	dropped.Digests = map[approval.Kind][]codec.Digest{}
	for _, kind := range approval.Kinds {
		approvals, err := n.LoadApprovals(kind)
		if err != nil {
			return dropped, err
		}
		isValid := func(digest codec.Digest) bool {
			text, err := n.ReadText(kind, digest)
			if err == nil {
				_, err = kind.ParseExpected(string(kind), text, digest)
			}
			return err == nil
		}
		dropped.Digests[kind] = approvals.resetLog(now, approvals.findFileInUse(isNewNetwork, isValid))
		approvals.CommandIDs = joinIDs(approvals.CommandIDs, selectIDs(r.lostIDs, string(kind)))
		if err := n.SaveApprovals(kind, approvals, nil); err != nil {
			return dropped, err
		}
	}
	return dropped, nil
}

// findFileInUse returns InUse. For a collector that has signed no round, it has the digest of the file that was in use at its
// approval or, in a new network, of the first valid one.
func (a Approvals) findFileInUse(isNewNetwork bool, isValid func(codec.Digest) bool) approval.Version {
	inUse := a.InUse
	for _, entry := range slices.Backward(a.Log.ListPending(a.InUse)) {
		wasInUse := entry.KnownDigest == entry.Digest || entry.KnownDigest == codec.Digest{} && isNewNetwork
		if a.InUse == (approval.Version{}) && wasInUse && (inUse == approval.Version{} || isValid(entry.Digest)) {
			inUse.Digest = entry.Digest
		}
	}
	return inUse
}

// resetLog returns the digests of the files that are no longer pending.
func (a *Approvals) resetLog(now time.Time, inUse approval.Version) (dropped []codec.Digest) {
	dropped = a.ListSignable()
	a.ResetIDs = AppendID(a.ResetIDs, now)
	a.Log = a.Log.MarkUnconfirmed(inUse, a.GetEpoch())
	return slices.DeleteFunc(dropped, func(digest codec.Digest) bool { return slices.Contains(a.ListSignable(), digest) })
}

// GetEpoch returns the approval.Entry.Epoch of a new entry. ResetIDs has each reset that an entry's node knew, so an entry with
// a lower epoch was made without knowing one.
func (a Approvals) GetEpoch() int64 { return int64(len(a.ResetIDs)) }

// mergeLog adds the record of a sibling.
func (a *Approvals) mergeLog(sibling *protocol.ApprovalResponse) {
	a.ResetIDs, a.CommandIDs = joinIDs(a.ResetIDs, sibling.ResetIDs), joinIDs(a.CommandIDs, sibling.CommandIDs)
	a.Log = a.Log.Merge(sibling.Log).MarkUnconfirmed(a.InUse, a.GetEpoch())
}

// AwaitsCommand reports whether no approve command has followed the latest reset. The collector then follows no roster, because it may
// have lost the roster's withdrawal, or the approval from which its limits count.
func (a Approvals) AwaitsCommand() bool {
	return a.GetEpoch() > 0 && !slices.ContainsFunc(a.Log, func(entry approval.Entry) bool {
		return entry.Epoch == a.GetEpoch() && (entry.CommandID != 0 || entry.IsFollowed())
	})
}
