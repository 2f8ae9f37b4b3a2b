package web

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	roundListLength = 60
	// maxRelayPreviewCount limits the included and the excluded relays that a round's page names.
	maxRelayPreviewCount = 20
	// An open round's page reloads about refreshesPerRound times per round, within these limits.
	refreshesPerRound                    = 60
	minRefreshSeconds, maxRefreshSeconds = 2, 30
)

// roundRow is a round in a list. The counts are 0 unless it is published.
type roundRow struct {
	results.RoundEntry
	IncludedCount, RelayCount int
}

func (p *pageRequest) buildRoundList() (any, error) {
	w, err := p.selectWindow(roundListLength, true)
	if err != nil {
		return nil, err
	}
	var rows []roundRow
	for _, entry := range slices.Backward(w.Entries) {
		row := roundRow{RoundEntry: entry}
		if entry.State == results.StatePublished {
			view, err := p.loadSummary(entry.RoundID())
			if err != nil {
				return nil, err
			}
			row.IncludedCount, row.RelayCount = view.Totals.IncludedCount, view.Totals.RelayCount
		}
		rows = append(rows, row)
	}
	return struct {
		page
		Window *window
		Rows   []roundRow
	}{p.newPage("Rounds", "/rounds"), w, rows}, nil
}

// relayRow is a relay of a published round.
type relayRow struct {
	*roster.Relay
	Inclusion protocol.Inclusion
}

// IsIncluded reports whether the relay's counts are in the totals.
func (r relayRow) IsIncluded() bool { return r.Inclusion == protocol.Included }

// DescribeInclusion returns the relay's outcome in words.
func (r relayRow) DescribeInclusion() string {
	return map[protocol.Inclusion]string{
		protocol.NotEnrolled:   "did not enroll",
		protocol.NoReport:      "sent no report by the deadline",
		protocol.InvalidReport: "sent an invalid report",
		protocol.Included:      "included",
	}[r.Inclusion]
}

// listRelays returns the relays whose name or operator contains search, in any letter case.
func listRelays(result *protocol.Result, search string) (included, excluded []relayRow) {
	search = strings.ToLower(search)
	for index, inclusion := range result.Proposal.Inclusions {
		row := relayRow{&result.Roster.Relays[index], inclusion}
		switch {
		case !strings.Contains(strings.ToLower(row.Name), search) && !strings.Contains(strings.ToLower(row.Operator), search):
		case row.IsIncluded():
			included = append(included, row)
		default:
			excluded = append(excluded, row)
		}
	}
	return included, excluded
}

type roundPage struct {
	page
	Entry          results.RoundEntry
	Earlier, Later *results.RoundEntry
	// Progress is set while this collector works on the round.
	Progress *node.RoundProgress

	// The other fields are set if the round is published.
	Published          *published
	Table              statisticTable
	Included, Excluded []relayRow
	ExcludedCount      int
	// Search is the initial text of the search form.
	Search string
}

func (p *pageRequest) buildRoundPage() (any, error) {
	id, err := parseRoundID(p.roundID)
	if err != nil {
		return nil, err
	}
	timeline := p.listTimeline(id.Time().Add(time.Second), 2)
	if len(timeline) == 0 || timeline[len(timeline)-1].ID != p.roundID {
		return nil, fmt.Errorf("%w: there is no round %s", errNotFound, id)
	}
	entry := timeline[len(timeline)-1]
	data := roundPage{page: p.newPage("Round of "+formatPeriod(entry), "/rounds"), Entry: entry}
	if len(timeline) > 1 {
		data.Earlier = &timeline[0]
	}
	for later := range results.FillTimeline(p.entries, entry.Start.Add(time.Second), p.now.AddDate(10, 0, 0), p.now) {
		data.Later = &later
		break
	}
	if entry.IsOpen() {
		data.RefreshSeconds = min(max(int(entry.End.Sub(entry.Start).Seconds())/refreshesPerRound, minRefreshSeconds), maxRefreshSeconds)
		if len(p.progress) > 0 {
			data.Progress = &p.progress[0]
		}
	}
	if entry.State != results.StatePublished {
		return data, nil
	}
	view, err := p.loadResult(id)
	if err != nil {
		return nil, err
	}
	included, excluded := listRelays(view.Result, "")
	data.Published, data.Table = newPublished(view), p.buildStatisticTable(view, url.Values{"until": {p.roundID}})
	data.Included, data.Excluded = included[:min(len(included), maxRelayPreviewCount)], excluded[:min(len(excluded), maxRelayPreviewCount)]
	data.ExcludedCount = len(excluded)
	return data, nil
}

func (p *pageRequest) buildRelayList() (any, error) {
	id, err := parseRoundID(p.roundID)
	if err != nil {
		return nil, err
	}
	view, err := p.loadResult(id)
	if err != nil {
		return nil, err
	}
	entry, search := newPublished(view).Entry, strings.TrimSpace(p.query.Get("search"))
	included, excluded := listRelays(view.Result, search)
	rows, links := selectPage(p, slices.Concat(excluded, included))
	return struct {
		page
		Entry                        results.RoundEntry
		Search                       string
		IncludedCount, ExcludedCount int
		Rows                         []relayRow
		Pager                        pager
	}{p.newPage("Relays of "+formatPeriod(entry), "/rounds"), entry, search, len(included), len(excluded), rows, links}, nil
}
