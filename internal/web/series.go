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
	// maxPartRoundCount bounds the work of one part of a series.
	maxPartRoundCount = 400
)

// seriesCursor is a position in a series, which is built in parts, oldest round first.
type seriesCursor struct {
	selection results.Selection
	encoder   results.SeriesEncoder
	// The remaining rounds start in [next, end). row is the next row of the first of them.
	next, end time.Time
	row       results.Cursor
}

func newSeriesCursor(format results.Format, selection results.Selection) *seriesCursor {
	return &seriesCursor{selection: selection, encoder: results.NewSeriesEncoder(format, selection)}
}

func (h *handler) resolveHistory(request *http.Request) (resource, error) {
	query := request.URL.Query()
	if query.Get("name") == "" {
		return resource{}, invalidQueryError(`query parameter "name" is missing, expected the name of a statistic`)
	}
	selection := results.Selection{Statistics: []string{query.Get("name")}}
	// The empty bin stands for all.
	if !slices.Contains(query["bin"], "") {
		selection.Bins = query["bin"]
	}
	target, err := h.resolveWithRounds(request, func(p *pageRequest) (bodyPart, error) {
		cursor := newSeriesCursor(results.FormatCSV, selection)
		text, err := cursor.encodeFirstPart(p)
		return cursor.finishPart(p, text), err
	})
	target.contentType = typeCSV
	target.fileName = query.Get("name") + ".csv"
	target.isDownload = true
	return target, err
}

// resolveSeries returns one page, which ends with the round in which its first part ends.
func (h *handler) resolveSeries(request *http.Request) (resource, error) {
	target, err := h.resolveWithRounds(request, func(p *pageRequest) (bodyPart, error) {
		names := slices.DeleteFunc(slices.Clone(p.query["statistic"]), func(name string) bool { return name == "" })
		cursor := newSeriesCursor(results.FormatJSON, results.Selection{Statistics: names, Bins: p.query["bin"]})
		text, err := cursor.encodeFirstPart(p)
		pageEnd, nextLink := cursor.next, ""
		if cursor.row != (results.Cursor{}) {
			pageEnd = pageEnd.Add(time.Second)
		}
		for entry := range results.FillTimeline(p.entries, pageEnd, cursor.end, p.now) {
			nextLink = p.buildLink("from", entry.ID)
			break
		}
		cursor.end = pageEnd
		part := cursor.finishPart(p, text)
		part.nextLink = nextLink
		return part, err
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

func (c *seriesCursor) encodeFirstPart(p *pageRequest) ([]byte, error) {
	periodErr := c.selectPeriod(p)
	if err := cmp.Or(p.catchUpError, periodErr, c.checkSelection(p)); err != nil {
		return nil, err
	}
	text, err := c.appendPart(p, []byte(c.encoder.Header))
	if start := len(c.encoder.Header); len(text) > start {
		text = slices.Delete(text, start, start+len(c.encoder.Separator))
	}
	return text, err
}

// appendPart appends the next rows to text, and advances c.
func (c *seriesCursor) appendPart(p *pageRequest, text []byte) ([]byte, error) {
	// A series has no notice that could mark it as incomplete.
	if p.catchUpError != nil {
		return nil, p.catchUpError
	}
	roundCount := 0
	for entry := range results.FillTimeline(p.entries, c.next, c.end, p.now) {
		if c.next = entry.Start; roundCount == maxPartRoundCount || len(text) >= maxPartSize {
			return text, nil
		}
		view, err := p.loadSummaryIfPublished(entry)
		if err != nil {
			return nil, err
		}
		var nextRow *results.Cursor
		if text, nextRow = c.encoder.AppendPart(text, entry, view, c.row, maxPartSize); nextRow != nil {
			c.row = *nextRow
			return text, nil
		}
		c.row = results.Cursor{}
		roundCount++
	}
	c.next = c.end
	return text, nil
}

// finishPart returns text with the footer, or else with the builder of the part at c, which must not change afterwards.
func (c *seriesCursor) finishPart(p *pageRequest, text []byte) bodyPart {
	if !c.next.Before(c.end) {
		return bodyPart{data: append(text, c.encoder.Footer...)}
	}
	return bodyPart{data: text, buildNext: p.newBuilder(func(p *pageRequest) (bodyPart, error) {
		cursor := *c
		text, err := cursor.appendPart(p, nil)
		return cursor.finishPart(p, text), err
	})}
}
