package web

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/results"
)

const (
	historyPath = "/statistic.csv"
	// maxHistoryRoundCount bounds the search for a round that has the requested statistic and bins.
	maxHistoryRoundCount = 3660
	// A part of a history ends after the round with which it reaches one of these limits. They bound its work and its memory.
	maxPartRoundCount, maxPartSize = 256, 1 << 20
)

// historyEncoder builds the CSV of a statistic's rounds in parts, oldest first.
type historyEncoder struct {
	name string
	bins []string
	// The remaining rounds start in [next, end). Both are zero before the first part.
	next, end time.Time
}

func (h *handler) resolveHistory(request *http.Request) (resource, error) {
	query := request.URL.Query()
	encoder := &historyEncoder{name: query.Get("name")}
	// The empty bin stands for all.
	if !slices.Contains(query["bin"], "") {
		encoder.bins = slices.Compact(slices.Sorted(slices.Values(query["bin"])))
	}
	target, err := h.resolveWithRounds(request, encoder.encodePart)
	target.contentType = typeCSV
	target.fileName = encoder.name + ".csv"
	target.isDownload = true
	target.hasNextPart = func() bool { return encoder.next.Before(encoder.end) }
	return target, err
}

// selectPeriod sets next and end. It fails unless some round has the statistic and each bin.
func (e *historyEncoder) selectPeriod(p *pageRequest) error {
	w, err := p.selectWindow(maxHistoryRoundCount, false)
	if err != nil {
		return err
	}
	if _, _, err := p.findLatestWithBins(w, e.name, e.bins...); err != nil {
		return err
	}
	e.next = p.entries[0].Start
	e.end = w.Entries[len(w.Entries)-1].Start.Add(time.Second)
	return nil
}

func (e *historyEncoder) encodePart(p *pageRequest) (text []byte, err error) {
	if e.end.IsZero() {
		text = []byte(results.CSVHeader)
		err = e.selectPeriod(p)
	}
	// A CSV has no notice that could mark it as incomplete.
	if err := cmp.Or(p.catchUpError, err); err != nil {
		return nil, err
	}
	roundCount := 0
	for entry := range results.FillTimeline(p.entries, e.next, e.end, p.now) {
		if roundCount == maxPartRoundCount || len(text) >= maxPartSize {
			e.next = entry.Start
			return text, nil
		}
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return nil, err
		}
		text = results.AppendCSVRows(text, entry, view, e.name, e.bins)
		roundCount++
	}
	e.next = e.end
	return text, nil
}
