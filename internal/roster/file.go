package roster

import (
	"bytes"
	"encoding/csv"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

// File is a roster with the content of its file that is outside the digest, and that an edit must keep.
type File struct {
	Roster *Roster

	// comments omits the annotations, which an edit invalidates.
	comments        []byte
	hasWeightColumn bool
	extraHeadings   []string
	extraCells      map[identity.PublicKey][]string
}

// LoadFile is Load that keeps the comments and the extra columns.
func LoadFile(path string) (*File, error) {
	data, err := textfile.Read(path, MaxFileBytes)
	if err != nil {
		return nil, err
	}
	t := &table{layout: newRosterLayout(nil), keepsExtraCells: true}
	if !t.readFile(path, data) {
		return nil, t.errs.join()
	}
	file := &File{hasWeightColumn: slices.Contains(t.columns, weightColumn), extraCells: map[identity.PublicKey][]string{}}
	if file.Roster, err = t.buildRoster(); err != nil {
		return nil, err
	}
	for line := range bytes.Lines(t.comments) {
		if !bytes.HasPrefix(line, []byte(signaturePrefix)) && !bytes.HasPrefix(line, []byte(FollowPrefix)) && !isDelimiterHint(line) {
			file.comments = append(append(file.comments, bytes.TrimRight(line, "\r\n")...), '\n')
		}
	}
	for index, column := range t.columns {
		if column == ignoredColumn {
			file.extraHeadings = append(file.extraHeadings, t.header[index])
		}
	}
	for index := range t.rows {
		if row := &t.rows[index]; len(row.extraCells) > 0 {
			file.extraCells[row.relay.PublicKey] = row.extraCells
		}
	}
	return file, nil
}

// HasExtraContent reports whether the file has comments or extra columns.
func (f *File) HasExtraContent() bool { return len(f.comments)+len(f.extraHeadings) > 0 }

// listWeightedRoles returns the roles whose weight column the file needs.
func (f *File) listWeightedRoles() []Role {
	// Without the weight column, an extra heading such as "old weight" would be taken for its misspelling.
	isNeeded := map[Role]bool{Common: f.hasWeightColumn && len(f.extraHeadings) > 0}
	for _, relay := range f.Roster.Relays {
		if relay.Weight != 1 || len(relay.RoleWeights) > 0 {
			isNeeded[Common] = true
		}
		for _, override := range relay.RoleWeights {
			isNeeded[override.Role] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isNeeded)), func(role Role) bool { return !isNeeded[role] })
}

// WriteCSV writes the comments and the rows. A relay that the file did not list gets empty extra cells.
func (f *File) WriteCSV(output io.Writer) error {
	roles := f.listWeightedRoles()
	header := slices.Clone(columnNames[:unlistedColumn])
	for _, role := range roles {
		header = append(header, role.FormatWeightHeading())
	}
	header = append(header, f.extraHeadings...)
	unlistedCells := f.Roster.formatUnlisted()
	if unlistedCells != nil {
		header = append(header, columnNames[unlistedColumn])
	}
	if _, err := output.Write(f.comments); err != nil {
		return err
	}
	// Error returns the first error of any Write.
	writer := csv.NewWriter(output)
	_ = writer.Write(header)
	record := make([]string, len(header))
	for index := range f.Roster.Relays {
		clear(record)
		f.formatRow(record, &f.Roster.Relays[index], roles)
		if unlistedCells != nil {
			record[len(record)-1] = unlistedCells[index]
		}
		_ = writer.Write(record)
	}
	writer.Flush()
	return writer.Error()
}

// formatRow sets the cells of record that concern relay.
func (f *File) formatRow(record []string, relay *Relay, weightedRoles []Role) {
	name := textfile.EscapeCSVCell(relay.Name)
	if strings.HasPrefix(name, "#") {
		// The writer quotes a cell that starts with a space, so the row does not look like a comment.
		name = " " + name
	}
	record = record[copy(record, []string{name, relay.PublicKey.String(), textfile.EscapeCSVCell(relay.Operator), relay.Roles.String()}):]
	for index, role := range weightedRoles {
		if relay.HasRole(role) {
			record[index] = strconv.FormatUint(relay.GetWeight(role), 10)
		}
	}
	copy(record[len(weightedRoles):][:len(f.extraHeadings)], f.extraCells[relay.PublicKey])
}
