package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// NodeChange is the outcome of node add or node replace. It is in force once Memberships is saved.
type NodeChange struct {
	// Collector has the new addresses, and Slot is that of the new node.
	Collector   network.Collector
	Slot        int
	Memberships network.Memberships
}

// nodePlanner holds the collector's latest memberships. The installed ones of a restored node can be older.
type nodePlanner struct {
	*Node
	// generations is the installed one, and plannedGenerations also has the successor that the collector has endorsed.
	generations, plannedGenerations network.Generations
	memberships                     network.Memberships
	// reported also has the records that only other collectors know.
	reported network.Memberships
	// reportedGenerations extends generations by the moves that those know, and that a keeper of several nodes does not fetch.
	reportedGenerations network.Generations
	now                 int64
}

// Siblings is what an operator says of the other nodes of a keeper whose files precede its growth.
type Siblings struct {
	// Addresses is in slot order, and may be empty.
	Addresses []string
	// IsForced accepts addresses that differ from those that the other collectors report.
	IsForced bool
}

func (n *Node) newNodePlanner(newAddress string, siblings Siblings) (*nodePlanner, error) {
	key := n.Key.Public()
	files, networkErr := n.LoadNetwork()
	installed, installedErr := n.LoadMemberships()
	known, knownErr := n.listMemberships(key)
	if err := cmp.Or(networkErr, installedErr, knownErr); err != nil {
		return nil, err
	}
	p := &nodePlanner{Node: n, generations: files.Generations, plannedGenerations: files.Generations, reportedGenerations: files.Generations,
		memberships: known, now: n.Now().Unix()}
	if pending := files.Decision.FindPending(files.Generations); pending != nil && pending.Start > p.now {
		p.plannedGenerations = append(slices.Clone(p.generations), pending)
	}
	var others []network.Collector
	for _, generation := range p.plannedGenerations[slices.Index(p.generations, p.generations.FindByRoundStart(p.now)):] {
		for _, entry := range generation.ListCollectors() {
			records, err := n.listMemberships(entry.PublicKey)
			if err != nil {
				return nil, err
			}
			others = append(others, p.plannedGenerations.ResolveCollector(entry.PublicKey, max(p.now, generation.Start), records))
		}
	}
	if err := p.addSiblings(siblings.Addresses); err != nil {
		return nil, err
	}
	if err := p.learnMemberships(); err != nil {
		return nil, err
	}
	own := p.getCollector()
	newAddresses := slices.Clone(siblings.Addresses)
	if !slices.Contains(own.ListAddresses(), newAddress) {
		newAddresses = append(newAddresses, newAddress)
	}
	for _, address := range newAddresses {
		if err := succession.CheckAddressesAreUnused(own.WithAddress(address), others); err != nil {
			return nil, err
		}
	}
	if err := p.checkSiblings(siblings); err != nil {
		return nil, err
	}
	return p, p.reclaimSlot(p.generations.ResolveCollector(key, p.now, installed).ListAddresses()[n.Slot])
}

// addSiblings completes the list of a keeper whose files precede its growth. The record gets the lowest possible version, so that
// the record of a sibling that answers supersedes it.
func (p *nodePlanner) addSiblings(siblingAddresses []string) error {
	if len(siblingAddresses) == 0 {
		return nil
	}
	key := p.Key.Public()
	known := p.getCollector().ListAddresses()
	if !p.generations.HasKeeper(key) || len(known) >= network.ReplicaCount || p.Slot >= len(known) {
		return fmt.Errorf("--sibling is for the backup of a keeper with fewer than %d nodes, but this one lists %q", network.ReplicaCount, known)
	}
	if count := len(siblingAddresses); count < len(known) || count >= network.ReplicaCount {
		return fmt.Errorf("--sibling has the values %q, expected one for each other node: at least %d and at most %d", siblingAddresses, len(known), network.ReplicaCount-1)
	}
	addresses := slices.Insert(slices.Clone(siblingAddresses), p.Slot, known[p.Slot])
	version := uint64(1)
	for _, record := range p.memberships {
		version = max(version, record.Version+1)
	}
	p.memberships = p.memberships.Merge(key, p.generations.FindAmendedGeneration(key, p.now).SignMembership(p.Key, version, addresses))
	return network.ValidateAddresses(addresses)
}

// learnMemberships asks the siblings and the other collectors for later records. Whoever has one node's disk can sign a record, and would
// receive shares at its addresses. So a keeper adopts only its siblings' records, and supersedes any other.
func (p *nodePlanner) learnMemberships() error {
	key := p.Key.Public()
	merge := func(responses []*protocol.NetworkResponse) network.Memberships {
		merged := p.memberships
		for _, response := range responses {
			merged = merged.Merge(key, response.Memberships...)
		}
		return merged
	}
	siblings := listResponses(p.askForNetwork(p.getCollector()))
	p.memberships = merge(siblings)
	isKeeper := p.generations.HasKeeper(key)
	if isKeeper && len(siblings) > 0 {
		return nil
	}
	otherNodes := p.listOtherEndpoints(p.generations)
	others := listResponses(p.askEndpointsForNetwork(otherNodes, probeTimeout))
	p.reported = merge(others)
	for _, response := range others {
		if response.Generations.CountCommonGenerations(p.reportedGenerations) == len(p.reportedGenerations) {
			p.reportedGenerations = response.Generations
		}
	}
	if !isKeeper {
		p.memberships = p.reported
	}
	for _, instant := range p.listInstants() {
		own := p.plannedGenerations.ResolveCollector(key, instant, p.memberships).ListAddresses()
		reported := p.plannedGenerations.ResolveCollector(key, instant, slices.Concat(p.memberships, p.reported)).ListAddresses()
		if slices.Equal(own, reported) {
			continue
		}
		if len(own) < min(len(reported), network.ReplicaCount) {
			return fmt.Errorf("other collectors list this keeper's nodes as %q, but this node knows only %q: restore it with --sibling "+
				"for each other node; if an address is not yours, also re-key the collector", reported, own)
		}
		for slot, address := range reported {
			if !slices.Contains(own, address) && p.isRunning(slot, address) {
				return fmt.Errorf("node %d runs at %s, but this node knows only %q: if that node is yours, run the command beside it; "+
					"otherwise the identity key is stolen, so re-key the collector", slot, address, own)
			}
		}
		fmt.Fprintf(p.Output, "No other node of this keeper answers. Other collectors list its nodes as %q, and this node as %q.\n", reported, own)
		p.signAddresses(instant, own)
	}
	return nil
}

// checkSiblings refuses the addresses with which the new record would evict a node that the other collectors report.
func (p *nodePlanner) checkSiblings(siblings Siblings) error {
	own := p.getCollector().ListAddresses()
	reported := p.reportedGenerations.ResolveCollector(p.Key.Public(), p.now, p.reported).ListAddresses()
	var differenceErr error
	for _, address := range siblings.Addresses {
		ownIndex := slices.Index(own, address)
		if reportedIndex := slices.Index(reported, address); reportedIndex >= 0 && reportedIndex != ownIndex {
			return fmt.Errorf("--sibling makes %s node %d, but other collectors list it as node %d: name the siblings in index order",
				address, ownIndex, reportedIndex)
		} else if reportedIndex < 0 && ownIndex >= 0 && ownIndex < len(reported) && len(p.reported) > 0 && !siblings.IsForced {
			differenceErr = fmt.Errorf("--sibling makes %s node %d, but other collectors list %s: correct the address; "+
				"if theirs is not yours, add --force, and re-key the collector", address, ownIndex, reported[ownIndex])
		}
	}
	return differenceErr
}

// listInstants returns a Unix time for the entry in force, and one for that of the latest successor.
func (p *nodePlanner) listInstants() []int64 {
	return []int64{p.now, max(p.now, p.plannedGenerations.GetLatest().Start)}
}

// signAddresses adds a record for the entry at a Unix time, which supersedes every known one.
func (p *nodePlanner) signAddresses(instant int64, addresses []string) {
	// The time orders two commands beside different nodes, the second of which has not heard of the first.
	version := uint64(max(p.Now().UnixMilli(), 1))
	for _, known := range slices.Concat(p.memberships, p.reported) {
		version = max(version, known.Version+1)
	}
	key := p.Key.Public()
	p.memberships = p.memberships.Merge(key, p.plannedGenerations.FindAmendedGeneration(key, instant).SignMembership(p.Key, version, addresses))
}

func (p *nodePlanner) getCollector() network.Collector {
	return p.generations.ResolveCollector(p.Key.Public(), p.now, p.memberships)
}

// reclaimSlot gives this node its slot back if it stems from a backup that precedes its own replacement.
func (p *nodePlanner) reclaimSlot(ownAddress string) error {
	switch addresses := p.getCollector().ListAddresses(); {
	case p.Slot >= len(addresses):
		return fmt.Errorf("the nodes of %s are now %q, without node %d", p.getCollector().Name, addresses, p.Slot)
	case addresses[p.Slot] != ownAddress && p.isRunning(p.Slot, addresses[p.Slot]):
		return fmt.Errorf("the node at %s has replaced node %d at %s: run the command beside another node", addresses[p.Slot], p.Slot, ownAddress)
	}
	_, err := p.assignSlot(p.Slot, ownAddress)
	return err
}

func (p *nodePlanner) isRunning(slot int, address string) bool {
	return p.isRunningAt(p.getCollector().WithAddress(address), slot)
}

// assignSlot signs a membership for the entry in force, and one for that of a successor that moves the collector but leaves
// the node of slot where it was. slot is at most the number of nodes.
func (p *nodePlanner) assignSlot(slot int, address string) (NodeChange, error) {
	key := p.Key.Public()
	getAddress := func(addresses []string) string { return append(addresses, "")[min(slot, len(addresses))] }
	formerAddress := getAddress(p.getCollector().ListAddresses())
	for _, instant := range p.listInstants() {
		addresses := p.plannedGenerations.ResolveCollector(key, instant, p.memberships).ListAddresses()
		if address == formerAddress || slot > len(addresses) || getAddress(addresses) != formerAddress {
			continue
		}
		addresses = slices.Replace(addresses, slot, min(slot+1, len(addresses)), address)
		if err := network.ValidateAddresses(addresses); err != nil {
			return NodeChange{}, err
		}
		p.signAddresses(instant, addresses)
	}
	return NodeChange{p.getCollector(), slot, p.memberships}, nil
}

// PlanAddition gives address the next slot, or keeps the slot at which the collector lists it. The caller holds the lock.
func (n *Node) PlanAddition(address, role string, maxNodeCount int) (NodeChange, error) {
	p, err := n.newNodePlanner(address, Siblings{})
	if err != nil {
		return NodeChange{}, err
	}
	own := p.getCollector()
	addresses := own.ListAddresses()
	if slot := slices.Index(addresses, address); slot >= 0 {
		return p.replaceNode(slot, address)
	}
	if len(addresses) >= maxNodeCount {
		return NodeChange{}, fmt.Errorf("%s has %d nodes, the limit for a %s: to replace one, run kalcount node replace",
			own.Name, maxNodeCount, role)
	}
	// The new node is not running yet, so the others must make up each majority until it is.
	var stopped []string
	for _, sibling := range n.askForNetwork(own) {
		if sibling.err != nil || sibling.response.Slot != sibling.slot {
			stopped = append(stopped, sibling.node.Address)
		}
	}
	if len(stopped) > 0 {
		return NodeChange{}, fmt.Errorf("the nodes at %q do not answer, or have another node_index: start or replace each before you add a node, "+
			"so that a majority of the nodes stays available", stopped)
	}
	return p.assignSlot(len(addresses), address)
}

// PlanReplacement gives slot to a new node at address, which defaults to that of the slot. The caller holds the lock.
func (n *Node) PlanReplacement(slot int, address string) (NodeChange, error) {
	p, err := n.newNodePlanner(address, Siblings{})
	if err != nil {
		return NodeChange{}, err
	}
	return p.replaceNode(slot, address)
}

// PlanMove gives this node's own slot address, which defaults to the present one, unless the node runs there. The caller holds the lock.
func (n *Node) PlanMove(address string, siblings Siblings) (NodeChange, error) {
	p, err := n.newNodePlanner(address, siblings)
	if err != nil {
		return NodeChange{}, err
	}
	if p.isRunning(p.Slot, p.getCollector().ListAddresses()[p.Slot]) {
		return NodeChange{}, p.newRunningError(p.Slot)
	}
	return p.assignSlot(p.Slot, cmp.Or(address, p.getCollector().ListAddresses()[p.Slot]))
}

func (p *nodePlanner) newRunningError(slot int) error {
	return fmt.Errorf("node %d at %s is running: stop it first", slot, p.getCollector().ListAddresses()[slot])
}

func (p *nodePlanner) replaceNode(slot int, address string) (NodeChange, error) {
	addresses := p.getCollector().ListAddresses()
	switch {
	case slot < 0 || slot >= len(addresses):
		return NodeChange{}, fmt.Errorf("node index is %d, but the nodes of %s are, from index 0, %q", slot, p.getCollector().Name, addresses)
	case slot == p.Slot:
		return NodeChange{}, fmt.Errorf("the configuration belongs to node %d at %s itself: run the command beside another node", slot, addresses[slot])
	case p.isRunning(slot, addresses[slot]):
		return NodeChange{}, p.newRunningError(slot)
	}
	return p.assignSlot(slot, cmp.Or(address, addresses[slot]))
}

// copyMemberships keeps later records outside the state directory, for backups and for a start without that directory. It
// omits them if they give this node's slot to another address: the installed records are how a node knows its own.
func (n *Node) copyMemberships(generations network.Generations, received network.Memberships) error {
	key := n.Key.Public()
	installed, err := n.LoadMemberships()
	received = slices.DeleteFunc(slices.Clone(received), func(record *network.Membership) bool { return !installed.Accepts(record) || record.Version == 0 })
	if err != nil || len(received) == 0 {
		return err
	}
	own := generations.ResolveCollector(key, n.Now().Unix(), installed).ListAddresses()
	next := generations.ResolveCollector(key, n.Now().Unix(), installed.Merge(key, received...)).ListAddresses()
	if n.Slot >= len(own) || slices.Index(next, own[n.Slot]) != n.Slot {
		return nil
	}
	return n.WithLock(func() error {
		installed, err := n.LoadMemberships()
		if err != nil {
			return err
		}
		return n.SaveMemberships(installed.Merge(key, received...))
	})
}
