package web

import (
	"cmp"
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
	IsDisputed bool
	// IsParticipationKnown is set for a round without a result whose missing relays the tally has recorded.
	// HasNoReport is set if the tally had confirmed no report at all.
	IsParticipationKnown, IsMissing, HasNoReport bool
}

// loadRelayHistory returns the history of the relay whose name or key is search in the latest round that has one. If the
// window has none, it returns that of fallback, which may be nil, or else nil.
func (p *pageRequest) loadRelayHistory(search string, fallback *roster.Relay, relayCount int) (*relayHistory, error) {
	w, err := p.selectWindow(min(max(maxHistoryRowCount/relayCount, minRelayRoundCount), maxRelayRoundCount), false)
	if err != nil {
		return nil, err
	}
	relay, err := p.findExactMatch(w, search)
	if relay = cmp.Or(relay, fallback); err != nil || relay == nil {
		return nil, err
	}
	history := &relayHistory{Relay: *relay, Window: w}
	for _, entry := range slices.Backward(w.Entries) {
		round := relayRound{RoundEntry: entry}
		if isPublished(entry) {
			view, err := p.loadResult(entry.RoundID())
			if err != nil {
				return nil, err
			}
			if row, isListed := history.findRelay(view.Result); isListed {
				round.Outcome, round.IsIncluded, round.IsDisputed = row.GetOutcome(), row.IsIncluded(), row.IsDisputed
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
			round := &history.Rounds[index]
			round.IsParticipationKnown, round.IsMissing = true, info.Participation.IsMissing(history.Relay.PublicKey)
			round.HasNoReport = info.Participation.Role == 0 && info.Participation.ReportedCount == 0
		}
	}
	return err
}

func (p *pageRequest) findExactMatch(w *window, search string) (*roster.Relay, error) {
	for _, entry := range slices.Backward(w.Entries) {
		if !isPublished(entry) {
			continue
		}
		view, err := p.loadResult(entry.RoundID())
		if err != nil {
			return nil, err
		}
		if rows, _ := listRelays(view.Result, search); len(rows) > 0 && rows[0].rank <= rankName {
			return rows[0].Relay, nil
		}
	}
	return nil, nil
}

// findRelay returns the relay of result that has the key of the history's relay, or else its name and its operator.
func (h *relayHistory) findRelay(result *protocol.Result) (relayRow, bool) {
	index := slices.IndexFunc(result.Roster.Relays, func(relay roster.Relay) bool { return relay.PublicKey == h.Relay.PublicKey })
	if index < 0 {
		index = slices.IndexFunc(result.Roster.Relays, func(relay roster.Relay) bool {
			return relay.Name == h.Relay.Name && relay.Operator == h.Relay.Operator
		})
	}
	if index < 0 {
		return relayRow{}, false
	}
	return newRelayRow(result, index), true
}
