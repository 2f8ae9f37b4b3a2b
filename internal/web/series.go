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
	// A part of a series ends after the round with which it reaches one of these limits. They bound its work and its memory.
	maxPartRoundCount, maxPartSize = 400, 1 << 20
)

// seriesCursor builds a series in parts, oldest first. A part is a page of /v1/series, or a piece of the body of historyPath.
type seriesCursor struct {
	selection results.Selection
	encoder   results.SeriesEncoder
	// The remaining rounds start in [next, end). Both are zero before the first part.
	next, end time.Time
}

func newSeriesCursor(format results.Format, selection results.Selection) *seriesCursor {
	return &seriesCursor{selection: selection, encoder: results.NewSeriesEncoder(format, selection)}
}

func (c *seriesCursor) hasNextPart() bool { return c.next.Before(c.end) }

func (h *handler) resolveHistory(request *http.Request) (resource, error) {
	query := request.URL.Query()
	selection := results.Selection{Statistics: []string{query.Get("name")}}
	// The empty bin stands for all.
	if !slices.Contains(query["bin"], "") {
		selection.Bins = query["bin"]
	}
	cursor := newSeriesCursor(results.FormatCSV, selection)
	target, err := h.resolveWithRounds(request, cursor.encodePart)
	target.contentType = typeCSV
	target.fileName = query.Get("name") + ".csv"
	target.isDownload = true
	target.hasNextPart = cursor.hasNextPart
	return target, err
}

func (h *handler) resolveSeries(request *http.Request) (resource, error) {
	target, err := h.resolveWithRounds(request, func(p *pageRequest) ([]byte, error) {
		names := slices.DeleteFunc(slices.Clone(p.query["statistic"]), func(name string) bool { return name == "" })
		cursor := newSeriesCursor(results.FormatJSON, results.Selection{Statistics: names, Bins: p.query["bin"]})
		text, err := cursor.encodePart(p)
		if cursor.hasNextPart() {
			p.nextLink = p.buildLink("from", results.RoundEntry{Start: cursor.next}.RoundID().String())
		}
		if start := len(cursor.encoder.Header); len(text) > start {
			text = slices.Delete(text, start, start+len(cursor.encoder.Separator))
		}
		return append(text, cursor.encoder.Footer...), err
	})
	target.contentType = typeJSON
	target.isDownload = true
	return target, err
}

// selectPeriod sets next and end to the requested period, without the time before the first round and the rounds in progress.
func (c *seriesCursor) selectPeriod(p *pageRequest) error {
	from, to, err := results.ParsePeriod("", p.query.Get("from"), p.query.Get("to"))
	if err != nil {
		return invalidQueryError(err.Error())
	}
	w, err := p.selectWindow(1, false)
	if err != nil || len(w.Entries) == 0 {
		return err
	}
	c.next = slices.MaxFunc([]time.Time{from, p.entries[0].Start}, time.Time.Compare)
	c.end = w.Entries[0].Start.Add(time.Second)
	if !to.IsZero() && to.Before(c.end) {
		c.end = to
	}
	return nil
}

// checkSelection refuses a statistic or a bin that no round has, in whatever period, because it is probably misspelled.
func (c *seriesCursor) checkSelection(p *pageRequest) error {
	absent := c.selection
	published := p.listPublished(p.now.AddDate(10, 0, 0), maxHistoryRoundCount)
	for _, entry := range slices.Backward(published) {
		view, err := p.loadSummary(entry.RoundID())
		if err != nil {
			return err
		}
		view.KeepStatistics(c.selection.Statistics)
		if absent = absent.Subtract(view); absent.FormatFirst() == "" {
			return nil
		}
	}
	if absent.FormatFirst() == "" {
		return nil
	}
	return notFoundError("no published round has " + absent.FormatFirst())
}

func (c *seriesCursor) encodePart(p *pageRequest) (text []byte, err error) {
	if c.end.IsZero() {
		text = []byte(c.encoder.Header)
		err = cmp.Or(c.selectPeriod(p), c.checkSelection(p))
	}
	// A series has no notice that could mark it as incomplete.
	if err := cmp.Or(p.catchUpError, err); err != nil {
		return nil, err
	}
	roundCount := 0
	for entry := range results.FillTimeline(p.entries, c.next, c.end, p.now) {
		if roundCount == maxPartRoundCount || len(text) >= maxPartSize {
			c.next = entry.Start
			return text, nil
		}
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return nil, err
		}
		text = c.encoder.AppendRound(text, entry, view)
		roundCount++
	}
	c.next = c.end
	return text, nil
}
