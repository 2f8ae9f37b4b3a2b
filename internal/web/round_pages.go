package web

import (
	"cmp"
	"net/url"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/results"
)

const (
	roundListLength = 60
	// maxRelayPreviewCount limits the included and the excluded relays that a round's page names.
	maxRelayPreviewCount = 20
	// An open round's frame reloads about refreshesPerRound times per round, within these limits.
	refreshesPerRound                    = 60
	minRefreshSeconds, maxRefreshSeconds = 2, 30
)

func computeRefreshSeconds(roundSeconds int64) int {
	return int(min(max(roundSeconds/refreshesPerRound, minRefreshSeconds), maxRefreshSeconds))
}

// roundRow is a round in a list. The counts are 0 unless it is published.
type roundRow struct {
	results.RoundEntry
	IncludedCount, RelayCount, DisputedCount int
}

func (p *pageRequest) buildRoundList() (any, error) {
	w, err := p.selectWindow(roundListLength, true)
	if err != nil {
		return nil, err
	}
	var rows []roundRow
	for _, entry := range slices.Backward(w.Entries) {
		row := roundRow{RoundEntry: entry}
		if view, err := p.loadSummaryIfPublished(entry); err != nil {
			return nil, err
		} else if view != nil {
			row = roundRow{entry, view.Totals.IncludedCount, view.Totals.RelayCount, view.CountDisputed()}
		}
		rows = append(rows, row)
	}
	return struct {
		page
		Window *window
		Rows   []roundRow
	}{p.newPage("Rounds", "/rounds"), w, rows}, nil
}

// roundStatus is the content of the frame that follows an open round. Only the frame reloads, because a reload of the
// page would reset the keyboard focus.
type roundStatus struct {
	Entry   results.RoundEntry
	Earlier *results.RoundEntry
	// Progress is set while this collector works on the round, and RefreshSeconds while the round is open.
	Progress       *node.RoundProgress
	RefreshSeconds int
}

func (p *pageRequest) findRoundStatus() (status roundStatus, err error) {
	id, err := parseRoundID(p.roundID)
	if err != nil {
		return status, err
	}
	timeline := p.listTimeline(id.Time().Add(time.Second), 2)
	if len(timeline) == 0 || timeline[len(timeline)-1].ID != p.roundID {
		return status, cmp.Or[error](p.catchUpError, notFoundError("no round starts at "+id.Time().Format(timeLayout)))
	}
	status.Entry = timeline[len(timeline)-1]
	if len(timeline) > 1 {
		status.Earlier = &timeline[0]
	}
	if entry := status.Entry; entry.IsOpen() {
		status.RefreshSeconds = computeRefreshSeconds(entry.End.Unix() - entry.Start.Unix())
		if index := slices.IndexFunc(p.health.Rounds, func(round node.RoundProgress) bool { return round.ID == p.roundID }); index >= 0 {
			status.Progress = &p.health.Rounds[index]
		}
	}
	return status, nil
}

func (p *pageRequest) buildProgressFrame() (any, error) { return p.findRoundStatus() }

type roundPage struct {
	page
	roundStatus
	Later *results.RoundEntry

	// The other fields are set if the round is published.
	Published          *published
	Thresholds         []privacy.Threshold
	Table              statisticTable
	Included, Excluded []relayRow
	ExcludedCount      int
	Form               searchForm
}

func (p *pageRequest) buildRoundPage() (any, error) {
	status, err := p.findRoundStatus()
	if err != nil {
		return nil, err
	}
	data := roundPage{page: p.newPage("Round of "+formatPeriod(status.Entry), "/rounds"), roundStatus: status}
	data.Later = results.FindNextRound(p.entries, status.Entry, p.now)
	if !isPublished(status.Entry) {
		return data, nil
	}
	view, err := p.loadResultWithDisputes(status.Entry.RoundID())
	if err != nil {
		return nil, err
	}
	if view.Recent, err = p.loadRecent(status.Entry.Start); err != nil {
		return nil, err
	}
	if data.Thresholds, err = view.Round.GetThresholds(view.Result.Roster); err != nil {
		return nil, err
	}
	relays, includedCount := listRelays(view, "")
	excluded, included := relays[:len(relays)-includedCount], relays[len(relays)-includedCount:]
	data.Published = newPublished(view)
	data.Table = p.buildStatisticTable(view, url.Values{"until": {p.roundID}})
	data.Included = included[:min(len(included), maxRelayPreviewCount)]
	data.Excluded = excluded[:min(len(excluded), maxRelayPreviewCount)]
	data.ExcludedCount = len(excluded)
	data.Form = searchForm{Action: p.url.Path + "/relays"}
	return data, nil
}
