package web

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

func isPublished(entry results.RoundEntry) bool { return entry.State == results.StatePublished }

// loadSummaryIfPublished is loadSummary, but returns nil for a round that is not published.
func (s Source) loadSummaryIfPublished(entry results.RoundEntry) (*results.View, error) {
	if !isPublished(entry) {
		return nil, nil
	}
	view, err := s.loadSummary(entry.RoundID())
	if err == nil {
		view.LateDisputedCount = entry.LateDisputedCount
	}
	return view, err
}

// loadResultWithDisputes is loadResult with the disputes that came after the signature.
func (s Source) loadResultWithDisputes(id protocol.RoundID) (*results.View, error) {
	view, err := s.loadResult(id)
	if err != nil {
		return nil, err
	}
	rounds, _ := s.Ledger.ListRounds() // A collector that is catching up lists what it knows.
	for _, round := range rounds {
		if round.Times.ID == id && round.LateDisputes != nil {
			view.LateDisputes = *round.LateDisputes
			view.LateDisputedCount = round.LateDisputedCount
		}
	}
	return view, nil
}

// loadSummary returns the view of a published round without its relays.
func (s Source) loadSummary(id protocol.RoundID) (*results.View, error) {
	attested, err := s.Ledger.ReadSummary(id)
	if err != nil {
		return nil, err
	}
	round, summary, err := protocol.ParseSummary(s.GetGenerations(), attested.Body)
	if err != nil {
		return nil, err
	}
	view := results.NewView(round, &summary.Totals)
	view.Estimates = s.estimates
	return view, nil
}

func (s Source) loadResult(id protocol.RoundID) (*results.View, error) {
	data, err := s.Ledger.ReadResult(id)
	if err != nil {
		return nil, err
	}
	view, err := results.ParseStoredResult(s.GetGenerations(), data)
	if err == nil {
		view.Estimates = s.estimates
	}
	return view, err
}

// roundHistory is a list of rounds with the source of their results.
type roundHistory struct {
	Source
	entries []results.RoundEntry
}

// listPublished returns the last maxCount published rounds that start before end, oldest first.
func (h roundHistory) listPublished(end time.Time, maxCount int) (published []results.RoundEntry) {
	for _, entry := range slices.Backward(h.entries) {
		if len(published) < maxCount && isPublished(entry) && entry.Start.Before(end) {
			published = append(published, entry)
		}
	}
	slices.Reverse(published)
	return published
}

// loadRecent returns View.Recent for a round that starts at end.
func (h roundHistory) loadRecent(end time.Time) (recent []*results.View, err error) {
	for _, entry := range h.listPublished(end, results.RecentRoundCount) {
		view, err := h.loadSummary(entry.RoundID())
		if err != nil {
			return nil, err
		}
		recent = append(recent, view)
	}
	return recent, nil
}

// loadLatestSummary returns the view of the last published round that starts before end, with its Recent, or nil.
func (h roundHistory) loadLatestSummary(end time.Time) (*results.View, error) {
	latest := h.listPublished(end, 1)
	if len(latest) == 0 {
		return nil, nil
	}
	view, err := h.loadSummaryIfPublished(latest[0])
	if err == nil {
		view.Recent, err = h.loadRecent(latest[0].Start)
	}
	return view, err
}
