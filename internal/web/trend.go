package web

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/results"
)

// windowLengths lists the numbers of rounds that a chart links to. The last bounds the work of one page.
var windowLengths = []int{30, 90, 365}

// window is the period of a page's charts, which the query parameters "rounds" and "until" select.
type window struct {
	Entries []results.RoundEntry
	Lengths []windowLink
	// Earlier and Later link to the adjacent windows. An absent link is empty.
	Earlier, Later string
	// end is the instant before which the rounds of the window start.
	end time.Time
}

type windowLink struct {
	Length    int
	Link      string
	IsCurrent bool
}

// listTimeline returns the last maxCount rounds that start before end, including those that never started.
func (p *pageRequest) listTimeline(end time.Time, maxCount int) []results.RoundEntry {
	endIndex, _ := slices.BinarySearchFunc(p.entries, end, func(entry results.RoundEntry, end time.Time) int { return entry.Start.Compare(end) })
	entries := p.entries[max(endIndex-maxCount, 0):endIndex]
	if len(entries) == 0 {
		return nil
	}
	// An outage can be millions of short rounds long, so the walk starts no earlier than it has to.
	longestSeconds := int64(0)
	lastStart := max(min(end.Unix(), p.now.Unix()), entries[len(entries)-1].Start.Unix())
	for _, entry := range entries {
		longestSeconds = max(longestSeconds, entry.End.Unix()-entry.Start.Unix())
	}
	from := time.Unix(max(entries[0].Start.Unix(), lastStart-int64(maxCount)*longestSeconds), 0)
	var timeline []results.RoundEntry
	for entry := range results.FillTimeline(p.entries, from, end, p.now) {
		if (entry.State == results.StateNotRun || entry.State == string(ledger.Unconfirmed)) && p.catchUpError != nil {
			entry.State = results.StateUnknown
			entry.Reason = "this collector has not yet fetched the round from the others"
		}
		timeline = append(timeline[max(len(timeline)-maxCount+1, 0):], entry)
	}
	return timeline
}

// selectWindow returns the requested window of the given length. It drops the rounds in progress at its end unless
// keepsOpenRounds is set.
func (p *pageRequest) selectWindow(length int, keepsOpenRounds bool) (*window, error) {
	w := &window{end: p.now.AddDate(10, 0, 0)}
	if until := p.query.Get("until"); until != "" {
		id, err := parseRoundID(until)
		if err != nil {
			return nil, err
		}
		w.end = id.Time().Add(time.Second)
	}
	for _, entry := range slices.Backward(p.entries) {
		if keepsOpenRounds || !entry.IsInProgress() {
			break
		} else if entry.Start.Before(w.end) {
			w.end = entry.Start
		}
	}
	w.Entries = p.listTimeline(w.end, length)
	if len(w.Entries) == 0 {
		if p.query.Get("until") != "" {
			w.Later = p.buildLink("until", "")
		}
		return w, nil
	}
	first, last := w.Entries[0], w.Entries[len(w.Entries)-1]
	if p.entries[0].Start.Before(first.Start) {
		w.Earlier = p.buildLink("until", (first.RoundID() - 1).String())
	}
	if later := time.Unix(last.Start.Unix()+int64(length)*(last.End.Unix()-last.Start.Unix()), 0); p.query.Get("until") != "" && later.Before(p.now) {
		w.Later = p.buildLink("until", results.RoundEntry{Start: later}.RoundID().String())
	} else if p.query.Get("until") != "" {
		w.Later = p.buildLink("until", "")
	}
	return w, nil
}

func (p *pageRequest) selectChartWindow() (*window, error) {
	length, _ := strconv.Atoi(p.query.Get("rounds"))
	if length < 1 {
		length = windowLengths[0]
	}
	length = min(length, slices.Max(windowLengths))
	w, err := p.selectWindow(length, false)
	if err != nil {
		return nil, err
	}
	for _, option := range windowLengths {
		w.Lengths = append(w.Lengths, windowLink{option, p.buildLink("rounds", strconv.Itoa(option)), option == length})
	}
	return w, nil
}

// point is one round of a trend. It has a figure if Absence is empty.
type point struct {
	figure
	Entry   results.RoundEntry
	Absence string
	// isUnmeasured marks a published round whose measurement lacks the statistic or the bin.
	isUnmeasured bool
	// definition differs between rounds whose values are not comparable.
	definition string
}

// trend is one bin of one statistic over a window.
type trend struct {
	name, bin string
	isBytes   bool
	points    []point
}

// walkRounds calls visit with each round of w and its view, which is nil unless it is published. It reads each summary once.
func (p *pageRequest) walkRounds(w *window, visit func(results.RoundEntry, *results.View)) error {
	recent, err := p.loadRecent(w.Entries[0].Start)
	if err != nil {
		return err
	}
	for _, entry := range w.Entries {
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return err
		} else if view == nil {
			visit(entry, nil)
			continue
		}
		view.Recent = recent
		visit(entry, view)
		view.Recent = nil // It would keep all earlier views in memory.
		recent = append(slices.Delete(recent, 0, max(len(recent)+1-results.RecentRoundCount, 0)), view)
	}
	return nil
}

func (t *trend) extractPoint(entry results.RoundEntry, view *results.View) point {
	if view == nil {
		return point{Entry: entry, Absence: entry.ExplainAbsence()}
	}
	if statistic := view.FindStatistic(t.name); statistic != nil && statistic.IsWithheld {
		return point{Entry: entry, Absence: "withheld: " + statistic.ExplainWithholding()}
	}
	statistic, binIndex := view.FindValue(t.name, t.bin)
	if statistic == nil {
		return point{Entry: entry, Absence: "not in this round's measurement", isUnmeasured: true}
	}
	t.isBytes = statistic.IsInBytes()
	definition := fmt.Sprint(statistic.GetDefinition(binIndex), statistic.Scale)
	return point{figure: newFigure(view, statistic, binIndex), Entry: entry, definition: definition}
}

// gap is a run of consecutive rounds that have no result for the same reason.
type gap struct {
	First, Last results.RoundEntry
	Count       int
}

// ListGaps returns the window's gaps, latest first.
func (w *window) ListGaps() (gaps []gap) {
	for index, entry := range slices.Backward(w.Entries) {
		if entry.State == results.StatePublished {
			continue
		}
		if next := index + 1; next < len(w.Entries) && w.Entries[next].State == entry.State && w.Entries[next].Reason == entry.Reason {
			gaps[len(gaps)-1].First = entry
			gaps[len(gaps)-1].Count++
		} else {
			gaps = append(gaps, gap{entry, entry, 1})
		}
	}
	return gaps
}
