package web

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// A relay's history reads whole results, so a large roster shortens it to about maxHistoryRowCount roster rows.
const minRelayRoundCount, maxRelayRoundCount, maxHistoryRowCount = 3, 30, 1_000_000

// relayHistory is one relay's outcome in the rounds of a window, latest first.
type relayHistory struct {
	Relay                         roster.Relay
	Window                        *window
	Rounds                        []relayRound
	IncludedCount, PublishedCount int
}

// relayRound has an Outcome if the round is published and its roster lists the relay.
type relayRound struct {
	results.RoundEntry
	Outcome    relayOutcome
	IsIncluded bool
	// IsParticipationKnown is set for a round without a result whose missing relays the tally has recorded.
	IsParticipationKnown, IsMissing bool
}

// loadRelayHistory returns the history of the relay whose name or key is search, or nil if the window has none.
func (p *pageRequest) loadRelayHistory(search string, relayCount int) (*relayHistory, error) {
	w, err := p.selectWindow(min(max(maxHistoryRowCount/relayCount, minRelayRoundCount), maxRelayRoundCount), false)
	if err != nil {
		return nil, err
	}
	history := &relayHistory{Window: w}
	for _, entry := range slices.Backward(w.Entries) {
		round := relayRound{RoundEntry: entry}
		if isPublished(entry) {
			view, err := p.loadResult(entry.RoundID())
			if err != nil {
				return nil, err
			}
			if row, isListed := history.findRelay(view.Result, search); isListed {
				round.Outcome, round.IsIncluded = row.GetOutcome(), row.IsIncluded()
				history.PublishedCount++
			}
		}
		if round.IsIncluded {
			history.IncludedCount++
		}
		history.Rounds = append(history.Rounds, round)
	}
	if history.PublishedCount == 0 {
		return nil, nil
	}
	return history, p.addParticipation(history)
}

func (p *pageRequest) addParticipation(history *relayHistory) error {
	rounds, err := p.listRounds()
	for _, info := range rounds {
		if info.Participation == nil {
			continue
		}
		if index := slices.IndexFunc(history.Rounds, func(round relayRound) bool { return round.RoundID() == info.Times.ID }); index >= 0 {
			history.Rounds[index].IsParticipationKnown, history.Rounds[index].IsMissing = true, info.Participation.IsMissing(history.Relay.PublicKey)
		}
	}
	return err
}

// findRelay returns the history's relay in result. The first match of search fixes that relay, and earlier rounds then
// match its key, or else its name.
func (h *relayHistory) findRelay(result *protocol.Result, search string) (relayRow, bool) {
	if h.PublishedCount == 0 {
		rows, _ := listRelays(result, search)
		if len(rows) == 0 || rows[0].rank > rankName {
			return relayRow{}, false
		}
		h.Relay = *rows[0].Relay
	}
	index := slices.IndexFunc(result.Roster.Relays, func(relay roster.Relay) bool { return relay.PublicKey == h.Relay.PublicKey })
	if index < 0 {
		index = slices.IndexFunc(result.Roster.Relays, func(relay roster.Relay) bool { return relay.Name == h.Relay.Name })
	}
	if index < 0 {
		return relayRow{}, false
	}
	return relayRow{Relay: &h.Relay, Inclusion: result.Proposal.Inclusions[index]}, true
}
