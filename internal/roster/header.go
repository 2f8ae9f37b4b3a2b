package roster

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Indexes into columnNames, and the two kinds of column that are not in it.
const (
	nameColumn = iota
	publicKeyColumn
	operatorColumn
	rolesColumn
	unlistedColumn
	// weightColumn is the first of the columns of layout.weightedRoles.
	weightColumn

	unnamedColumn = -1
	ignoredColumn = -2
)

var columnNames = []string{"name", "public_key", "operator", "roles", "kalcount_unlisted"}

func isWeightColumn(column int) bool { return column >= weightColumn }

// Headings maps the name of a roster's column, such as operator, to its heading in another file, such as contact.
type Headings map[string]string

// layout describes the columns of one kind of file. Any other column is ignored.
type layout struct {
	required, optional []int
	headings           Headings
	// weightedRoles has the role of each column from weightColumn on. Those columns are optional.
	weightedRoles []Role
}

// newLayout returns a layout with the weight columns of all relays, the guards, the exits and roles.
func newLayout(required, optional []int, headings Headings, roles ...Role) layout {
	return layout{required, optional, headings, sortWeightedRoles(append([]Role{Guard, Exit}, roles...))}
}

func newRosterLayout(headings Headings, roles ...Role) layout {
	return newLayout([]int{nameColumn, publicKeyColumn, operatorColumn, rolesColumn}, []int{unlistedColumn}, headings, roles...)
}

func (l layout) listColumns() []int {
	columns := slices.Concat(l.required, l.optional)
	for index := range l.weightedRoles {
		columns = append(columns, weightColumn+index)
	}
	return columns
}

func (l layout) getColumnName(column int) string {
	if isWeightColumn(column) {
		return l.weightedRoles[column-weightColumn].FormatWeightHeading()
	}
	return columnNames[column]
}

func normalizeHeading(cell string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(cell), "-", " ")), "_")
}

// indexHeadings maps each expected heading to its column.
func (l layout) indexHeadings() (map[string]int, error) {
	columns := map[string]int{}
	unused := maps.Clone(l.headings)
	for _, column := range l.listColumns() {
		heading := l.getHeading(column)
		if other, isTaken := columns[heading]; isTaken {
			return nil, fmt.Errorf("heading %q is given for both %s and %s", heading, l.getColumnName(other), l.getColumnName(column))
		}
		columns[heading] = column
		delete(unused, l.getColumnName(column))
	}
	for _, column := range l.listColumns() {
		normalized := normalizeHeading(l.getHeading(column))
		if _, isTaken := columns[normalized]; !isTaken {
			columns[normalized] = column
		}
	}
	if len(unused) > 0 {
		return nil, fmt.Errorf("headings are given for %.40q, but no such column is read", slices.Sorted(maps.Keys(unused)))
	}
	return columns, nil
}

func (l layout) getHeading(column int) string {
	if heading, isGiven := l.headings[l.getColumnName(column)]; isGiven {
		return normalizeHeading(heading)
	}
	return l.getColumnName(column)
}

// parseHeader returns the column of each cell up to the last named one.
func (l layout) parseHeader(record []string) (columns []int, err error) {
	columnByHeading, err := l.indexHeadings()
	if err != nil {
		return nil, err
	}
	for cellIndex, cell := range record {
		if !hasText(cell) {
			continue
		}
		heading := normalizeHeading(cell)
		// The exact spelling tells apart roles that differ only by - and _.
		column, isKnown := columnByHeading[strings.ToLower(strings.TrimSpace(cell))]
		if !isKnown {
			column, isKnown = columnByHeading[heading]
		}
		switch {
		case !isKnown && strings.Contains(cell, "\r"):
			return nil, errors.New("lines end in both CR and LF: save the file with one kind of line end")
		case !isKnown:
			column = ignoredColumn
		case slices.Contains(columns, column):
			return nil, fmt.Errorf("duplicate column %q", heading)
		}
		columns = append(columns, slices.Repeat([]int{unnamedColumn}, cellIndex-len(columns))...)
		columns = append(columns, column)
	}
	return columns, l.checkPresence(columns, record)
}

// findWeightLookalike returns the heading of an ignored column that may hold weights, or "".
func (t *table) findWeightLookalike() string {
	for index, column := range slices.Backward(t.columns) {
		if column == ignoredColumn && resemblesWeight(normalizeHeading(t.header[index])) {
			return t.header[index]
		}
	}
	return ""
}

// checkPresence requires the required columns, and those for which a heading is given.
func (l layout) checkPresence(columns []int, record []string) error {
	var missing []string
	for _, column := range l.listColumns() {
		if _, isGiven := l.headings[l.getColumnName(column)]; (isGiven || slices.Contains(l.required, column)) && !slices.Contains(columns, column) {
			missing = append(missing, fmt.Sprintf("%.40q", l.getHeading(column)))
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("header lacks the column %s: the first row must name the columns, and is %.100q", strings.Join(missing, ", "), strings.Join(record, ","))
	}
	return nil
}

// resemblesWeight reports whether heading contains "weight", or is that word with letters transposed, repeated or omitted.
func resemblesWeight(heading string) bool {
	return strings.Contains(heading, "weight") || len(heading) >= 5 && heading[0] == 'w' && strings.Trim(heading, "weights") == ""
}
