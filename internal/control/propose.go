package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Proposal describes a successor.
type Proposal struct {
	// Start is in Unix seconds.
	Start int64
	// RemovedNames lists keepers.
	RemovedNames []string
	// AddEntries adds or replaces collectors in a copy of the predecessor.
	AddEntries func(*network.Generation) error
	// IsForced permits a successor that replaces most collectors, or a generation without a result.
	IsForced bool
}

// Propose returns the collector's generations with a successor, which has the addresses that this node knows. It stores nothing new.
func (n *Node) Propose(proposal Proposal) (network.Generations, error) {
	view, err := n.readNetwork()
	if err != nil {
		return nil, err
	}
	progress, err := n.readProgress(view, view.Generations)
	if err != nil {
		return nil, err
	}
	base := succession.FindExtensiblePrefix(view.Generations, progress)
	successor, err := n.buildSuccessor(base, view.Generations.GetLatest(), proposal)
	if err != nil {
		return nil, err
	}
	if len(base) < len(view.Generations) {
		hasNewTally := view.Generations.FindEntryGeneration(successor.Tally.PublicKey, proposal.Start) == nil
		if !hasNewTally && !proposal.IsForced {
			return nil, fmt.Errorf("generation %d starts at %s and has no result yet: propose the next change after that; "+
				"if it cannot run, --force replaces it", len(base)+1, view.Generations[len(base)].FormatStart())
		}
		fmt.Fprintf(n.Output, "The successor replaces the installed generation %d, which has no result at this node.\n", len(base)+1)
	}
	generations, err := base.Append(successor)
	if err := cmp.Or(err, n.checkMoves(base, successor), succession.CheckTransition(base.GetLatest(), successor)); err != nil {
		return nil, err
	}
	if err := n.checkMissedGenerations(view, generations); err != nil {
		return nil, err
	}
	if err := succession.CheckOverlap(base.GetLatest(), successor); err != nil && !proposal.IsForced {
		return nil, fmt.Errorf("%w; if most are gone for good, use --force", err)
	} else if err != nil {
		fmt.Fprintln(n.Output, "Only kalcount network install accepts this file. If the replaced collectors return, a round can have two results.")
	}
	return generations, nil
}

// buildSuccessor applies proposal to the latest generation of base. latest is that generation, or one that the successor replaces.
func (n *Node) buildSuccessor(base network.Generations, latest *network.Generation, proposal Proposal) (*network.Generation, error) {
	previous := base.GetLatest()
	var current []network.Collector
	for _, entry := range previous.ListCollectors() {
		collector, err := n.resolveCollector(base, entry.PublicKey)
		if err != nil {
			return nil, err
		}
		current = append(current, collector)
	}
	successor := &network.Generation{
		Name: previous.Name, Start: proposal.Start, Previous: previous.ComputeDigest(), Tally: current[0], Keepers: slices.Clone(current[1:]),
	}
	for _, name := range proposal.RemovedNames {
		hasName := func(keeper network.Collector) bool { return keeper.Name == name }
		if !slices.ContainsFunc(slices.Concat(previous.Keepers, latest.Keepers), hasName) {
			return nil, fmt.Errorf("cannot remove %q: no keeper has that name", name)
		}
		successor.Keepers = slices.DeleteFunc(successor.Keepers, hasName)
	}
	if err := proposal.AddEntries(successor); err != nil {
		return nil, err
	}
	if latest == previous && slices.EqualFunc(successor.ListCollectors(), current, network.Collector.Equal) {
		return nil, errors.New("successor has the same collectors as the latest generation")
	}
	for _, collector := range successor.ListCollectors() {
		index := previous.FindCollector(collector.PublicKey)
		keepsAddresses := index >= 0 && slices.Equal(collector.ListAddresses(), current[index].ListAddresses())
		if !keepsAddresses && base.FindEntryGeneration(collector.PublicKey, proposal.Start) != nil {
			successor.Moved = append(successor.Moved, collector.PublicKey)
		}
	}
	return successor, nil
}

// checkMoves refuses to move a present collector to fewer nodes, because its open rounds need every slot.
func (n *Node) checkMoves(base network.Generations, successor *network.Generation) error {
	for _, moved := range successor.ListCollectors() {
		if !slices.Contains(successor.Moved, moved.PublicKey) || !base.GetLatest().HasCollector(moved.PublicKey) {
			continue
		}
		current, err := n.resolveCollector(base, moved.PublicKey)
		if err != nil {
			return err
		}
		if len(moved.OtherAddresses) < len(current.OtherAddresses) {
			return fmt.Errorf("the successor moves %s from %q to fewer addresses, %q: give each node an address, or use a new key",
				moved.Name, current.ListAddresses(), moved.ListAddresses())
		}
	}
	return nil
}
