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
	// weightColumn is the first of the columns of weightedRoles.
	weightColumn

	unnamedColumn = -1
	ignoredColumn = -2
)

var columnNames, weightColumns = listColumns()

func listColumns() (names []string, weightIndexes []int) {
	names = []string{"name", "public_key", "operator", "roles", "kalcount_unlisted"}
	for _, role := range weightedRoles {
		weightIndexes = append(weightIndexes, len(names))
		names = append(names, role.FormatWeightHeading())
	}
	return names, weightIndexes
}

func isWeightColumn(column int) bool { return column >= weightColumn }

// Headings maps the name of a roster's column, such as operator, to its heading in another file, such as contact.
type Headings map[string]string

// layout describes the columns of one kind of file. Any other column is ignored.
type layout struct {
	required, optional []int
	headings           Headings
}

func newRosterLayout(headings Headings) layout {
	optional := append([]int{unlistedColumn}, weightColumns...)
	return layout{[]int{nameColumn, publicKeyColumn, operatorColumn, rolesColumn}, optional, headings}
}

func normalizeHeading(cell string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(cell), "-", " ")), "_")
}

// indexHeadings maps each expected heading to its column.
func (l layout) indexHeadings() (map[string]int, error) {
	columns, unused := map[string]int{}, maps.Clone(l.headings)
	for _, column := range slices.Concat(l.required, l.optional) {
		heading := l.getHeading(column)
		if other, isTaken := columns[heading]; isTaken {
			return nil, fmt.Errorf("heading %q is given for both %s and %s", heading, columnNames[other], columnNames[column])
		}
		columns[heading] = column
		delete(unused, columnNames[column])
	}
	if len(unused) > 0 {
		return nil, fmt.Errorf("headings are given for %.40q, but no such column is read", slices.Sorted(maps.Keys(unused)))
	}
	return columns, nil
}

func (l layout) getHeading(column int) string {
	if heading, isGiven := l.headings[columnNames[column]]; isGiven {
		return normalizeHeading(heading)
	}
	return columnNames[column]
}

// parseHeader returns the column of each cell up to the last named one.
func (l layout) parseHeader(record []string) (columns []int, err error) {
	columnByHeading, err := l.indexHeadings()
	if err != nil {
		return nil, err
	}
	var weightLookalike string
	for cellIndex, cell := range record {
		if !hasText(cell) {
			continue
		}
		heading := normalizeHeading(cell)
		column, isKnown := columnByHeading[heading]
		switch {
		case !isKnown && strings.Contains(cell, "\r"):
			return nil, errors.New("lines end in CR: save the file with LF or CRLF line ends")
		case heading == "sep=":
			return nil, errors.New(`delete the "sep=" line: the delimiter is that of the header`)
		case !isKnown:
			column = ignoredColumn
			if resemblesWeight(heading) {
				weightLookalike = cell
			}
		case slices.Contains(columns, column):
			return nil, fmt.Errorf("duplicate column %q", heading)
		}
		columns = append(columns, slices.Repeat([]int{unnamedColumn}, cellIndex-len(columns))...)
		columns = append(columns, column)
	}
	if err := l.checkPresence(columns, record); err != nil {
		return nil, err
	}
	// Ignoring it would silently give every relay the weight 1.
	if weightLookalike != "" && !slices.Contains(columns, weightColumn) {
		return nil, fmt.Errorf("unknown column %.40q: name it weight if it holds the weights, or else remove it", weightLookalike)
	}
	return columns, nil
}

// checkPresence requires the required columns, and those for which a heading is given.
func (l layout) checkPresence(columns []int, record []string) error {
	var missing []string
	for column, name := range columnNames {
		if _, isGiven := l.headings[name]; (isGiven || slices.Contains(l.required, column)) && !slices.Contains(columns, column) {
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
