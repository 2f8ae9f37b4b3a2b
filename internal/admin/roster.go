package admin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/status"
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

// ParseRosterLines parses lines as CreateRelays returns them. It skips blank rows. A header row sets the
// delimiter and column order of the lines after it. Errors cite name.
func ParseRosterLines(name string, text []byte) (relays []roster.Relay, err error) {
	header := rosterHeader
	for index, line := range strings.Split(string(text), "\n") {
		if strings.Trim(line, ",; \t\r") == "" {
			continue
		}
		single, err := roster.Parse("", []byte(header+"\n"+line))
		switch {
		case err == nil:
			relays = append(relays, single.Relays...)
		case !isRosterHeader(line):
			_, cause, _ := strings.Cut(err.Error(), " ")
			return nil, fmt.Errorf("%s:%d: %s", name, index+1, cause)
		case strings.Contains(strings.ToLower(line), "weight"):
			return nil, fmt.Errorf("%s:%d: added relays get the median weight: remove the column weight, and set weights in the roster afterwards", name, index+1)
		default:
			header = line
		}
	}
	return relays, nil
}

// isRosterHeader reports whether line names a column and holds no digit, as a public key would.
func isRosterHeader(line string) bool {
	return strings.Contains(strings.ToLower(line), "public_key") && !strings.ContainsAny(line, "0123456789")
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
	slices.Sort(weights)
	if len(weights) > 0 {
		medianWeight = max(weights[len(weights)/2], 1)
	}
	extended := &roster.Roster{Relays: slices.Clone(r.Relays)}
	for _, relay := range additions {
		relay.Weight = 0
		if !isListed[relay] {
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
		return nil, fmt.Errorf("the collector lists %s, fewer than the %d for which a relay must be absent",
			formatCount(len(rounds), "published round"), roundCount)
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
	return removeRelays(r, func(key identity.PublicKey) bool { return absenceCounts[key] == roundCount }), nil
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
		return nil, fmt.Errorf("the tally is collecting for no round that has started. Its status is: %s", report.Headline)
	}
	fmt.Fprintf(output, "In round %s, the tally has no %s from %s.\n", absence.Round, absence.Message, formatCount(len(absence.Relays), "relay"))
	isAbsent := map[identity.PublicKey]bool{}
	for _, key := range absence.Relays {
		isAbsent[key] = true
	}
	return removeRelays(r, func(key identity.PublicKey) bool { return isAbsent[key] }), nil
}

func removeRelays(r *roster.Roster, isRemoved func(identity.PublicKey) bool) *roster.Roster {
	return &roster.Roster{Relays: slices.DeleteFunc(slices.Clone(r.Relays), func(relay roster.Relay) bool { return isRemoved(relay.PublicKey) })}
}
