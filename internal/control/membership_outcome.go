package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// ConfirmNodeChange waits until each sibling that answers has installed the saved change, and fails if a concurrent one has superseded
// it. A sibling installs nothing while its own command holds the lock, so of two commands at least one sees the other.
// The caller must not hold the lock.
func (n *Node) ConfirmNodeChange(planned NodeChange) error {
	files, err := n.LoadNetwork()
	if err != nil {
		return err
	}
	key := n.Key.Public()
	addresses := planned.Collector.ListAddresses()
	hasNewNode := func(records network.Memberships) bool {
		resolved := files.Generations.ResolveCollector(key, n.Now().Unix(), records)
		return slices.Index(resolved.ListAddresses(), addresses[planned.Slot]) == planned.Slot
	}
	// Siblings copy only from a running node. Without one, the new node announces the change at its start.
	isRunning := n.isRunningAt(planned.Collector.WithAddress(addresses[n.Slot]), n.Slot)
	latest := planned.Memberships
	_, copyErr := pollUntilCopied(n, planned.Collector, change[protocol.NetworkResponse]{
		subject: "list of nodes", request: new(protocol.NetworkRequest),
		isCopied: func(response *protocol.NetworkResponse) bool {
			latest = latest.Merge(key, response.Memberships...)
			isSibling := response.Slot != n.Slot && response.Slot != planned.Slot
			return !isRunning || !isSibling || !hasNewNode(latest) || hasNewNode(response.InstalledMemberships)
		},
	})
	known, err := n.listMemberships(key)
	if !hasNewNode(latest.Merge(key, known...)) {
		return fmt.Errorf("a concurrent command beside another node has changed the nodes of %s: repeat this one", planned.Collector.Name)
	}
	return cmp.Or(copyErr, err)
}

// CheckSiblingsKnowAddress refuses to move a keeper's node away from the address that a running majority has for it. Those nodes take
// an address only from a sibling that they call, so they would never learn it.
func (n *Node) CheckSiblingsKnowAddress(planned NodeChange) error {
	files, err := n.LoadNetwork()
	key := n.Key.Public()
	if err != nil || !files.Generations.HasKeeper(key) {
		return err
	}
	address := planned.Collector.ListAddresses()[n.Slot]
	var slots []int
	for _, a := range n.askForNetwork(planned.Collector) {
		if a.err == nil && !slices.Contains(a.response.Generations.ResolveCollector(key, n.Now().Unix(), a.response.Memberships).ListAddresses(), address) {
			slots = append(slots, a.slot)
		}
	}
	if canSignRound(planned.Collector, slots) {
		return fmt.Errorf("the nodes %d run, and would not learn the address %s: beside one of them, run kalcount node replace --index %d --address %[2]s",
			slots, address, n.Slot)
	}
	return nil
}

// isRunningAt reports whether a node of this collector answers at endpoint with the index slot.
func (n *Node) isRunningAt(endpoint network.Collector, slot int) bool {
	a := askNode[protocol.NetworkResponse](n, endpoint, new(protocol.NetworkRequest), probeTimeout)
	return a.err == nil && a.response.Slot == slot
}

// recordVersionBeforeMove updates that field of files. It orders a record before a move whatever the clock of its command was.
func (n *Node) recordVersionBeforeMove(files *NetworkFiles) {
	planned := files.Generations
	if len(planned) > 0 && files.Decision.FindPending(planned) != nil {
		planned = append(slices.Clone(planned), files.Decision.Endorsed)
	}
	if len(planned) < 2 {
		return
	}
	if moved := planned.FindAmendedGeneration(n.Key.Public(), math.MaxInt64); moved != nil && moved.Start > n.Now().Unix() {
		installed, _ := n.LoadMemberships() // The node's status reports an invalid file.
		for _, record := range installed {
			files.VersionBeforeMove = max(files.VersionBeforeMove, record.Version)
		}
	}
}

// keepLaterAddress signs this node's address again if a successor that the node lacked has ended its record, although the record is
// later than that successor's start. That follows a restore with --address from a backup that precedes the collector's move.
func (n *Node) keepLaterAddress() error {
	files, networkErr := n.LoadNetwork()
	installed, err := n.LoadMemberships()
	key, now := n.Key.Public(), n.Now().Unix()
	moved := files.Generations.FindAmendedGeneration(key, now)
	if err := cmp.Or(networkErr, err); err != nil || moved == nil {
		return err
	}
	var ended *network.Membership
	for _, generation := range files.Generations[:slices.Index(files.Generations, moved)] {
		if record := files.Generations.SelectMembership(key, generation.Start, installed...); record.Supersedes(ended) {
			ended = record
		}
	}
	// signAddresses takes the version from the clock.
	isLater := ended.Supersedes(files.Generations.SelectMembership(key, now, installed...)) && ended.Version >= uint64(time.Unix(moved.Start, 0).UnixMilli())
	if !isLater || ended.Version <= files.VersionBeforeMove || n.Slot >= len(ended.Addresses) {
		return nil
	}
	address := ended.Addresses[n.Slot]
	if slices.Contains(files.Generations.ResolveCollector(key, now, installed).ListAddresses(), address) {
		return nil
	}
	return n.WithLock(func() error {
		planned, err := n.PlanMove(address, Siblings{})
		if err != nil {
			return fmt.Errorf("the network file moves this node away from %s, and it cannot keep that address: %w", address, err)
		}
		fmt.Fprintf(n.Output, "Node %d keeps its later address. The nodes of %s are, from index 0, %q.\n", n.Slot, planned.Collector.Name, planned.Collector.ListAddresses())
		return n.SaveMemberships(planned.Memberships)
	})
}

// ReclaimAddress gives a restored collector of one node its address back, if the others report a later one at which nothing runs.
// A collector of several nodes gets it back with its next node replace.
func (n *Node) ReclaimAddress() error {
	files, networkErr := n.LoadNetwork()
	key, now := n.Key.Public(), n.Now().Unix()
	known, err := n.listMemberships(key)
	if err := cmp.Or(networkErr, err); err != nil {
		return err
	}
	own := files.Generations.ResolveCollector(key, now, known)
	if len(own.OtherAddresses) > 0 {
		return nil
	}
	others := n.listOtherEndpoints(files.Generations)
	for _, response := range listResponses(n.askEndpointsForNetwork(others, probeTimeout)) {
		// A record that is signed now would override a move that this node has yet to fetch.
		if moved := response.Generations.FindAmendedGeneration(key, now); slices.Index(response.Generations, moved) >= len(files.Generations) {
			return nil
		}
		known = known.Merge(key, response.Memberships...)
	}
	reported := files.Generations.ResolveCollector(key, now, known)
	if len(reported.OtherAddresses) > 0 || reported.Address == own.Address {
		return nil
	}
	return n.WithLock(func() error {
		planned, err := n.PlanMove(own.Address, Siblings{})
		if err != nil {
			// A restore that only tests the backup must succeed beside the running node.
			fmt.Fprintf(n.Output, "The other collectors keep using %s, and not this node at %s: %v.\n", reported.Address, own.Address, err)
			return nil
		}
		fmt.Fprintf(n.Output, "Once it starts, this node at %s replaces the one at %s.\n", own.Address, reported.Address)
		return n.SaveMemberships(planned.Memberships)
	})
}
