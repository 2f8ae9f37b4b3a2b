package results

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/textfile"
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
	appendRound(text []byte, view *View) []byte
	appendMissing(text []byte, entry RoundEntry) []byte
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
		_, err := output.Write(csvEncoder.appendRound([]byte(CSVHeader), v))
		return err
	}
	return v.writeTable(output, showsAllBins)
}

// columnEncoder writes the same columns as CSV or as JSON objects. A decade has 7 million rows, so it encodes the
// cells that a statistic's rows share once, and appends only bin and values per row.
type columnEncoder struct {
	header, separator, footer string
	// labels has the text before each of the 17 cells, and then the end of the row.
	labels [18]string
	// null is the cell of an absent number or flag.
	null         string
	appendQuoted func(text []byte, cell string) []byte
}

// reasonOverflow is the reason in the rows of a statistic whose values are not its totals.
const reasonOverflow = "overflow"

// reasonDisputed is the reason in the other rows of a round with a disputed relay.
const reasonDisputed = "disputed"

// CSVHeader is the first line of every CSV file. New columns go last, because programs may read by position.
const CSVHeader = "round,start,statistic,bin,value,sigma,coverage,scaled_estimate,kind,state,reason,implausible," +
	"network_estimate,network_low,network_high,end,definition\n"

var csvEncoder = &columnEncoder{
	header:       CSVHeader,
	labels:       [...]string{"", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", ",", "\n"},
	appendQuoted: appendCSVCell,
}

var jsonEncoder = &columnEncoder{
	header: "[", separator: ",", footer: "\n]\n", null: "null",
	labels: [...]string{",\n" + `{"round":`, `,"start":`, `,"statistic":`, `,"bin":`, `,"value":`, `,"sigma":`,
		`,"coverage":`, `,"scaled_estimate":`, `,"kind":`, `,"state":`, `,"reason":`, `,"implausible":`,
		`,"network_estimate":`, `,"network_low":`, `,"network_high":`, `,"end":`, `,"definition":`, "}"},
	appendQuoted: appendJSONString,
}

func (e *columnEncoder) getFraming() (header, separator, footer string) {
	return e.header, e.separator, e.footer
}

// appendCells appends text cells from the column with index firstColumn on, and the label that follows them.
func (e *columnEncoder) appendCells(text []byte, firstColumn int, cells ...string) []byte {
	for index, cell := range cells {
		text = e.appendQuoted(append(text, e.labels[firstColumn+index]...), cell)
	}
	return append(text, e.labels[firstColumn+len(cells)]...)
}

func (e *columnEncoder) appendRound(text []byte, view *View) []byte {
	for index := range view.Statistics {
		text = e.appendStatistic(text, view, &view.Statistics[index], nil)
	}
	return text
}

// appendStatistic appends the rows of selectedBins, or of every bin if there are none.
func (e *columnEncoder) appendStatistic(text []byte, view *View, statistic *Statistic, selectedBins []string) []byte {
	beforeBin := e.appendCells(nil, 0, view.Round.ID.String(), view.Round.ID.Time().Format(time.RFC3339), statistic.Name)
	afterValue := e.labels[5] + formatFloat(statistic.Sigma) + e.labels[6] + formatFloat(statistic.Coverage) + e.labels[7]
	reason := ""
	if statistic.HasOverflow {
		reason = reasonOverflow
	} else if view.CountDisputed() > 0 {
		reason = reasonDisputed
	}
	afterEstimate := e.appendCells(nil, 8, string(statistic.Kind), StatePublished, reason)
	afterEstimate = strconv.AppendBool(afterEstimate, statistic.IsImplausible)
	afterNetwork := e.appendCells(nil, 15, view.Round.Times.GetEndTime().Format(time.RFC3339))
	definitions := view.ListDefinitions(statistic)
	for index, bin := range statistic.ListBins() {
		if len(selectedBins) > 0 && !slices.Contains(selectedBins, bin) {
			continue
		}
		value := statistic.Values[index]
		text = append(e.appendQuoted(append(text, beforeBin...), bin), e.labels[4]...)
		text = append(strconv.AppendInt(text, value, 10), afterValue...)
		scaled, isScaled := statistic.Scale(value)
		text = append(e.appendInteger(text, scaled, isScaled), afterEstimate...)
		network, isEstimated := statistic.EstimateNetwork(value)
		text = append(e.appendNetworkCells(text, network, isEstimated), afterNetwork...)
		text = append(e.appendQuoted(text, definitions[index]), e.labels[17]...)
	}
	return text
}

func (e *columnEncoder) appendMissing(text []byte, entry RoundEntry) []byte {
	text = append(e.appendCells(text, 0, entry.ID, entry.Start.Format(time.RFC3339), "", ""), e.null...)
	for _, label := range e.labels[5:8] {
		text = append(append(text, label...), e.null...)
	}
	text = e.appendCells(text, 8, string(KindMissing), entry.State, entry.ExplainAbsence())
	text = e.appendNetworkCells(append(text, e.null...), estimate.Interval{}, false)
	return e.appendCells(text, 15, entry.End.Format(time.RFC3339), "")
}

func (e *columnEncoder) appendInteger(text []byte, value int64, isPresent bool) []byte {
	if !isPresent {
		return append(text, e.null...)
	}
	return strconv.AppendInt(text, value, 10)
}

// appendNetworkCells appends the three cells of the network estimate, each after its label.
func (e *columnEncoder) appendNetworkCells(text []byte, network estimate.Interval, isPresent bool) []byte {
	for index, value := range [...]int64{network.Value, network.Low, network.High} {
		text = e.appendInteger(append(text, e.labels[12+index]...), value, isPresent)
	}
	return text
}

// AppendCSVRows appends one round's rows of the statistic name: those of bins, or all if there are none.
// view is nil unless the round is published.
func AppendCSVRows(text []byte, entry RoundEntry, view *View, name string, bins []string) []byte {
	if view == nil {
		return csvEncoder.appendMissing(text, entry)
	}
	var measuredBins []string
	statistic := view.FindStatistic(name)
	if statistic != nil {
		text = csvEncoder.appendStatistic(text, view, statistic, bins)
		measuredBins = statistic.ListBins()
	} else if len(bins) == 0 {
		bins = []string{""}
	}
	for _, bin := range bins {
		if !slices.Contains(measuredBins, bin) {
			entry.Reason = strings.TrimSpace(name+" "+bin) + reasonNotMeasured
			text = csvEncoder.appendMissing(text, entry)
		}
	}
	return text
}

func formatFloat(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// isPlain reports whether cell needs no quoting or escaping in CSV, JSON or a spreadsheet.
func isPlain(cell string) bool {
	for _, character := range []byte(cell) {
		if (character < '0' || character > '9') && (character < 'a' || character > 'z') && character != '_' {
			return false
		}
	}
	return true
}

func appendCSVCell(text []byte, cell string) []byte {
	if isPlain(cell) {
		return append(text, cell...)
	}
	buffer := bytes.NewBuffer(text)
	_ = csv.NewWriter(buffer).WriteAll([][]string{{textfile.EscapeCSVCell(cell)}}) // A bytes.Buffer cannot fail.
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}

func appendJSONString(text []byte, cell string) []byte {
	if isPlain(cell) {
		return append(append(append(text, '"'), cell...), '"')
	}
	quoted, _ := json.Marshal(cell) // Every string has an encoding.
	return append(text, quoted...)
}
