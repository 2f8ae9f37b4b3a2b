package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/textfile"
)

// RemoveRelays returns r without the relays that have one of the given names or public keys, or one of the given
// operators. It refuses those that match no relay.
func RemoveRelays(r *roster.Roster, namesAndKeys, operators []string) (*roster.Roster, error) {
	getIndexes := sync.OnceValue(r.IndexByKey)
	isRemoved := map[identity.PublicKey]bool{}
	var unmatched []string
	for _, text := range namesAndKeys {
		index := 0
		isListed := false
		if key, err := identity.ParsePublicKey(text); err == nil {
			index, isListed = getIndexes()[key]
		}
		if !isListed {
			index, isListed = r.FindName(text)
		}
		if isListed {
			isRemoved[r.Relays[index].PublicKey] = true
		} else {
			unmatched = append(unmatched, text)
		}
	}
	for _, operator := range operators {
		relays := r.ListRelaysOf(operator)
		if len(relays) == 0 {
			unmatched = append(unmatched, operator)
		}
		for _, relay := range relays {
			isRemoved[relay.PublicKey] = true
		}
	}
	if len(unmatched) > 0 {
		return nil, fmt.Errorf("nothing is removed, because no relay matches %s", formatSample(unmatched))
	}
	reduced := r.RemoveRelays(func(key identity.PublicKey) bool { return isRemoved[key] })
	if reduced.UnlistedWeights == nil {
		// No record holds the weight of these relays, so the file needs no trace of them.
		reduced.UnlistedRelays = r.UnlistedRelays
	}
	return reduced, nil
}

// formatSample quotes the first names, and counts the others.
func formatSample(names []string) string {
	const maxCount = 20
	text := strings.Trim(fmt.Sprintf("%.128q", names[:min(len(names), maxCount)]), "[]")
	if len(names) > maxCount {
		text += fmt.Sprintf(" and %d more", len(names)-maxCount)
	}
	return text
}

// Listing is a CSV file of the network's relays.
type Listing struct {
	Path     string
	Headings roster.Headings
	// Roles are the flags that ImportRoster keeps besides guard and exit.
	Roles roster.RoleSet
	// IsPartial is set if the file lacks some relays, and so does not tell the weight outside a roster.
	IsPartial bool
}

// ImportWeights returns r with the weights of listing, and writes which relays only one of the two lists.
func ImportWeights(output io.Writer, r *roster.Roster, listing Listing) (*roster.Roster, error) {
	path := listing.Path
	text, err := textfile.Read(path, MaxInputBytes)
	if err != nil {
		return nil, err
	}
	imported, err := r.ImportWeights(path, text, listing.Headings)
	if err != nil {
		return nil, err
	}
	if len(imported.Unlisted) > 0 {
		fmt.Fprintf(output, "! Outside the roster: %s.\n", formatSample(imported.Unlisted))
	}
	if listing.IsPartial {
		imported.Roster.UnlistedWeights = nil
	} else if len(imported.WithoutRoles) > 0 {
		fmt.Fprintf(output, "! The weight outside the roster is not recorded, so estimates will cover only the listed relays: "+
			"%s needs the column \"roles\" for %s.\n", path, formatSample(imported.WithoutRoles))
	}
	if len(imported.Unweighted) > 0 {
		fmt.Fprintf(output, "! Given the median weight, because %s does not list them: %s.\n", path, formatSample(imported.Unweighted))
	}
	return imported.Roster, nil
}

// ImportRoster returns a roster of the relays in listing, and writes what it has repaired.
func ImportRoster(output io.Writer, listing Listing) (*roster.Roster, error) {
	text, err := textfile.Read(listing.Path, MaxInputBytes)
	if err != nil {
		return nil, err
	}
	imported, repairs, err := roster.Import(listing.Path, text, listing.Headings, listing.Roles.List()...)
	if err != nil {
		return nil, err
	}
	if listing.IsPartial {
		imported.UnlistedWeights = nil
	}
	fmt.Fprintf(output, "Shared or invalid names, which now end in the start of the public key: %d\n", repairs.RenamedCount)
	fmt.Fprintf(output, "Missing operators, which count as the one operator %q: %d\n", roster.UnknownOperator, repairs.MissingOperatorCount)
	fmt.Fprintf(output, "Operators that were shortened, or merged with another spelling: %d\n", repairs.ChangedOperatorCount)
	fmt.Fprintf(output, "Roster: %s\n", difference.SummarizeRoster(imported))
	return imported, nil
}

// ResultSource is the part of results.Client that PruneRoster uses.
type ResultSource interface {
	ListRounds(ctx context.Context) ([]results.RoundEntry, error)
	FetchResult(ctx context.Context, id protocol.RoundID) (*results.View, error)
}

// PruneRoster returns r without the relays that each of the latest roundCount published results lists and
// excludes. It matches relays by public key, so it keeps a relay that was added or re-keyed meanwhile.
func PruneRoster(ctx context.Context, r *roster.Roster, source ResultSource, roundCount int) (*roster.Roster, error) {
	if roundCount < 1 {
		return nil, fmt.Errorf("absent round count is %d, expected at least 1", roundCount)
	}
	rounds, err := source.ListRounds(ctx)
	if err != nil {
		return nil, err
	}
	rounds = slices.DeleteFunc(rounds, func(round results.RoundEntry) bool { return round.State != results.StatePublished })
	if len(rounds) < roundCount {
		return nil, fmt.Errorf("the collector lists %s, fewer than the %d for which a relay must be absent",
			difference.FormatCount(len(rounds), "published round"), roundCount)
	}
	absenceCounts := map[identity.PublicKey]int{}
	for _, round := range rounds[len(rounds)-roundCount:] {
		view, err := source.FetchResult(ctx, round.RoundID())
		if err != nil {
			return nil, err
		}
		for index, inclusion := range view.Result.Proposal.Inclusions {
			if inclusion != protocol.Included {
				absenceCounts[view.Result.Roster.Relays[index].PublicKey]++
			}
		}
	}
	return r.RemoveRelays(func(key identity.PublicKey) bool { return absenceCounts[key] == roundCount }), nil
}

// PruneRosterAtTally returns r without the relays that the running tally is missing in its oldest open round.
// It needs no published result.
func PruneRosterAtTally(ctx context.Context, output io.Writer, r *roster.Roster, cfg *config.Config) (*roster.Roster, error) {
	if err := cfg.RequireRole(config.Tally); err != nil {
		return nil, err
	}
	report, err := status.Fetch(ctx, cfg)
	if err != nil {
		return nil, err
	}
	absence := report.Absence
	if absence == nil {
		return nil, fmt.Errorf("the tally is collecting for no round that has started, cannot reach one of its nodes, or has just returned and relays are still reconnecting. Its status is: %s", report.Headline)
	}
	fmt.Fprintf(output, "In round %s, the tally has no %s from %s.\n", absence.Round, absence.Message, difference.FormatCount(len(absence.Relays), "relay"))
	isAbsent := map[identity.PublicKey]bool{}
	for _, key := range absence.Relays {
		isAbsent[key] = true
	}
	return r.RemoveRelays(func(key identity.PublicKey) bool { return isAbsent[key] }), nil
}

// RepeatRemovals returns r without the relays that before lists and after, a result of before.RemoveRelays, does not.
func RepeatRemovals(r, before, after *roster.Roster) *roster.Roster {
	isRemoved := map[identity.PublicKey]bool{}
	remaining := after.Relays
	for index := range before.Relays {
		if key := before.Relays[index].PublicKey; len(remaining) > 0 && remaining[0].PublicKey == key {
			remaining = remaining[1:]
		} else {
			isRemoved[key] = true
		}
	}
	return r.RemoveRelays(func(key identity.PublicKey) bool { return isRemoved[key] })
}
