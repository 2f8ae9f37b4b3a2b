package roster

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

const (
	// maxRowBytes bounds the memory of the CSV reader, which needs 40 bytes for each cell of a row.
	maxRowBytes = 1 << 20
	// maxBlankRowCount admits a whole sheet of a spreadsheet.
	maxBlankRowCount = 1 << 20
	// maxUnlistedEntryCount admits a listing of MaxRelayCount relays, and years of removals.
	maxUnlistedEntryCount = 1 << 20
)

var errRowTooLong = fmt.Errorf("row is longer than the limit of %d bytes", maxRowBytes)

// row is a parsed line whose weight is not scaled yet.
type row struct {
	relay  Relay
	weight float64
	// roleCells holds the cells of the ROLE_weight columns that are not empty, and roleWeights the values of the relay's roles.
	roleCells   map[Role]string
	roleWeights map[Role]float64
	line        int
	// listedIndex is that of the roster's relay to which a row of weights belongs, or -1.
	listedIndex int
	// hasKey is false if the cell is absent or invalid.
	hasKey bool
	// extraCells holds the cells of the ignored columns, if the table keeps them.
	extraCells []string
}

// table reads the rows of a CSV file of relays, and collects the errors of their cells.
type table struct {
	layout
	// isListing is set for a listing of the network, in which a relay that does not take part has no key, and the roles
	// are those of a relay's flags that are in weightedRoles.
	isListing bool
	// isLegacy ignores the ROLE_weight columns.
	isLegacy bool

	// columns is the result of layout.parseHeader, or nil before the header.
	columns []int
	// header includes the unnamed cells after the last column.
	header     []string
	headerLine int
	delimiter  rune
	// comments is the text before the header.
	comments        []byte
	keepsExtraCells bool
	weightParser
	rows            []row
	rolesByCell     map[string]RoleSet
	unlistedEntries []unlistedEntry
	errs            errorList
	// recordCount includes malformed rows, and blankCount counts rows without text.
	recordCount, blankCount int
}

// rowLimiter ends the input of a CSV reader with errRowTooLong at the offset limit.
type rowLimiter struct {
	text          []byte
	offset, limit int
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	switch l.offset {
	case len(l.text):
		return 0, io.EOF
	case l.limit:
		return 0, errRowTooLong
	}
	count := copy(buffer, l.text[l.offset:min(l.limit, len(l.text))])
	l.offset += count
	return count, nil
}

// readFile reads the contents of a file, and reports whether it reached their end.
func (t *table) readFile(name string, data []byte) (isComplete bool) {
	t.errs.fileName = name
	text, err := textfile.DecodeText(name, data)
	if err != nil {
		t.errs.add(malformedRows, 1, errors.Unwrap(err))
		return false
	}
	t.comments, text = cutComments(text)
	unread := *t
	delimiter := findDelimiter(text)
	lineOffset := bytes.Count(t.comments, []byte("\n"))
	if !t.readRows(text, delimiter, lineOffset) {
		return false
	}
	roles := collectRoles(len(t.rows), func(index int) RoleSet { return t.rows[index].relay.Roles }).List()
	if err := validateRoleCount(len(roles)); err != nil {
		t.errs.add(invalidRoles, t.headerLine, err)
		return false
	}
	// Only the rows tell whether a heading such as bridge_weight or consensus_weight names a role.
	roles = sortWeightedRoles(append(roles, t.weightedRoles...))
	if hasNewRoles := len(roles) > len(t.weightedRoles) && !t.isLegacy; hasNewRoles && t.findWeightLookalike() != "" {
		*t = unread
		t.weightedRoles = roles
		if !t.readRows(text, delimiter, lineOffset) {
			return false
		}
	}
	// Ignoring the column would silently give every relay the weight 1.
	if heading := t.findWeightLookalike(); heading != "" && !slices.Contains(t.columns, weightColumn) {
		t.errs.add(malformedRows, t.headerLine, fmt.Errorf("unknown column %.40q: name it weight if it holds the weights, or else remove it", heading))
		return false
	}
	if t.isListing && slices.Contains(t.columns, rolesColumn) {
		t.refuseTotalRow()
	}
	return true
}

// cutComments splits text after its leading comment lines, and the blank lines among them. Their number must not
// matter, because commands add and remove annotations. A "#" without a space after it can be a column's heading.
// It converts the line ends of a file that has only CR, which follows any annotations.
func cutComments(text []byte) (comments, rest []byte) {
	if start := bytes.LastIndexByte(text, '\n') + 1; bytes.IndexByte(text[start:], '\r') >= 0 {
		text = slices.Concat(text[:start], bytes.ReplaceAll(text[start:], []byte("\r"), []byte("\n")))
	}
	length, offset := 0, 0
	for line := range bytes.Lines(text) {
		offset += len(line)
		if line = bytes.TrimSpace(line); string(line) == "#" || bytes.HasPrefix(line, []byte("# ")) || isDelimiterHint(line) {
			length = offset
		} else if len(line) > 0 || offset-length > maxRowBytes {
			break
		}
	}
	return text[:length], text[length:]
}

// isDelimiterHint reports whether line is one such as "sep=;", which tells a spreadsheet the delimiter. The header shows that too.
func isDelimiterHint(line []byte) bool {
	line = bytes.Trim(line, "\", ;\t\r\n")
	return bytes.EqualFold(line, []byte("sep="))
}

// findDelimiter returns the first delimiter in text, which is the header's.
func findDelimiter(text []byte) rune {
	text = bytes.TrimSpace(text)
	if index := bytes.IndexAny(text, ",;\t"); index >= 0 {
		return rune(text[index])
	}
	return ','
}

// readRows reads text, which follows lineOffset lines of its file, and reports whether it reached the end.
func (t *table) readRows(text []byte, delimiter rune, lineOffset int) (isComplete bool) {
	t.rows = slices.Grow(t.rows, min(bytes.Count(text, []byte("\n")), MaxRelayCount))
	input := &rowLimiter{text: text}
	reader := csv.NewReader(input)
	reader.FieldsPerRecord = -1
	reader.ReuseRecord = true
	reader.Comma = delimiter
	reader.TrimLeadingSpace = delimiter != '\t'
	t.rolesByCell = map[string]RoleSet{}
	t.delimiter = delimiter
	t.mayGroupWithPoint = delimiter != ','
	for {
		start := int(reader.InputOffset())
		input.limit = start + maxRowBytes
		record, err := reader.Read()
		var line int
		switch parseErr, isMalformed := errors.AsType[*csv.ParseError](err); {
		case errors.Is(err, io.EOF):
			return true
		case isMalformed:
			line = parseErr.StartLine + lineOffset
			err = parseErr.Err
		case err != nil:
			t.errs.listed = append(t.errs.listed, lineError{lineOffset + 1 + bytes.Count(text[:start], []byte("\n")), err})
			return false
		default:
			line, _ = reader.FieldPos(0)
			line += lineOffset
			err = t.checkRowText(text[start:reader.InputOffset()], record)
		}
		if err := t.addRecord(record, line, err); err != nil {
			t.errs.listed = append(t.errs.listed, lineError{line, err})
			return false
		}
	}
}

// checkRowText refuses a well-formed record whose text its author may have meant otherwise.
func (t *table) checkRowText(text []byte, record []string) error {
	if t.columns == nil {
		return nil
	}
	if bytes.HasPrefix(bytes.TrimLeft(text, strings.Replace(" \t\r\n", string(t.delimiter), "", 1)), []byte("#")) {
		return errors.New("line starts with #, but comments must precede the header: delete the line, or quote its first cell to keep it as a row")
	}
	for index, cell := range record {
		if lineBreakCount := strings.Count(cell, "\n"); lineBreakCount > 0 && t.holdsRow(cell) {
			return fmt.Errorf("the quotes of cell %d enclose %d lines that look like rows: remove the stray quote, or the line breaks", index+1, lineBreakCount+1)
		}
	}
	return nil
}

var publicKeyPattern = regexp.MustCompile(`[[:xdigit:]]{64}`)

// holdsRow reports whether cell has what two stray quotes in one column enclose: the other cells of at least one row.
func (t *table) holdsRow(cell string) bool {
	return strings.Count(cell, string(t.delimiter)) >= len(t.columns)-1 && (!slices.Contains(t.columns, publicKeyColumn) || publicKeyPattern.MatchString(cell))
}

// addRecord returns an error after which no further row can be read.
func (t *table) addRecord(record []string, line int, syntaxErr error) (err error) {
	switch {
	case syntaxErr == nil && !slices.ContainsFunc(record, hasText):
		if t.blankCount++; t.blankCount > maxBlankRowCount {
			return fmt.Errorf("file has more than the limit of %d blank rows", maxBlankRowCount)
		}
		return nil
	case t.columns == nil && syntaxErr != nil:
		return syntaxErr
	case t.columns == nil:
		t.header = slices.Clone(record)
		t.headerLine = line
		t.columns, err = t.parseHeader(record)
		return err
	}
	switch t.recordCount++; {
	case t.recordCount > MaxRelayCount:
		return fmt.Errorf("file lists more than the limit of %d relays", MaxRelayCount)
	case syntaxErr != nil:
		t.errs.add(malformedRows, line, syntaxErr)
	// A row that was appended by hand may omit the last cell, if that is for the unlisted relays.
	case len(record) < len(t.columns) && !slices.Equal(t.columns[len(record):], []int{unlistedColumn}):
		t.errs.add(malformedRows, line, fmt.Errorf("row has %d cells, but the header has %d", len(record), len(t.columns)))
	// An unquoted delimiter shifts the cells after it, which an ignored column would hide.
	case len(record) > len(t.header) && slices.Contains(t.columns, ignoredColumn):
		t.errs.add(malformedRows, line, fmt.Errorf("row has %d cells, but the header has %d: quote a cell that holds %q", len(record), len(t.header), t.delimiter))
	default:
		t.rows = append(t.rows, t.parseRow(record, line))
	}
	return nil
}

func hasText(cell string) bool { return cell != "" && strings.TrimSpace(cell) != "" }

func (t *table) parseRow(record []string, line int) row {
	parsed := row{weight: 1, line: line}
	for index, cell := range record {
		cell = strings.TrimSpace(cell)
		column := unnamedColumn
		if index < len(t.columns) {
			column = t.columns[index]
		}
		if column == unnamedColumn && cell != "" {
			t.errs.add(malformedRows, line, fmt.Errorf("cell %d, %.40q, is under no column name", index+1, cell))
			break
		}
		if column == ignoredColumn && t.keepsExtraCells {
			parsed.extraCells = append(parsed.extraCells, record[index])
		}
		if column >= 0 && !utf8.ValidString(cell) {
			t.errs.add(malformedRows, line, fmt.Errorf("%s %.40q is not valid UTF-8: save the file as UTF-8", t.getColumnName(column), cell))
			cell = strings.ToValidUTF8(cell, "?")
		}
		if kind, err := t.parseCell(column, cell, &parsed); err != nil {
			t.errs.add(kind, line, err)
		}
	}
	return parsed
}

// resolveWeights sets the weights of the relays of rows, whose roles are final. It ignores the cell of a role that a relay lacks.
func (t *table) resolveWeights(rows []row) {
	for _, column := range t.columns {
		if column <= weightColumn {
			continue
		}
		for index := range rows {
			if err := t.parseRoleWeight(&rows[index], t.weightedRoles[column-weightColumn]); err != nil {
				t.errs.add(invalidWeights, rows[index].line, fmt.Errorf("%s: %w", t.getColumnName(column), err))
			}
		}
	}
	scaleWeights(rows, t.weightedRoles)
}

func (t *table) parseRoleWeight(target *row, role Role) (err error) {
	cell, isSet := target.roleCells[role]
	switch {
	case !target.relay.HasRole(role):
	case isSet:
		target.roleWeights[role], err = t.parseWeight(cell)
	case !slices.Contains(t.columns, weightColumn):
		err = errors.New("the cell is empty, and the file has no column weight to stand in for it")
	}
	return err
}

func (t *table) parseCell(column int, cell string, target *row) (kind errorKind, err error) {
	switch column {
	case nameColumn:
		target.relay.Name = normalizeName(textfile.UnescapeCSVCell(cell))
	case publicKeyColumn:
		if cell == "" && t.isListing {
			break
		}
		target.relay.PublicKey, err = identity.ParsePublicKey(cell)
		kind = invalidKeys
		target.hasKey = err == nil
	case operatorColumn:
		target.relay.Operator = normalizeName(textfile.UnescapeCSVCell(cell))
	case rolesColumn:
		kind = invalidRoles
		target.relay.Roles, err = t.parseRoles(cell)
	case unlistedColumn:
		for text := range strings.SplitSeq(cell, entrySeparator) {
			if len(t.unlistedEntries) > maxUnlistedEntryCount {
				return malformedRows, fmt.Errorf("the column %s has more than the limit of %d entries", columnNames[unlistedColumn], maxUnlistedEntryCount)
			}
			if hasText(text) {
				t.unlistedEntries = append(t.unlistedEntries, unlistedEntry{strings.TrimSpace(text), target.line})
			}
		}
	case weightColumn:
		kind = invalidWeights
		target.weight, err = t.parseWeight(cell)
	default:
		if !isWeightColumn(column) || cell == "" {
			break
		}
		if target.roleCells == nil {
			target.roleCells = map[Role]string{}
			target.roleWeights = map[Role]float64{}
		}
		target.roleCells[t.weightedRoles[column-weightColumn]] = cell
	}
	return kind, err
}

// parseRoles parses each different cell once.
func (t *table) parseRoles(cell string) (roles RoleSet, err error) {
	roles, isParsed := t.rolesByCell[cell]
	switch {
	case isParsed:
		return roles, nil
	case t.isListing:
		roles, err = parseFlags(cell, t.weightedRoles)
	default:
		roles, err = ParseRoleSet(cell)
	}
	if err == nil {
		t.rolesByCell[cell] = roles
	}
	return roles, err
}

func normalizeName(name string) string {
	if isPlainName(name) {
		return name
	}
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}
