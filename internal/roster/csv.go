package roster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/textfile"
)

// MaxFileBytes admits MaxRelayCount rows with names of MaxNameBytes.
const MaxFileBytes = 120 << 20

// Load reads and validates the roster file at path.
func Load(path string) (*Roster, error) {
	data, err := textfile.Read(path, MaxFileBytes)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse parses and validates the contents of a roster file. The error lists every defect, with name and the line.
func Parse(name string, data []byte) (*Roster, error) {
	t := &table{layout: newRosterLayout(nil)}
	if !t.readFile(name, data) {
		return nil, t.errs.join()
	}
	return t.buildRoster()
}

// ParseLegacy is Parse for a file that v0.3.0 or an earlier release has stored. Those ignored the ROLE_weight columns.
func ParseLegacy(name string, data []byte) (*Roster, error) {
	t := &table{layout: newRosterLayout(nil), isLegacy: true}
	t.optional = nil
	t.weightedRoles = []Role{Common}
	if !t.readFile(name, data) {
		return nil, t.errs.join()
	}
	return t.buildRoster()
}

// buildRoster returns the roster of all rows.
func (t *table) buildRoster() (*Roster, error) {
	t.resolveWeights(t.rows)
	return t.assembleRoster(t.rows)
}

// packedText holds strings side by side, so that they share cache lines, and do not retain their rows of a file.
type packedText struct{ chunk strings.Builder }

func (p *packedText) appendCopy(text string) string {
	if p.chunk.Len()+len(text) > p.chunk.Cap() {
		p.chunk.Reset()
		p.chunk.Grow(chunkSize + len(text))
	}
	p.chunk.WriteString(text)
	return p.chunk.String()[p.chunk.Len()-len(text):]
}

// sortedRow has a packed copy of its row's name.
type sortedRow struct {
	name string
	*row
}

// sortRows keeps rows of equal names in the order of their lines.
func sortRows(rows []row) []sortedRow {
	sorted := make([]sortedRow, len(rows))
	var text packedText
	for index := range rows {
		sorted[index] = sortedRow{text.appendCopy(rows[index].relay.Name), &rows[index]}
	}
	slices.SortFunc(sorted, func(a, b sortedRow) int {
		if order := CompareNames(a.name, b.name); order != 0 {
			return order
		}
		return a.line - b.line
	})
	return sorted
}

// assembleRoster sorts and validates rows, whose weights are scaled.
func (t *table) assembleRoster(rows []row) (*Roster, error) {
	sorted := sortRows(rows)
	roster := &Roster{Relays: make([]Relay, len(rows))}
	var text packedText
	for index, row := range sorted {
		relay := &roster.Relays[index]
		*relay = row.relay
		relay.Name = text.appendCopy(relay.Name)
		relay.Operator = text.appendCopy(relay.Operator)
	}
	for defect := range roster.findDefects {
		row, other := sorted[defect.index], sorted[defect.otherIndex]
		switch {
		case defect.kind == duplicateKeys && (!row.hasKey || !other.hasKey):
		case defect.otherIndex != defect.index:
			t.errs.add(defect.kind, row.line, fmt.Errorf("%w (see line %d)", defect.cause, other.line))
		default:
			t.errs.add(defect.kind, row.line, defect.cause)
		}
	}
	t.parseUnlisted(roster)
	if err := t.errs.join(); err != nil {
		return nil, err
	}
	if err := cmp.Or(roster.validateLength(), roster.validateWeights()); err != nil {
		return nil, fmt.Errorf("%s: %w", t.errs.fileName, err)
	}
	return roster, nil
}

// ParseLines parses rows without a header or weights, as WriteCSV writes them. A header row sets the delimiter and the
// columns of the rows after it. Conflicts between rows are left to Validate. The error lists every defect.
func ParseLines(name string, text []byte) (relays []Relay, err error) {
	t := &table{layout: newRosterLayout(nil), errs: errorList{fileName: name}}
	t.columns = t.required
	delimiter := ','
	comments, text := cutComments(text)
	if publicKeyPattern.Match(comments) && !bytes.HasPrefix(comments, []byte(annotationPrefix)) {
		return nil, fmt.Errorf("%s: a leading line starts with # but holds a public key: delete the line, or quote its first cell", name)
	}
	for lineOffset := bytes.Count(comments, []byte("\n")); len(text) > 0; {
		if firstLine, _, _ := bytes.Cut(text, []byte("\n")); isHeader(firstLine) {
			t.columns = nil
			delimiter = findDelimiter(firstLine)
		}
		section := cutSection(text)
		if !t.readRows(section, delimiter, lineOffset) {
			break
		}
		if slices.ContainsFunc(t.columns, isWeightColumn) || t.findWeightLookalike() != "" {
			t.errs.add(invalidWeights, lineOffset+1,
				errors.New("added relays get the median weight: remove the weight columns, and run kalcount roster weights afterwards"))
			break
		}
		text = text[len(section):]
		lineOffset = lineOffset + bytes.Count(section, []byte("\n"))
	}
	for _, row := range t.rows {
		row.relay.Weight = 1
		row.relay.visitDefects(func(kind errorKind, cause error) { t.errs.add(kind, row.line, cause) })
		relays = append(relays, row.relay)
	}
	return relays, t.errs.join()
}

// cutSection returns the lines of text before the next header, not counting one in the first line.
func cutSection(text []byte) []byte {
	length := 0
	for line := range bytes.Lines(text) {
		if length > 0 && isHeader(line) {
			break
		}
		length += len(line)
	}
	return text[:length]
}

// isHeader reports whether line names a column and holds no digit, as a public key would.
func isHeader(line []byte) bool {
	return len(line) <= maxRowBytes && bytes.ContainsAny(line, "kK") && !bytes.ContainsAny(line, "0123456789") &&
		bytes.Contains([]byte(normalizeHeading(string(line))), []byte(columnNames[publicKeyColumn]))
}

// WriteCSV writes the roster as a file that Parse reads back to an equal value.
// It omits the weight column if every weight is 1.
func (r *Roster) WriteCSV(output io.Writer) error { return (&File{Roster: r}).WriteCSV(output) }
