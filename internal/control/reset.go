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
// whatever the collector could still withdraw, and each decision of a sibling that was made without knowing the reset.
// See journal/reset-after-lost-nodes.md.

// Reset is a reset that a command has yet to apply.
type Reset struct {
	node *Node
	// generations is the installed list, of which the collector can no longer withdraw the first finalCount.
	generations network.Generations
	finalCount  int
	readSlots   []int
	hasSiblings bool
	// clockLag is how far this machine's clock is behind the latest of the other nodes' clocks.
	clockLag time.Duration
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
		return nil, n.updateNetwork(func(files *NetworkFiles) error {
			files.SilentSlots = 0
			return nil
		})
	}
	return n.planReset(view, readSlots)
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
	// Nodes that have been silent since a reset know no decision that has followed it, so the reset need not be repeated.
	isCovered := true
	for slot := range view.own.ListAddresses() {
		isCovered = isCovered && (slices.Contains(readSlots, slot) || view.SilentSlots>>slot&1 != 0)
	}
	if isCovered || canSignRound(view.own, readSlots) {
		return nil, nil
	}
	return n.planReset(view, readSlots)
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

// ClearSilentSlot precedes the copy of this node's files for a new node in slot. The caller holds the lock.
func (n *Node) ClearSilentSlot(slot int) error {
	if files, err := n.LoadNetwork(); err != nil || files.SilentSlots>>slot&1 == 0 {
		return err
	}
	return n.updateLockedNetwork(func(files *NetworkFiles) error {
		files.SilentSlots &^= 1 << slot
		return nil
	})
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
func (n *Node) planReset(view networkView, readSlots []int) (*Reset, error) {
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
	return &Reset{n, view.Generations, count, readSlots, len(view.own.OtherAddresses) > 0, n.measureClockLag(view.Generations)}, nil
}

// measureClockLag serves the date of a reset, which must not precede a signed roster that it covers. A false answer can only make
// rosters wait for a person. The lag is in whole seconds, so that no answer gives two resets one ID.
func (n *Node) measureClockLag(generations network.Generations) (lag time.Duration) {
	const maxLag = 100 * 365 * 24 * time.Hour
	for _, response := range listResponses(askEndpoints[protocol.SyncResponse](n, n.listPresentEndpoints(generations), new(protocol.SyncRequest), probeTimeout)) {
		lag = max(lag, time.UnixMilli(response.Time).Sub(n.Now()))
	}
	return min(lag, maxLag).Round(time.Second)
}

// Apply stores the reset. The caller holds the lock.
func (r *Reset) Apply() (dropped DroppedDecisions, _ error) {
	n, resetID := r.node, r.node.Now().Add(r.clockLag).UnixNano()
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
		files.Decision, files.Generations = files.Decision.Reset(resetID, final), final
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
		dropped.Digests[kind] = approvals.resetLog(resetID, approvals.findFileInUse(isNewNetwork, isValid))
		if err := n.SaveApprovals(kind, approvals, nil); err != nil {
			return dropped, err
		}
	}
	// This comes last, so that a command which is interrupted earlier repeats the reset.
	return dropped, n.updateLockedNetwork(func(files *NetworkFiles) error {
		files.SilentSlots = ^uint32(1 << n.Slot)
		for _, slot := range r.readSlots {
			files.SilentSlots &^= 1 << slot
		}
		return nil
	})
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
func (a *Approvals) resetLog(resetID int64, inUse approval.Version) (dropped []codec.Digest) {
	dropped = a.ListSignable()
	a.Log = a.Log.MarkUnconfirmed(inUse, nil)
	a.addResets([]int64{max(resetID, a.GetEpoch()+1)})
	return slices.DeleteFunc(dropped, func(digest codec.Digest) bool { return slices.Contains(a.ListSignable(), digest) })
}

// addResets reports whether an element of resetIDs is new.
func (a *Approvals) addResets(resetIDs []int64) (hasNewID bool) {
	for _, resetID := range resetIDs {
		if index, isKnown := slices.BinarySearch(a.ResetIDs, resetID); !isKnown {
			a.ResetIDs = slices.Insert(slices.Clone(a.ResetIDs), index, resetID)
			a.ResetAt = max(a.ResetAt, resetID)
			hasNewID = true
		}
	}
	return hasNewID
}

// mergeLog adds the log of a sibling. A reset that one of the two nodes lacks withdraws the entries that only that node has.
func (a *Approvals) mergeLog(sibling *protocol.ApprovalResponse) {
	own, received := a.Log, sibling.Log
	if slices.ContainsFunc(a.ResetIDs, func(resetID int64) bool { return !slices.Contains(sibling.ResetIDs, resetID) }) {
		received = received.MarkUnconfirmed(a.InUse, a.Log)
	}
	if a.addResets(sibling.ResetIDs) {
		own = own.MarkUnconfirmed(a.InUse, sibling.Log)
	}
	a.Log = own.Merge(received)
	// A reset with a wrong date can put unconfirmed entries after a person's approval.
	if a.Log.FindLatest().IsUnconfirmed {
		a.ResetAt = a.GetEpoch()
	} else if slices.ContainsFunc(a.Log, approval.Entry.IsConfirmedBaseline) {
		a.ResetAt = 0
	}
}

// MayBeWithdrawn reports whether the collector may have lost a person's withdrawal of the roster with the given digest and date, in
// Unix nanoseconds.
func (a Approvals) MayBeWithdrawn(digest codec.Digest, signedAt int64) bool {
	return (signedAt <= a.ResetAt || a.Log.HasDroppedSince(signedAt)) && !slices.Contains(a.ListSignable(), digest)
}
