package results

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/textfile"
)

// columnEncoder writes the same columns as CSV or as JSON objects. A decade has 7 million rows, so it encodes the
// cells that a statistic's rows share once, and appends only bin and values per row.
type columnEncoder struct {
	header, separator, footer string
	// labels has the text before each cell, and then the end of the row.
	labels []string
	// null is the cell of an absent number or flag.
	null         string
	appendQuoted func(text []byte, cell string) []byte
}

// reasonOverflow is the reason in the rows of a statistic whose values are not its totals.
const reasonOverflow = "overflow"

// reasonDisputed is the reason in the other rows of a round with a disputed relay.
const reasonDisputed = "disputed"

// CSVHeader is the first line of every CSV file. Released columns keep their positions, by which programs may read them.
const CSVHeader = "round,start,statistic,bin,value,sigma,coverage,scaled_estimate,kind,state,reason,implausible," +
	"network_estimate,network_low,network_high,low,high,end,definition\n"

// The indexes of columns in CSVHeader.
const (
	columnValue, columnSigma, columnCoverage, columnScaled = 4, 5, 6, 7
	columnKind, columnNetwork, columnLow, columnEnd        = 8, 12, 15, 17
	columnCount                                            = 19
)

var csvEncoder = &columnEncoder{
	header: CSVHeader, appendQuoted: appendCSVCell,
	labels: slices.Concat([]string{""}, slices.Repeat([]string{","}, columnCount-1), []string{"\n"}),
}

var jsonEncoder = &columnEncoder{
	header: "[", separator: ",", footer: "\n]\n", null: "null", appendQuoted: appendJSONString, labels: listJSONLabels(),
}

func listJSONLabels() (labels []string) {
	for name := range strings.SplitSeq(strings.TrimSpace(CSVHeader), ",") {
		labels = append(labels, `,"`+name+`":`)
	}
	labels[0] = ",\n{" + labels[0][1:]
	return append(labels, "}")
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

func (e *columnEncoder) appendValues(text []byte, s *Statistic, binIndexes []int) []byte {
	entry := s.view.GetEntry()
	beforeBin := e.appendCells(nil, 0, entry.ID, entry.Start.Format(time.RFC3339), s.Name)
	reason := ""
	if s.HasOverflow {
		reason = reasonOverflow
	} else if s.view.CountDisputed() > 0 {
		reason = reasonDisputed
	}
	afterKind := strconv.AppendBool(e.appendCells(nil, columnKind+1, StatePublished, reason), s.IsImplausible)
	beforeDefinition := e.appendCells(nil, columnEnd, entry.End.Format(time.RFC3339))
	var afterValue []byte
	for _, index := range binIndexes {
		value := s.GetValue(index)
		text = e.appendQuoted(append(text, beforeBin...), s.GetBin(index))
		if s.Kind.IsDerived() {
			text = e.appendReal(text, columnValue, value.Estimate)
			value.Sigma = math.NaN()
		} else {
			text = e.appendInteger(text, columnValue, value.Total, true)
		}
		if afterValue == nil || s.Kind != KindCounter {
			afterValue = e.appendReal(e.appendReal(afterValue[:0], columnSigma, value.Sigma), columnCoverage, s.Coverage)
		}
		scaled, isScaled := s.DivideByCoverage(value.Total)
		text = e.appendInteger(append(text, afterValue...), columnScaled, scaled, isScaled)
		text = append(e.appendQuoted(append(text, e.labels[columnKind]...), string(value.Kind)), afterKind...)
		for offset, cell := range [...]int64{value.Network.Value, value.Network.Low, value.Network.High} {
			text = e.appendInteger(text, columnNetwork+offset, cell, value.HasNetwork)
		}
		if exact, ok := value.getExactInterval(); ok {
			text = e.appendInteger(e.appendInteger(text, columnLow, exact.Low, true), columnLow+1, exact.High, true)
		} else {
			text = e.appendReal(e.appendReal(text, columnLow, value.Low), columnLow+1, value.High)
		}
		text = append(e.appendQuoted(append(text, beforeDefinition...), s.GetDefinition(index)), e.labels[columnCount]...)
	}
	return text
}

func (e *columnEncoder) appendMissing(text []byte, entry RoundEntry, name string) []byte {
	text = append(e.appendCells(text, 0, entry.ID, entry.Start.Format(time.RFC3339), name, ""), e.null...)
	text = e.appendNulls(text, columnSigma, columnKind)
	text = append(e.appendCells(text, columnKind, string(KindMissing), entry.State, entry.ExplainAbsence()), e.null...)
	return e.appendCells(e.appendNulls(text, columnNetwork, columnEnd), columnEnd, entry.End.Format(time.RFC3339), "")
}

func (e *columnEncoder) appendNulls(text []byte, firstColumn, endColumn int) []byte {
	for _, label := range e.labels[firstColumn:endColumn] {
		text = append(append(text, label...), e.null...)
	}
	return text
}

func (e *columnEncoder) appendInteger(text []byte, column int, value int64, isPresent bool) []byte {
	if !isPresent {
		return e.appendNulls(text, column, column+1)
	}
	return strconv.AppendInt(append(text, e.labels[column]...), value, 10)
}

// appendReal appends null for a value that is unknown or infinite.
func (e *columnEncoder) appendReal(text []byte, column int, value float64) []byte {
	// Integers are formatted several times as fast.
	if integer := int64(value); float64(integer) == value && value < 1<<63 || !isFinite(value) {
		return e.appendInteger(text, column, integer, isFinite(value))
	}
	return strconv.AppendFloat(append(text, e.labels[column]...), value, 'f', -1, 64)
}

// isPlain reports whether cell needs no quoting or escaping in CSV, JSON or a spreadsheet.
func isPlain(cell string) bool {
	for index, character := range []byte(cell) {
		isAlphanumeric := character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
		if !isAlphanumeric && (index == 0 || strings.IndexByte("_|:.-", character) < 0) {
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
