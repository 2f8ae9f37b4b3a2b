package control

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

type networkAnswer = answer[protocol.NetworkResponse]

// networkView is what a network command knows once it has read the collector's other nodes.
type networkView struct {
	NetworkFiles
	own      network.Collector
	siblings []networkAnswer
}

func (n *Node) askForNetwork(collector network.Collector) []networkAnswer {
	return askNodes[protocol.NetworkResponse](n, collector, new(protocol.NetworkRequest))
}

func (n *Node) askEndpointsForNetwork(endpoints []network.Collector, timeout time.Duration) []networkAnswer {
	return askEndpoints[protocol.NetworkResponse](n, endpoints, new(protocol.NetworkRequest), timeout)
}

// readNetwork copies the siblings' decisions, so that the command follows them.
func (n *Node) readNetwork() (view networkView, err error) {
	if view.NetworkFiles, err = n.LoadNetwork(); err != nil || view.Generations == nil {
		return view, err
	}
	if view.own, err = n.resolveCollector(view.Generations, n.Key.Public()); err != nil {
		return view, err
	}
	view.siblings = n.askForNetwork(view.own)
	for _, sibling := range view.siblings {
		if err := n.copyNetwork(sibling); err != nil {
			return view, err
		}
	}
	view.NetworkFiles, err = n.LoadNetwork()
	return view, err
}

// updateNetwork applies update to the node's files under the lock. The generation list is written before the record, so a reader that
// finds the tally's endorsement finished also finds the successor.
func (n *Node) updateNetwork(update func(*NetworkFiles) error) error {
	return n.WithLock(func() error { return n.updateLockedNetwork(update) })
}

func (n *Node) updateLockedNetwork(update func(*NetworkFiles) error) error {
	previous, err := n.LoadNetwork()
	if err != nil {
		return err
	}
	next := previous
	if err := update(&next); err != nil {
		return err
	}
	next.Committed = next.GetEndorsedGenerations().WithEndorsed(previous.GetEndorsedGenerations())
	next.AddCommits(previous.GetEndorsedGenerations())
	next.AddCommits(next.Committed)
	n.recordVersionBeforeMove(&next)
	if !hasEqualEncoding(next.Generations, previous.Generations) {
		if err := n.SaveGenerations(next.Generations); err != nil {
			return err
		}
	}
	return n.SaveNetworkRecord(next.Record)
}

// copyNetwork adopts the committed successors of any node that has answered, and the decision of a sibling.
func (n *Node) copyNetwork(source networkAnswer) error {
	files, err := n.LoadNetwork()
	if err != nil || source.err != nil || files.Generations.CountCommonGenerations(source.response.Generations) == 0 {
		return err
	}
	var latestResult int64
	merge := func(files *NetworkFiles) error {
		if source.node.PublicKey == n.Key.Public() {
			files.CommandIDs = joinIDs(files.CommandIDs, source.response.CommandIDs)
			if err := n.mergeDecision(files, source.response.Decision, latestResult); err != nil {
				return err
			}
		}
		return n.mergeCommitted(files, n.removeForeignMoves(files, source.response.Generations))
	}
	// Most polls find nothing new, and take no lock.
	merged := files
	if err := merge(&merged); err != nil || hasEqualEncoding(merged, files) {
		return err
	}
	// This node may have yet to fetch the results of a generation that the sibling drops.
	latestResult = n.fetchResultOfDropped(files.Generations, merged.Generations, 0)
	return n.updateNetwork(merge)
}

// removeForeignMoves cuts remote before a successor that moves this keeper from or to several nodes, unless its operator has endorsed
// that at one of its nodes. Whoever has one node's disk can sign an endorsement, and would receive the shares at the new address.
func (n *Node) removeForeignMoves(files *NetworkFiles, remote network.Generations) network.Generations {
	key := n.Key.Public()
	memberships, _ := n.listMemberships(key) // The network files' addresses are then the only ones.
	own := files.Generations.ResolveCollector(key, math.MaxInt64, memberships)
	if !files.Generations.HasKeeper(key) {
		return remote
	}
	for index := files.Generations.CountCommonGenerations(remote); index < len(remote); index++ {
		addresses := remote.ResolveCollector(key, remote[index].Start, memberships).ListAddresses()
		movesSiblings := !slices.Equal(addresses, own.ListAddresses()) && max(len(addresses), len(own.ListAddresses())) > 1
		if movesSiblings && !files.Decision.Endorsed.IsSameProposal(remote[index]) {
			return remote[:index]
		}
	}
	return remote
}

// mergeDecision keeps the generations with a certificate, or with the result of the round at the Unix time latestResult.
func (n *Node) mergeDecision(files *NetworkFiles, remote succession.Decision, latestResult int64) error {
	merged := files.Decision.Merge(remote)
	if hasEqualEncoding(merged, files.Decision) {
		return nil
	}
	endorsed := files.GetEndorsedGenerations()
	generations := succession.AppendCommitted(merged.Generations, endorsed)
	if files.Decision.Version.IncludesCommands(merged.Version) && !files.Decision.Version.Includes(merged.Version) {
		// Only a command changes an address, which the operator may have edited in this node's file.
		commonCount := files.Generations.CountCommonGenerations(generations)
		generations = slices.Concat(files.Generations[:commonCount], generations[commonCount:])
	}
	progress, err := ledger.ReadProgress(n.GetState(), files.Generations)
	if err != nil {
		return err
	}
	progress.Certificate = max(progress.Certificate, latestResult)
	if succession.CheckCertificates(files.Generations, generations, progress) != nil {
		// The sibling has missed a certificate. A later version makes it copy the generations that this node must keep.
		certified := succession.FindExtensiblePrefix(files.Generations, succession.Progress{Result: progress.Certificate})
		generations = files.Generations[:len(succession.AppendCommitted(certified, endorsed))]
		merged = merged.Advance(n.Slot)
		merged.Generations = generations
	}
	files.Decision, files.Generations = merged, generations
	return nil
}

func (n *Node) mergeCommitted(files *NetworkFiles, remote network.Generations) error {
	err := n.extendGenerations(files, succession.AppendCommitted(files.Generations, remote))
	known := files.GetEndorsedGenerations()
	if completed := known.WithEndorsed(remote); !slices.Equal(completed, known) {
		files.Committed = completed
	}
	return err
}

// extendGenerations is adoptGenerations if extended continues files.Generations.
func (n *Node) extendGenerations(files *NetworkFiles, extended network.Generations) error {
	if files.Generations.CountCommonGenerations(extended) < len(files.Generations) {
		return nil
	}
	return n.adoptGenerations(files, extended)
}

// adoptGenerations takes the successors of adopted that files.Generations lacks, unless they contradict a stored certificate.
func (n *Node) adoptGenerations(files *NetworkFiles, adopted network.Generations) error {
	commonCount := files.Generations.CountCommonGenerations(adopted)
	if commonCount == len(adopted) {
		return nil
	}
	progress, err := ledger.ReadProgress(n.GetState(), files.Generations)
	if err == nil && succession.CheckCertificates(files.Generations, adopted, progress) == nil {
		files.Generations = slices.Concat(files.Generations[:commonCount], adopted[commonCount:])
	}
	return err
}

// readProgress returns the progress of the rounds of generations, by this node and the siblings that have the same generation list.
func (n *Node) readProgress(view networkView, generations network.Generations) (succession.Progress, error) {
	progress, err := ledger.ReadProgress(n.GetState(), generations)
	for _, sibling := range listResponses(view.siblings) {
		if sibling.Generations.GetLatest().ComputeDigest() == generations.GetLatest().ComputeDigest() {
			progress.Descriptor = max(progress.Descriptor, sibling.Progress.Descriptor)
			progress.Certificate = max(progress.Certificate, sibling.Progress.Certificate)
			progress.Result = max(progress.Result, sibling.Progress.Result)
		}
	}
	return progress, err
}

// checkCertificates refuses a generation list that contradicts a certificate of this node or of a sibling, or a result that a collector
// of a dropped generation supplies. A collector that has left and stopped holds none of its successor's.
func (n *Node) checkCertificates(view networkView, generations network.Generations) error {
	progress, err := n.readProgress(view, view.Generations)
	if err != nil {
		return err
	}
	progress.Certificate = n.fetchResultOfDropped(view.Generations, generations, progress.Certificate)
	return succession.CheckCertificates(view.Generations, generations, progress)
}

// fetchResultOfDropped asks the collectors of the started elements of installed that replacement lacks for a result of those. It returns
// the start of the latest such round, and at least the Unix time certified.
func (n *Node) fetchResultOfDropped(installed, replacement network.Generations, certified int64) int64 {
	var endpoints []network.Collector
	for _, generation := range installed[installed.CountCommonGenerations(replacement):] {
		for _, entry := range generation.ListCollectors() {
			if certified < generation.Start && generation.Start <= n.Now().Unix() {
				entry, _ = n.resolveCollector(installed, entry.PublicKey) // The network file's addresses are then the only ones.
				endpoints = append(endpoints, entry.ListEndpoints()...)
			}
		}
	}
	return max(certified, n.fetchLatestResult(installed, endpoints...))
}

// fetchLatestResult returns the start of the latest round of which one of endpoints supplies a result that verifies with generations,
// or else 0. It asks all at once, because a sibling's command waits for this node only for copyTimeout. It uses the requests that a
// former collector may send too.
func (n *Node) fetchLatestResult(generations network.Generations, endpoints ...network.Collector) (latest int64) {
	for _, a := range askEndpoints[protocol.SyncResponse](n, endpoints, new(protocol.SyncRequest), probeTimeout) {
		if a.err != nil {
			continue
		}
		request := new(protocol.FetchRequest)
		for _, inventory := range a.response.Inventories {
			if inventory.HasResult() {
				request.Inventory.Times.ID = max(request.Inventory.Times.ID, inventory.Times.ID)
			}
		}
		if int64(request.Inventory.Times.ID) <= latest {
			continue
		}
		if fetched := askNode[protocol.Evidence](n, a.node, request, transferTimeout); fetched.err == nil {
			if round, _, err := protocol.VerifyResult(generations, fetched.response.Result); err == nil {
				latest = max(latest, int64(round.ID))
			}
		}
	}
	return latest
}

// storeDecision installs decision.Generations, and stores decision as the next after that of view, which it updates.
func (n *Node) storeDecision(view *networkView, decision succession.Decision) error {
	return n.updateNetwork(func(files *NetworkFiles) error {
		if !view.Decision.Version.Includes(files.Decision.Version) || len(files.Generations) != len(view.Generations) {
			return errors.New("the network file has changed during the command: repeat it")
		}
		if files.Generations != nil {
			files.CommandIDs = AppendID(files.CommandIDs, n.Now())
		}
		files.Decision = decision.Follow(files.Decision, n.Slot)
		files.Generations = decision.Generations
		view.NetworkFiles = *files
		return nil
	})
}

// waitForDecision is waitForCopies for the decision of view.
func (n *Node) waitForDecision(view networkView, isWithdrawal bool) error {
	own, err := n.resolveCollector(view.Generations, n.Key.Public())
	if err != nil {
		return err
	}
	return waitForCopies(n, view.Generations, own, change[protocol.NetworkResponse]{
		subject: "network file", request: new(protocol.NetworkRequest), isWithdrawal: isWithdrawal,
		isCopied: func(response *protocol.NetworkResponse) bool {
			return response.Decision.Version.Includes(view.Decision.Version)
		},
	})
}
