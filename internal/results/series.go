package results

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/protocol"
)

// ballastSize raises the garbage collector's heap goal during a series. The live heap is so small that a collection
// would otherwise start every few rounds and stall all fetches. See journal/finalize.md.
const ballastSize = 32 << 20

// SeriesOptions selects the rows of a time series.
type SeriesOptions struct {
	// The series has the rounds that start in [From, To). A zero From is the first round, and a zero To is now.
	From, To time.Time
	Format   Format
	// Statistics and Bins are those of a Selection.
	Statistics, Bins []string
	// VerifyFully fetches and verifies whole results, which gives a guarantee that rests on the signatures of all
	// collectors instead of a majority of keepers. It is off by default because a result grows with the roster and a
	// summary does not. Turn it on for an audit. See journal/results-from-summaries.md.
	VerifyFully bool
	// Warnings, unless nil, receives the lines that concern the whole series.
	Warnings io.Writer
}

// seriesChunk is the text of one round.
type seriesChunk struct {
	text []byte
	// view is nil unless the round is published.
	view *View
}

// definitionTracker holds the latest definition of each bin, by the names of its statistic and itself.
type definitionTracker map[[2]string]string

// formatChanges returns a line for each statistic of view with a bin that had another definition before.
func (t definitionTracker) formatChanges(view *View) (text string) {
	for _, statistic := range view.ListStatistics() {
		hasChanged := false
		for binIndex, bin := range statistic.ListBins {
			key := [2]string{statistic.Name, bin}
			if definition := statistic.GetDefinition(binIndex); t[key] != definition {
				hasChanged = hasChanged || t[key] != ""
				t[key] = definition
			}
		}
		if hasChanged {
			text += fmt.Sprintf("-- %s: the definition, the round duration or the estimate's scope changes here\n", statistic.Name)
		}
	}
	return text
}

// WriteSeries writes one row per value of each published round, and one row for each round without a result. Memory
// does not grow with the range. After an error, output ends before the round that failed.
func (c *Client) WriteSeries(ctx context.Context, output io.Writer, options SeriesOptions) error {
	entries, err := c.ListRounds(ctx)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(make([]byte, ballastSize))
	now := time.Now()
	if options.To.IsZero() {
		options.To = now
	}
	if options.Warnings != nil && isInUnknownPeriod(entries, options.From, options.To) {
		fmt.Fprintln(options.Warnings, "warning: the series may lack published rounds, because a part of its period is unknown to this collector")
	}
	if options.From.IsZero() {
		options.From = options.To
		if len(entries) > 0 {
			options.From = entries[0].Start
		}
	}
	encoder := NewSeriesEncoder(options.Format, Selection{options.Statistics, options.Bins})
	buffers := sync.Pool{New: func() any { return new(seriesChunk) }}
	// pending holds the rounds in progress in output order. Its capacity limits their number.
	pending := make(chan chan *seriesChunk, fetchConcurrency-1)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(pending)
		for entry := range FillTimeline(entries, options.From, options.To, now) {
			if entry.State == stateScheduled {
				continue // It is not missing, because it has not started.
			}
			done := make(chan *seriesChunk, 1)
			select {
			case pending <- done:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() error {
				defer close(done)
				view, err := c.fetchIfPublished(ctx, entry, options.VerifyFully)
				if err != nil {
					return err
				}
				chunk := buffers.Get().(*seriesChunk)
				*chunk = seriesChunk{encoder.AppendRound(chunk.text[:0], entry, view), view}
				done <- chunk
				return nil
			})
		}
		return nil
	})
	group.Go(func() error { return writeChunks(output, pending, &buffers, encoder, options) })
	return group.Wait()
}

// fetchIfPublished returns nil for a round that is not published.
func (c *Client) fetchIfPublished(ctx context.Context, entry RoundEntry, verifiesFully bool) (*View, error) {
	if entry.State != StatePublished {
		return nil, nil
	}
	fetchView := c.FetchSummary
	if verifiesFully {
		fetchView = c.FetchResult
	}
	view, err := fetchView(ctx, entry.RoundID())
	if err == nil {
		view.LateDisputedCount = entry.LateDisputedCount
	}
	return view, err
}

func writeChunks(output io.Writer, pending <-chan chan *seriesChunk, buffers *sync.Pool, encoder SeriesEncoder, options SeriesOptions) error {
	if _, err := io.WriteString(output, encoder.Header); err != nil {
		return err
	}
	absent := Selection{options.Statistics, options.Bins}
	skippedCount := len(encoder.Separator)
	tracker := definitionTracker{}
	hasResult := false
	for done := range pending {
		chunk, ok := <-done
		if !ok {
			return nil // The goroutine of that round returns the error.
		}
		if view := chunk.view; view != nil {
			absent = absent.Subtract(view)
			// Only a table has no column for definitions.
			if options.Format == FormatTable {
				chunk.text = append([]byte(tracker.formatChanges(view)), chunk.text...)
			}
			hasResult = true
		}
		if _, err := output.Write(chunk.text[skippedCount:]); err != nil {
			return err
		}
		skippedCount = 0
		buffers.Put(chunk)
	}
	if subject := absent.FormatFirst(); hasResult && subject != "" {
		return fmt.Errorf("no published round in the range has %s", subject)
	}
	_, err := io.WriteString(output, encoder.Footer)
	return err
}

// ParsePeriod returns the period [start, end) from the first day or second to the last, both included. An empty text gives
// a zero time. prefix precedes the names "from" and "to" in errors.
func ParsePeriod(prefix, first, last string) (start, end time.Time, err error) {
	if start, _, err = parseDate(prefix+"from", first); err != nil {
		return start, end, err
	}
	if _, end, err = parseDate(prefix+"to", last); err == nil && !end.IsZero() && !start.Before(end) {
		err = fmt.Errorf("%sfrom %s is after %[1]sto %[3]s", prefix, first, last)
	}
	return start, end, err
}

// parseDate returns the day or the second [start, end) that text names, and zero times for "".
func parseDate(name, text string) (start, end time.Time, err error) {
	if text == "" {
		return start, end, nil
	}
	if start, err := time.Parse(time.DateOnly, text); err == nil {
		return start, start.AddDate(0, 0, 1), nil
	}
	if id, err := protocol.ParseRoundID(text); err == nil {
		return id.Time(), id.Time().Add(time.Second), nil
	}
	if start, err := time.Parse(time.RFC3339, text); err == nil {
		start = start.UTC().Truncate(time.Second)
		return start, start.Add(time.Second), nil
	}
	return start, end, fmt.Errorf("%s is %.40q, expected a date such as 2027-01-06, an RFC 3339 time or a round ID", name, text)
}
