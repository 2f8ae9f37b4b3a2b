package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MinRoundsAhead is the least lead time of a proposed generation. Rounds are described up to 1.5 rounds ahead, so
// it leaves at least one round for endorsing.
const MinRoundsAhead = 3

// maxRoundsAhead is the longest lead time, during which no other change of collectors is possible.
const maxRoundsAhead = 10_000

// CreateNetwork writes a network file with one generation at path, which must not exist.
func CreateNetwork(output io.Writer, path, name string, entries []config.Entry) error {
	if err := textfile.ValidateComposed(name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	generation := &network.Generation{Name: name}
	if err := addEntries(generation, entries); err != nil {
		return err
	}
	chain := network.Chain{generation}
	if err := createNetworkFile(path, chain); err != nil {
		return err
	}
	DescribeChain(output, chain)
	return nil
}

func createNetworkFile(path string, chain network.Chain) error {
	text, err := config.EncodeNetwork(chain)
	if err != nil {
		return err
	}
	return config.CreateFile(path, text, 0o644)
}

// addEntries lets each entry replace the tally, or the keeper of the same name if there is one. A name that is
// new to the generation must have composed accents. Installed names keep their bytes, which endorsements cover.
func addEntries(generation *network.Generation, entries []config.Entry) error {
	for index, entry := range entries {
		for _, earlier := range entries[:index] {
			if earlier.Name == entry.Name || earlier.Role == config.Tally && entry.Role == config.Tally {
				return fmt.Errorf("entries %q and %q are both the tally or have the same name", earlier.Name, entry.Name)
			}
		}
		if err := config.ValidateNewAddresses(entry.ListAddresses()...); err != nil {
			return fmt.Errorf("entry %q: %w", entry.Name, err)
		}
		if err := textfile.ValidateComposed(entry.Name); err != nil && findByName(generation.ListCollectors(), entry.Name) < 0 {
			return fmt.Errorf("collector name %w", err)
		}
		switch keeperIndex := findByName(generation.Keepers, entry.Name); {
		case entry.Role == config.Tally:
			generation.Tally = entry.Collector
		case keeperIndex >= 0:
			generation.Keepers[keeperIndex] = entry.Collector
		default:
			generation.Keepers = append(generation.Keepers, entry.Collector)
		}
	}
	for _, entry := range entries {
		if err := checkAddressesAreUnused(entry.Collector, generation.ListCollectors()); err != nil {
			return err
		}
	}
	return nil
}

// checkAddressesAreUnused refuses a collector with an address of another one, since a process serves one key.
func checkAddressesAreUnused(collector network.Collector, collectors []network.Collector) error {
	for _, other := range collectors {
		for _, address := range other.ListAddresses() {
			if other.PublicKey != collector.PublicKey && slices.ContainsFunc(collector.ListAddresses(), func(own string) bool { return strings.EqualFold(own, address) }) {
				return fmt.Errorf("%q and %q both have the address %s: give each its own host or port", collector.Name, other.Name, address)
			}
		}
	}
	return nil
}

func findByName(collectors []network.Collector, name string) int {
	return slices.IndexFunc(collectors, func(collector network.Collector) bool { return collector.Name == name })
}

// Proposal describes how a successor differs from the latest generation.
type Proposal struct {
	Entries      []config.Entry
	RemovedNames []string
	// RoundsAhead is the least number of rounds from now to the successor's start.
	RoundsAhead int
}

// ProposeSuccessor writes the collector's network file, extended by a successor, to path, which must not exist.
// If the node is running, the successor has the addresses that it knows.
func ProposeSuccessor(ctx context.Context, output io.Writer, cfg *config.Config, path string, proposal Proposal, now time.Time) error {
	if proposal.RoundsAhead < MinRoundsAhead || proposal.RoundsAhead > maxRoundsAhead {
		return fmt.Errorf("successor would start %d rounds ahead, expected %d to %d", proposal.RoundsAhead, MinRoundsAhead, maxRoundsAhead)
	}
	settings, err := cfg.LoadSettings()
	if err != nil {
		return err
	}
	baseChain, err := selectBaseChain(cfg, settings.Chain, proposal, now)
	if err != nil {
		return err
	}
	previous := baseChain.GetLatest()
	roundSeconds := int64(findLongestRound(settings) / time.Second)
	successor := &network.Generation{
		Name: previous.Name, Previous: previous.ComputeDigest(), Tally: previous.Tally, Keepers: slices.Clone(previous.Keepers),
		Start: (now.Unix()/roundSeconds + 1 + int64(proposal.RoundsAhead)) * roundSeconds,
	}
	report, err := status.Fetch(ctx, cfg)
	if err != nil {
		return err
	}
	updateAddresses(successor, report.Nodes)
	unchanged := successor.ListCollectors()
	for _, name := range proposal.RemovedNames {
		index := findByName(successor.Keepers, name)
		if index < 0 {
			return fmt.Errorf("cannot remove %q: no keeper has that name", name)
		}
		successor.Keepers = slices.Delete(successor.Keepers, index, index+1)
	}
	if err := addEntries(successor, proposal.Entries); err != nil {
		return err
	}
	if slices.EqualFunc(successor.ListCollectors(), unchanged, network.Collector.Equal) {
		return errors.New("successor has the same collectors as the latest generation")
	}
	if err := checkAddressChanges(cfg, settings.Membership, successor, unchanged...); err != nil {
		return err
	}
	chain, err := baseChain.Append(successor)
	if err != nil {
		return err
	}
	if err := cmp.Or(checkAddedCollectors(cfg, chain), checkTransition(chain)); err != nil {
		return err
	}
	if err := createNetworkFile(path, chain); err != nil {
		return err
	}
	describeSuccessor(output, chain)
	return nil
}

// selectBaseChain returns the generations of installed that proposal extends. No keeper can withdraw while the tally does not
// answer, so a proposal of a new tally then replaces a started successor that cannot run.
func selectBaseChain(cfg *config.Config, installed network.Chain, proposal Proposal, now time.Time) (network.Chain, error) {
	latest, earlier := installed.GetLatest(), installed[:len(installed)-1]
	isNewTally := func(entry config.Entry) bool {
		return entry.Role == config.Tally && entry.PublicKey != earlier.GetLatest().Tally.PublicKey
	}
	if cfg.Role == config.Keeper && len(listMissingEndorsers(installed)) > 0 && slices.ContainsFunc(proposal.Entries, isNewTally) {
		if isAbandoned, err := isSuccessorAbandoned(cfg, installed, now); err != nil || isAbandoned {
			return earlier, err
		}
	}
	if latest.Start <= now.Unix() {
		return installed, nil
	}
	return nil, fmt.Errorf("generation %d starts at %s: propose the next change after that, or withdraw by installing the previous file while the tally answers", len(installed), config.FormatStart(latest))
}

// checkAddedCollectors refuses a latest generation that adds a collector with addresses that its membership would override.
// A membership outlives the collector's removal, and the withdrawal of a successor that has added it.
func checkAddedCollectors(cfg *config.Config, chain network.Chain) error {
	stored, err := loadStoredMemberships(cfg)
	if err != nil {
		return err
	}
	successor, earlier := chain.GetLatest(), chain[:len(chain)-1]
	for _, added := range successor.ListCollectors() {
		// Running nodes may still have the collector's last entry as version 0.
		membership := cmp.Or(stored[added.PublicKey], &network.Membership{Addresses: earlier.FindCollector(added.PublicKey, successor.Start).ListAddresses()})
		if !earlier.GetLatest().HasCollector(added.PublicKey) && !added.WithMembership(membership).Equal(added) {
			return fmt.Errorf("the successor adds %s at %q, but the earlier nodes of its key, %q, would stay: propose the change again with those addresses in its entry, or with a new key from kalcount init",
				added.Name, added.ListAddresses(), membership.Addresses)
		}
	}
	return nil
}

// checkAddressChanges refuses a successor that changes the addresses of one of collectors to a list that the collector's
// membership would override. installed is this node's own record, or nil.
func checkAddressChanges(cfg *config.Config, installed *network.Membership, successor *network.Generation, collectors ...network.Collector) error {
	stored, err := loadStoredMemberships(cfg)
	if err != nil {
		return err
	}
	for _, previous := range collectors {
		index := successor.FindCollector(previous.PublicKey)
		if index < 0 {
			continue
		}
		// Without another record, running nodes spread the present addresses as version 0.
		membership := &network.Membership{Addresses: previous.ListAddresses()}
		for _, record := range []*network.Membership{installed, stored[previous.PublicKey]} {
			if record.Supersedes(membership) && record.Verify(previous.PublicKey) == nil {
				membership = record
			}
		}
		next := successor.ListCollectors()[index]
		if !slices.Equal(next.ListAddresses(), previous.ListAddresses()) && !next.WithMembership(membership).Equal(next) {
			return fmt.Errorf("the successor moves %s to %q, but its nodes %q would stay: move them with kalcount node replace, or propose the change again at a running node, with those addresses",
				next.Name, next.ListAddresses(), membership.Addresses)
		}
	}
	return nil
}

// checkTransition checks that processes can serve the last two generations of chain at once: each process has
// one key, one role and its own address.
func checkTransition(chain network.Chain) error {
	previous, successor := chain[len(chain)-2], chain.GetLatest()
	for oldIndex, oldCollector := range previous.ListCollectors() {
		for newIndex, newCollector := range successor.ListCollectors() {
			sharedIndex := slices.IndexFunc(newCollector.ListAddresses(), func(address string) bool { return slices.Contains(oldCollector.ListAddresses(), address) })
			switch hasSameKey := oldCollector.PublicKey == newCollector.PublicKey; {
			case hasSameKey && (oldIndex == 0) != (newIndex == 0):
				return fmt.Errorf("%s has the key of %s: a key keeps its role", describeCollector(newIndex, newCollector), describeCollector(oldIndex, oldCollector))
			case !hasSameKey && sharedIndex >= 0:
				return fmt.Errorf("%s has a new key but the address %s, at which %s must run until its last round closes: choose another port",
					describeCollector(newIndex, newCollector), newCollector.ListAddresses()[sharedIndex], describeCollector(oldIndex, oldCollector))
			}
		}
	}
	return nil
}

// DescribeChain writes every generation with its collectors and endorsements.
func DescribeChain(output io.Writer, chain network.Chain) {
	for index, generation := range chain {
		fmt.Fprintf(output, "Generation %d of %s, digest %s\n", index+1, generation.Name, generation.ComputeDigest())
		for collectorIndex, collector := range generation.ListCollectors() {
			fmt.Fprintf(output, "  %s at %s, public key %s\n", describeCollector(collectorIndex, collector), formatAddresses(collector), collector.PublicKey)
		}
		if index > 0 {
			fmt.Fprintf(output, "  Starts at %s. %s\n", config.FormatStart(generation), describeEndorsements(chain[:index+1]))
		}
	}
}

func formatAddresses(collector network.Collector) string {
	return strings.Join(collector.ListAddresses(), " and ")
}

func describeSuccessor(output io.Writer, chain network.Chain) {
	successor := chain.GetLatest()
	fmt.Fprintf(output, "Generation %d of %s starts at %s, digest %s\n", len(chain), successor.Name, config.FormatStart(successor), successor.ComputeDigest())
	compareGenerations(output, chain[len(chain)-2], successor)
	fmt.Fprintln(output, describeEndorsements(chain))
}

func describeEndorsements(chain network.Chain) string {
	if names := listMissingEndorsers(chain); len(names) > 0 {
		return fmt.Sprintf("Not endorsed by %q, so relays do not accept it by themselves.", names)
	}
	return "Endorsed by every previous collector, so relays accept it by themselves."
}

// listMissingEndorsers returns the names of the collectors without a valid endorsement of the latest generation.
func listMissingEndorsers(chain network.Chain) (names []string) {
	if len(chain) < 2 {
		return nil
	}
	for index, collector := range chain[len(chain)-2].ListCollectors() {
		// Checking against a generation of this collector alone isolates its signature.
		successor := *chain.GetLatest()
		successor.Endorsements = successor.Endorsements[min(index, len(successor.Endorsements)):]
		if successor.VerifyEndorsements(&network.Generation{Tally: collector}) != nil {
			names = append(names, collector.Name)
		}
	}
	return names
}
