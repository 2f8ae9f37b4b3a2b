package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

// maxFileBytes admits MaxRelayCount rows with names of MaxNameBytes.
const maxFileBytes = 120 << 20

// Indexes into columnNames. Every column before weightColumn is required.
const (
	nameColumn = iota
	publicKeyColumn
	operatorColumn
	rolesColumn
	weightColumn
)

var columnNames = [...]string{"name", "public_key", "operator", "roles", "weight"}

// row is a parsed line whose weight is not scaled yet.
type row struct {
	relay  Relay
	weight float64
	line   int
}

// Load reads and validates the roster file at path.
func Load(path string) (*Roster, error) {
	data, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse parses and validates the contents of a roster file. Errors cite name and the line.
func Parse(name string, data []byte) (*Roster, error) {
	text, err := textfile.DecodeText(name, data)
	if err != nil {
		return nil, err
	}
	rows, line, err := readRows(text)
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", name, line, err)
	}
	scaleWeights(rows)
	slices.SortFunc(rows, func(a, b row) int {
		if order := CompareNames(a.relay.Name, b.relay.Name); order != 0 {
			return order
		}
		return a.line - b.line
	})
	roster := &Roster{Relays: make([]Relay, len(rows))}
	for index := range rows {
		roster.Relays[index] = rows[index].relay
	}
	err = roster.Validate()
	if relayErr, ok := errors.AsType[*relayError](err); ok {
		err = fmt.Errorf("%s:%d: %w", name, rows[relayErr.index].line, relayErr.cause)
		if relayErr.otherIndex != relayErr.index {
			err = fmt.Errorf("%w (see line %d)", err, rows[relayErr.otherIndex].line)
		}
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return roster, nil
}

// readRows returns the rows in file order, or an error and its line.
func readRows(text []byte) (rows []row, line int, err error) {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	// No column name contains a delimiter, so the first one in the file is the header's.
	if index := bytes.IndexAny(bytes.TrimSpace(text), ",;\t"); index >= 0 {
		reader.Comma = rune(bytes.TrimSpace(text)[index])
	}
	reader.TrimLeadingSpace = reader.Comma != '\t'
	rows = make([]row, 0, min(bytes.Count(text, []byte("\n")), MaxRelayCount))
	var parser *rowParser
	for {
		record, err := reader.Read()
		if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, parseErr.StartLine, parseErr.Err
		}
		if err != nil { // A bytes.Reader fails only with io.EOF.
			return rows, 0, nil
		}
		line, _ = reader.FieldPos(0)
		switch {
		case !slices.ContainsFunc(record, hasText):
		case parser == nil:
			parser, err = parseHeader(record, reader.Comma)
		case len(rows) == MaxRelayCount:
			err = fmt.Errorf("roster lists more than the limit of %d relays", MaxRelayCount)
		default:
			rows = append(rows, row{line: line})
			err = parser.parseRow(record, &rows[len(rows)-1])
		}
		if err != nil {
			return nil, line, err
		}
	}
}

func hasText(cell string) bool { return strings.TrimSpace(cell) != "" }

// rowParser parses the rows under one header.
type rowParser struct {
	// columns holds an index into columnNames for each header cell up to the last named one, or -1 for an empty cell.
	columns []int
	weightParser
}

func parseHeader(record []string, delimiter rune) (*rowParser, error) {
	var columns []int
	for cellIndex, cell := range record {
		if !hasText(cell) {
			continue
		}
		name := strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(cell), "-", " ")), "_")
		column := slices.Index(columnNames[:], name)
		switch {
		case column < 0 && strings.Contains(cell, "\r"):
			return nil, errors.New("lines end in CR: save the file with LF or CRLF line ends")
		case name == "sep=":
			return nil, errors.New(`delete the "sep=" line: the delimiter is that of the header`)
		case column < 0:
			return nil, fmt.Errorf("unknown column %.40q: expected the header name,public_key,operator,roles and optionally weight", cell)
		case slices.Contains(columns, column):
			return nil, fmt.Errorf("duplicate column %q", name)
		}
		columns = append(columns, slices.Repeat([]int{-1}, cellIndex-len(columns))...)
		columns = append(columns, column)
	}
	for column, name := range columnNames[:weightColumn] {
		if !slices.Contains(columns, column) {
			return nil, fmt.Errorf("header lacks the column %q", name)
		}
	}
	return &rowParser{columns: columns, weightParser: weightParser{isSemicolonDelimited: delimiter == ';'}}, nil
}

func (p *rowParser) parseRow(record []string, target *row) (err error) {
	if len(record) < len(p.columns) {
		return fmt.Errorf("row has %d cells, but the header has %d", len(record), len(p.columns))
	}
	target.weight = 1
	for index, cell := range record {
		cell = strings.TrimSpace(cell)
		column := -1
		if index < len(p.columns) {
			column = p.columns[index]
		}
		switch column {
		case nameColumn:
			target.relay.Name = normalizeName(cell)
		case publicKeyColumn:
			target.relay.PublicKey, err = identity.ParsePublicKey(cell)
		case operatorColumn:
			target.relay.Operator = normalizeName(cell)
		case rolesColumn:
			target.relay.Roles, err = ParseRole(cell)
		case weightColumn:
			target.weight, err = p.parseWeight(cell)
		default:
			if cell != "" {
				err = fmt.Errorf("cell %d, %.40q, is under no column name", index+1, cell)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func normalizeName(cell string) string {
	return norm.NFC.String(strings.Join(strings.Fields(textfile.UnescapeCSVCell(cell)), " "))
}

// WriteCSV writes the roster as a file that Parse reads back to an equal value.
// It omits the weight column if every weight is 1.
func (r *Roster) WriteCSV(output io.Writer) error {
	columnCount := weightColumn
	if slices.ContainsFunc(r.Relays, func(relay Relay) bool { return relay.Weight != 1 }) {
		columnCount++
	}
	records := [][]string{columnNames[:columnCount]}
	for _, relay := range r.Relays {
		records = append(records, []string{
			textfile.EscapeCSVCell(relay.Name), relay.PublicKey.String(), textfile.EscapeCSVCell(relay.Operator),
			relay.Roles.String(), strconv.FormatUint(relay.Weight, 10),
		}[:columnCount])
	}
	return csv.NewWriter(output).WriteAll(records)
}
