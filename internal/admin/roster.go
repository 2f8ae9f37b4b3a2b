package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

const rosterHeader = "name,public_key,operator,roles"

func encodeRoster(r *roster.Roster) ([]byte, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err := r.WriteCSV(&text)
	return text.Bytes(), err
}

// LoadOptionalRoster returns an empty roster if no file exists at path.
func LoadOptionalRoster(path string) (*roster.Roster, error) {
	if isMissing(path) {
		return &roster.Roster{}, nil
	}
	return roster.Load(path)
}

// WriteRoster validates r and stores it at path, replacing any file there.
func WriteRoster(path string, r *roster.Roster) error {
	text, err := encodeRoster(r)
	if err != nil {
		return fmt.Errorf("%s is unchanged: %w", path, err)
	}
	return config.ReplaceFile(path, text)
}

// ParseRosterLines parses lines as CreateRelays returns them. It skips blank lines and headers. Errors cite name.
func ParseRosterLines(name string, text []byte) (relays []roster.Relay, err error) {
	for index, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || strings.EqualFold(line, rosterHeader) {
			continue
		}
		single, err := roster.Parse("", []byte(rosterHeader+"\n"+line))
		if err != nil {
			_, cause, _ := strings.Cut(err.Error(), " ")
			return nil, fmt.Errorf("%s:%d: %s", name, index+1, cause)
		}
		relays = append(relays, single.Relays...)
	}
	return relays, nil
}

// AddRelays returns r with the additions that it does not list already. Each gets the median weight of r.
// A conflicting name or key is left for Validate to refuse.
func AddRelays(r *roster.Roster, additions []roster.Relay) *roster.Roster {
	isListed := map[roster.Relay]bool{}
	var weights []uint64
	for _, relay := range r.Relays {
		weights = append(weights, relay.Weight)
		relay.Weight = 0
		isListed[relay] = true
	}
	medianWeight := uint64(1)
	if slices.Sort(weights); len(weights) > 0 {
		medianWeight = max(weights[len(weights)/2], 1)
	}
	extended := &roster.Roster{Relays: slices.Clone(r.Relays)}
	for _, relay := range additions {
		if relay.Weight = 0; !isListed[relay] {
			isListed[relay] = true
			relay.Weight = medianWeight
			extended.Relays = append(extended.Relays, relay)
		}
	}
	extended.Sort()
	return extended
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
		return nil, fmt.Errorf("the collector lists %d published rounds, fewer than the %d for which a relay must be absent", len(rounds), roundCount)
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
	isAbsent := func(relay roster.Relay) bool { return absenceCounts[relay.PublicKey] == roundCount }
	return &roster.Roster{Relays: slices.DeleteFunc(slices.Clone(r.Relays), isAbsent)}, nil
}
