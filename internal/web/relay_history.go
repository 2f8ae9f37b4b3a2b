package web

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// A relay's history reads whole results, so a large roster shortens it to about maxHistoryRowCount roster rows.
	minRelayRoundCount, maxRelayRoundCount, maxHistoryRowCount = 3, 30, 1_000_000
	// maxSearchedRoundCount bounds the summaries that the search for a relay reads.
	maxSearchedRoundCount = 365
)

// relayHistory is one relay's outcome in the rounds of a window, latest first.
type relayHistory struct {
	Relay                         roster.Relay
	Rounds                        []relayRound
	IncludedCount, PublishedCount int
	// keys holds the relay's key in each result that has been read.
	keys []identity.PublicKey
}

// relayRound has an Outcome if the round is published and its roster lists the relay.
type relayRound struct {
	results.RoundEntry
	Outcome    relayOutcome
	IsIncluded bool
	IsDisputed bool
	// Namesake is set instead of Outcome if the roster has the relay's name and operator with another key.
	Namesake *relayRow
	// IsParticipationKnown is set for a round without a result whose missing relays the tally has recorded.
	// HasNoReport is set if the tally had confirmed no report at all.
	IsParticipationKnown, IsMissing, IsNamesakeMissing, HasNoReport bool
}

// addRelayHistory sets the window of data, and the history of the relay that its search names, or else of fallback, which may be nil.
func (p *pageRequest) addRelayHistory(data *relayListPage, fallback *relayRow, relayCount int) (err error) {
	length := min(max(maxHistoryRowCount/relayCount, minRelayRoundCount), maxRelayRoundCount)
	if data.Window, err = p.selectWindow(length, false); err != nil {
		return err
	}
	match, err := p.findExactMatch(data.Form.Search, data.Window, length)
	if match = cmp.Or(match, fallback); err != nil || match == nil {
		return err
	}
	// The links to other periods must stay with this relay, whoever has its name there.
	p.query.Set("search", match.PublicKey.String())
	p.query.Set("round", match.round.String())
	if entries := data.Window.Entries; !p.query.Has("until") && len(entries) > 0 && match.round < entries[0].RoundID() {
		p.query.Set("until", match.round.String())
	}
	if data.Window, err = p.selectWindow(length, false); err != nil {
		return err
	}
	// Without "until", the link to the latest rounds would lead to those around match.round again.
	if data.Window.Later == p.buildLink("until", "") {
		data.Window.Later += "&until="
	}
	data.Title = "Relay " + match.Name
	data.History, err = p.loadRelayHistory(match.Relay, data.Window)
	return err
}

// findExactMatch returns the relay whose name or key is search in the round that the query names, or else in the latest
// round up to the end of w that has one. It reads at most maxResultCount results, one per roster.
func (p *pageRequest) findExactMatch(search string, w *window, maxResultCount int) (match *relayRow, err error) {
	last := protocol.RoundID(w.end.Unix() - 1)
	if p.query.Get("round") != "" {
		if last, err = parseRoundID(p.query.Get("round")); err != nil {
			return nil, err
		}
	}
	isSearched := map[codec.Digest]bool{}
	for _, entry := range slices.Backward(p.listPublished((last + 1).Time(), maxSearchedRoundCount)) {
		view, err := p.loadSummary(entry.RoundID())
		if err != nil || len(isSearched) == maxResultCount {
			return nil, err
		}
		if isSearched[view.Round.Roster] {
			continue
		}
		isSearched[view.Round.Roster] = true
		if view, err = p.loadResultWithDisputes(entry.RoundID()); err != nil {
			return nil, err
		}
		if rows, _ := listRelays(view, search); len(rows) > 0 && rows[0].rank <= rankName {
			return &rows[0], nil
		}
	}
	return nil, nil
}

func (p *pageRequest) loadRelayHistory(relay *roster.Relay, w *window) (*relayHistory, error) {
	history := &relayHistory{Relay: *relay, keys: []identity.PublicKey{relay.PublicKey}}
	for _, entry := range slices.Backward(w.Entries) {
		round := relayRound{RoundEntry: entry}
		if row, err := p.loadRelayRow(history, entry); err != nil {
			return nil, err
		} else if row != nil && row.PublicKey != relay.PublicKey {
			round.Namesake = row
		} else if row != nil {
			round = relayRound{RoundEntry: entry, Outcome: row.GetOutcome(), IsIncluded: row.IsIncluded(), IsDisputed: row.IsDisputed}
			history.PublishedCount++
		}
		if round.IsIncluded {
			history.IncludedCount++
		}
		history.Rounds = append(history.Rounds, round)
	}
	// A lost round at either end of the window may have listed the relay under the key of the next result beyond it.
	for _, entry := range p.listAdjacentResults(w) {
		if _, err := p.loadRelayRow(history, entry); err != nil {
			return nil, err
		}
	}
	return history, p.addParticipation(history)
}

// listAdjacentResults returns the last published round before w and the first after it, as far as they exist.
func (p *pageRequest) listAdjacentResults(w *window) (adjacent []results.RoundEntry) {
	for _, entry := range p.entries {
		switch {
		case !isPublished(entry) || len(w.Entries) == 0:
		case entry.Start.Before(w.Entries[0].Start):
			adjacent = append(adjacent[:0], entry)
		case !entry.Start.Before(w.end):
			return append(adjacent, entry)
		}
	}
	return adjacent
}

func (p *pageRequest) addParticipation(history *relayHistory) error {
	rounds, err := p.listRounds()
	for _, info := range rounds {
		if info.Participation == nil {
			continue
		}
		if index := slices.IndexFunc(history.Rounds, func(round relayRound) bool { return round.RoundID() == info.Times.ID }); index >= 0 {
			round := &history.Rounds[index]
			round.IsParticipationKnown = true
			round.IsMissing = info.Participation.IsMissing(history.Relay.PublicKey)
			round.IsNamesakeMissing = slices.ContainsFunc(history.keys, info.Participation.IsMissing)
			round.HasNoReport = info.Participation.Role == roster.Common && info.Participation.ReportedCount == 0
		}
	}
	return err
}

// loadRelayRow returns the relay of a published round that has the key of the history's relay, or else its name and its
// operator, and records its key. It returns nil for any other round, or if there is no such relay.
func (p *pageRequest) loadRelayRow(h *relayHistory, entry results.RoundEntry) (*relayRow, error) {
	if !isPublished(entry) {
		return nil, nil
	}
	view, err := p.loadResultWithDisputes(entry.RoundID())
	if err != nil {
		return nil, err
	}
	relays := view.Result.Roster.Relays
	index := slices.IndexFunc(relays, func(relay roster.Relay) bool { return relay.PublicKey == h.Relay.PublicKey })
	if index < 0 && h.Relay.Operator != roster.UnknownOperator {
		index = slices.IndexFunc(relays, func(relay roster.Relay) bool {
			return relay.Name == h.Relay.Name && relay.Operator == h.Relay.Operator
		})
	}
	if index < 0 {
		return nil, nil
	}
	h.keys = append(h.keys, relays[index].PublicKey)
	return new(newRelayRow(view, index)), nil
}
