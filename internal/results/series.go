package results

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// ballastSize raises the garbage collector's heap goal during a series. The live heap is so small that a collection
// would otherwise start every few rounds and stall all fetches. See journal/finalize.md.
const ballastSize = 32 << 20

// SeriesOptions selects the rows of a time series.
type SeriesOptions struct {
	// The series has the rounds that start in [From, To). A zero From is the first round, and a zero To is now.
	From, To time.Time
	Format   Format
	// Statistics names the statistics and distinct counts to print. If it is empty, all are printed.
	Statistics []string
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
	// statistics is the selected statistics of a published round.
	statistics []Statistic
	// definitions has those of each element of statistics. Only a table needs them, because it has no column for them.
	definitions [][]string
}

// definitionTracker holds the latest definition of each bin, by the names of its statistic and itself.
type definitionTracker map[[2]string]string

// describeChanges returns a line for each statistic of chunk with a bin that had another definition before.
func (t definitionTracker) describeChanges(chunk *seriesChunk) (text string) {
	for index, definitions := range chunk.definitions {
		statistic := &chunk.statistics[index]
		hasChanged := false
		for binIndex, bin := range statistic.ListBins() {
			key := [2]string{statistic.Name, bin}
			if previous := t[key]; previous != definitions[binIndex] {
				hasChanged = hasChanged || previous != ""
				t[key] = definitions[binIndex]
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
	encoder := newRowEncoder(options.Format, len(options.Statistics) > 0)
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
				chunk := buffers.Get().(*seriesChunk)
				if err := c.encodeRound(ctx, entry, options, encoder, chunk); err != nil {
					return err
				}
				done <- chunk
				return nil
			})
		}
		return nil
	})
	group.Go(func() error { return writeChunks(output, pending, &buffers, encoder, options.Statistics) })
	return group.Wait()
}

func (c *Client) encodeRound(ctx context.Context, entry RoundEntry, options SeriesOptions, encoder rowEncoder, chunk *seriesChunk) error {
	if entry.State != StatePublished {
		*chunk = seriesChunk{text: encoder.appendMissing(chunk.text[:0], entry)}
		return nil
	}
	fetchView := c.FetchSummary
	if options.VerifyFully {
		fetchView = c.FetchResult
	}
	view, err := fetchView(ctx, entry.RoundID())
	if err != nil {
		return err
	}
	view.LateDisputedCount = entry.LateDisputedCount
	view.KeepStatistics(options.Statistics)
	*chunk = seriesChunk{text: encoder.appendRound(chunk.text[:0], view), statistics: view.Statistics}
	if options.Format == FormatTable {
		for index := range view.Statistics {
			chunk.definitions = append(chunk.definitions, view.ListDefinitions(&view.Statistics[index]))
		}
	}
	for _, name := range options.Statistics {
		if view.FindStatistic(name) == nil {
			entry.Reason = name + reasonNotMeasured
			chunk.text = encoder.appendMissing(chunk.text, entry)
		}
	}
	return nil
}

func writeChunks(output io.Writer, pending <-chan chan *seriesChunk, buffers *sync.Pool, encoder rowEncoder, names []string) error {
	header, separator, footer := encoder.getFraming()
	if _, err := io.WriteString(output, header); err != nil {
		return err
	}
	isFound, hasResult := map[string]bool{}, false
	skippedCount := len(separator)
	tracker := definitionTracker{}
	for done := range pending {
		chunk, ok := <-done
		if !ok {
			return nil // The goroutine of that round returns the error.
		}
		if changes := tracker.describeChanges(chunk); changes != "" {
			chunk.text = append([]byte(changes), chunk.text...)
		}
		if _, err := output.Write(chunk.text[skippedCount:]); err != nil {
			return err
		}
		skippedCount, hasResult = 0, hasResult || chunk.statistics != nil
		for _, statistic := range chunk.statistics {
			isFound[statistic.Name] = true
		}
		buffers.Put(chunk)
	}
	for _, name := range names {
		if hasResult && !isFound[name] {
			return fmt.Errorf("no published round in the range has the statistic %q", name)
		}
	}
	_, err := io.WriteString(output, footer)
	return err
}
