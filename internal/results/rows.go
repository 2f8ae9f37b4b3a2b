package results

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/privacy"
)

// Format is an output format.
type Format string

// The values of Format.
const (
	FormatTable Format = "table"
	FormatCSV   Format = "csv"
	FormatJSON  Format = "json"
)

// ParseFormat parses the name of a format.
func ParseFormat(text string) (Format, error) {
	if format := Format(text); format == FormatTable || format == FormatCSV || format == FormatJSON {
		return format, nil
	}
	return "", fmt.Errorf("format is %q, expected table, csv or json", text)
}

// rowEncoder produces the rows of a time series. Its methods are safe for concurrent use.
type rowEncoder interface {
	// getFraming returns the text before and after all rows, and the separator. Each appended row starts with the
	// separator, which the caller omits from the first.
	getFraming() (header, separator, footer string)
	appendValues(text []byte, statistic *Statistic, binIndexes []int) []byte
	// appendMissing appends a row without a value. name is empty unless that statistic is withheld.
	appendMissing(text []byte, entry RoundEntry, name string) []byte
}

func newRowEncoder(format Format, showsAllBins bool) rowEncoder {
	switch format {
	case FormatCSV:
		return csvEncoder
	case FormatJSON:
		return jsonEncoder
	}
	return tableEncoder{showsAllBins: showsAllBins}
}

// Write writes one round: the table, or the content of totals.csv or totals.json. It requires v.Result. Unless
// showsAllBins is set, the table has only the largest bins of a statistic with many.
func (v *View) Write(output io.Writer, format Format, showsAllBins bool) error {
	switch format {
	case FormatJSON:
		return json.NewEncoder(output).Encode(v.BuildDocument())
	case FormatCSV:
		_, err := output.Write(v.appendRows([]byte(CSVHeader), csvEncoder))
		return err
	}
	return v.writeTable(output, showsAllBins)
}

// GetEntry returns the round's entry as far as its signed parts tell it.
func (v *View) GetEntry() RoundEntry { return NewRoundEntry(v.Round.Times, StatePublished, "") }

func (v *View) appendRows(text []byte, encoder rowEncoder) []byte {
	return SeriesEncoder{rows: encoder}.AppendRound(text, v.GetEntry(), v)
}

// Selection names the statistics and the bins of a series. An empty list selects all.
type Selection struct{ Statistics, Bins []string }

// SeriesEncoder encodes the selected rows of rounds in one format. It is safe for concurrent use.
type SeriesEncoder struct {
	// Header and Footer enclose all rows. Each row starts with Separator, which the caller omits from the first.
	Header, Separator, Footer string
	rows                      rowEncoder
	names                     []string
	isSelectedBin             map[string]bool
}

// NewSeriesEncoder returns the encoder of selection.
func NewSeriesEncoder(format Format, selection Selection) SeriesEncoder {
	e := SeriesEncoder{rows: newRowEncoder(format, len(selection.Statistics) > 0), isSelectedBin: map[string]bool{}}
	e.Header, e.Separator, e.Footer = e.rows.getFraming()
	e.names = slices.Compact(slices.Sorted(slices.Values(selection.Statistics)))
	for _, bin := range selection.Bins {
		e.isSelectedBin[bin] = true
	}
	return e
}

// AppendRound appends a row for each selected value of a round, and one for each part of the selection that it lacks.
// view is nil unless the round is published, and is left with only the selected statistics.
func (e SeriesEncoder) AppendRound(text []byte, entry RoundEntry, view *View) []byte {
	text, _ = e.AppendPart(text, entry, view, Cursor{}, math.MaxInt)
	return text
}

// AppendPart is AppendRound for the rows from start on. It stops soon after text has reached maxSize, and then returns the
// cursor of the next row, or else nil.
func (e SeriesEncoder) AppendPart(text []byte, entry RoundEntry, view *View, start Cursor, maxSize int) ([]byte, *Cursor) {
	if view == nil {
		return e.rows.appendMissing(text, entry, ""), nil
	}
	view.KeepStatistics(e.names)
	// A table selects the largest bins of a statistic, so an unlimited part passes them all at once.
	batchSize := rowBatchSize
	if maxSize == math.MaxInt {
		batchSize = math.MaxInt32
	}
	for cursor, batch := range view.listBatches(start, batchSize) {
		statistic := batch.statistic
		if len(text) >= maxSize {
			return text, &cursor
		} else if statistic.IsWithheld {
			text = e.rows.appendMissing(text, NewRoundEntry(view.Round.Times, stateWithheld, statistic.ExplainWithholding()), statistic.Name)
			continue
		}
		var binIndexes []int
		for index := cursor.binIndex; index < batch.endIndex; index++ {
			if len(e.isSelectedBin) == 0 || e.isSelectedBin[statistic.GetBin(index)] {
				binIndexes = append(binIndexes, index)
			}
		}
		text = e.rows.appendValues(text, statistic, binIndexes)
	}
	return e.appendAbsent(text, entry, view), nil
}

// appendAbsent appends a row for each part of the selection that view lacks.
func (e SeriesEncoder) appendAbsent(text []byte, entry RoundEntry, view *View) []byte {
	absentBins := Selection{Bins: slices.Sorted(maps.Keys(e.isSelectedBin))}.Subtract(view).Bins
	var absent []string
	for _, bin := range absentBins {
		absent = append(absent, strings.TrimSpace(strings.Join(e.names, " or ")+" "+bin))
	}
	for _, name := range e.names {
		// The rows of its bins stand for a single absent statistic.
		if view.FindStatistic(name) == nil && (len(e.names) > 1 || len(absentBins) == 0) {
			absent = append(absent, name)
		}
	}
	for _, subject := range absent {
		entry.Reason = subject + reasonNotMeasured
		text = e.rows.appendMissing(text, entry, "")
	}
	return text
}

// ExplainWithholding returns why a withheld statistic has no value.
func (s *Statistic) ExplainWithholding() string {
	reason := "too few " + privacy.FormatGroup(s.Role) + " are included"
	if slices.Contains(slices.Concat(privacy.ListSharedEvents(&s.view.Round.Measurement)...), s.Role) {
		reason += " or they overlap another role that counts the same events"
	}
	return reason
}

// Subtract returns the part of s that the selected statistics of view lack.
func (s Selection) Subtract(view *View) Selection {
	s = Selection{slices.Clone(s.Statistics), slices.Clone(s.Bins)}
	s.Statistics = slices.DeleteFunc(s.Statistics, func(name string) bool { return slices.Contains(view.names, name) })
	if len(s.Bins) == 0 {
		return s
	}
	for _, statistic := range view.ListStatistics() {
		s.Bins = slices.DeleteFunc(s.Bins, func(bin string) bool { return statistic.hasBin(bin) })
	}
	return s
}

// FormatFirst names one element of s, or returns "" if it is empty.
func (s Selection) FormatFirst() string {
	if len(s.Statistics) > 0 {
		return fmt.Sprintf("the statistic %.128q", s.Statistics[0])
	} else if len(s.Bins) > 0 {
		return fmt.Sprintf("the bin %.400q", s.Bins[0])
	}
	return ""
}
