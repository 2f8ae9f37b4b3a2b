package admin

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/succession"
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
	generations := network.Generations{generation}
	if err := createNetworkFile(path, generations); err != nil {
		return err
	}
	PrintGenerations(output, generations)
	return nil
}

func createNetworkFile(path string, generations network.Generations) error {
	text, err := config.EncodeNetwork(generations)
	if err != nil {
		return err
	}
	return storage.CreateFile(path, text, 0o644)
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
		if err := succession.CheckAddressesAreUnused(entry.Collector, generation.ListCollectors()); err != nil {
			return err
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
	// IsForced is control.Proposal.IsForced.
	IsForced bool
}

// ProposeSuccessor writes the collector's network file, extended by a successor, to path, which must not exist.
func ProposeSuccessor(ctx context.Context, output io.Writer, cfg *config.Config, path string, proposal Proposal) error {
	if err := cfg.CheckOutputPath(path); err != nil {
		return err
	}
	if proposal.RoundsAhead < MinRoundsAhead || proposal.RoundsAhead > maxRoundsAhead {
		return fmt.Errorf("successor would start %d rounds ahead, expected %d to %d", proposal.RoundsAhead, MinRoundsAhead, maxRoundsAhead)
	}
	return runCommand(ctx, output, cfg, func(n *control.Node) error {
		roundSeconds, err := findLongestRoundSeconds(cfg)
		if err != nil {
			return err
		}
		generations, err := n.Propose(control.Proposal{
			Start:        (n.Now().Unix()/roundSeconds + 1 + int64(proposal.RoundsAhead)) * roundSeconds,
			RemovedNames: proposal.RemovedNames, IsForced: proposal.IsForced,
			AddEntries: func(successor *network.Generation) error { return addEntries(successor, proposal.Entries) },
		})
		if err != nil {
			return err
		}
		if err := createNetworkFile(path, generations); err != nil {
			return err
		}
		printSuccessor(output, generations)
		fmt.Fprintf(output, "Wrote %s, and installed nothing.\n", path)
		return nil
	})
}

// PrintGenerations writes every generation with its collectors and endorsements.
func PrintGenerations(output io.Writer, generations network.Generations) {
	for index, generation := range generations {
		fmt.Fprintf(output, "Generation %d of %s, digest %s\n", index+1, generation.Name, generation.ComputeDigest())
		for collectorIndex, collector := range generation.ListCollectors() {
			fmt.Fprintf(output, "  %s at %s, public key %s\n", difference.FormatCollector(collectorIndex, collector), difference.FormatAddresses(collector), collector.PublicKey)
		}
		if index > 0 {
			fmt.Fprintf(output, "  Starts at %s. %s\n", generation.FormatStart(), formatEndorsements(generations[:index+1]))
			printTransition(output, generations[index-1], generation)
		}
	}
}

func printSuccessor(output io.Writer, generations network.Generations) {
	successor := generations.GetLatest()
	fmt.Fprintf(output, "Generation %d of %s starts at %s, digest %s\n", len(generations), successor.Name, successor.FormatStart(), successor.ComputeDigest())
	difference.CompareGenerations(output, generations[len(generations)-2], successor)
	printTransition(output, generations[len(generations)-2], successor)
	fmt.Fprintln(output, formatEndorsements(generations))
}

func printTransition(output io.Writer, previous, successor *network.Generation) {
	for _, collector := range successor.ListCollectors() {
		if slices.Contains(successor.Moved, collector.PublicKey) {
			fmt.Fprintf(output, "  Moves %s to %s.\n", collector.Name, difference.FormatAddresses(collector))
		}
	}
	if len(successor.Moved) > 0 {
		fmt.Fprintf(output, "  With these moves, it has the digest %s\n", successor.ComputeDigestWithMoves())
	}
	if succession.CheckOverlap(previous, successor) != nil {
		fmt.Fprintln(output, "  Replaces at least half of the collectors, which could run a successor of their own.")
	}
}

func formatEndorsements(generations network.Generations) string {
	if names := generations.ListMissingEndorsers(); len(names) > 0 {
		return fmt.Sprintf("Not endorsed by %q, so relays do not accept it by themselves.", names)
	}
	return "Endorsed by every previous collector, so relays accept it by themselves."
}
