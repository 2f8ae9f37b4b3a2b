package measurement

import (
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// MaxInlineTableBytes is the size up to which an address table is part of the measurement's encoding.
	MaxInlineTableBytes = 8 << 10
	// MaxTableBytes bounds the different address tables of a measurement together.
	MaxTableBytes = 16 << 20
)

// Table identifies an encoded address table. Descriptors and results carry only the digest of a large one.
type Table struct {
	Digest codec.Digest `cbor:"digest"`
	Size   int          `cbor:"size"`
	// Data is the encoding if Size is at most MaxInlineTableBytes.
	Data []byte `cbor:"data,omitempty"`
	// detachedData is the encoding of a larger table, if the measurement comes from a file.
	detachedData []byte
}

func newTable(data []byte) *Table {
	table := &Table{Digest: codec.HashBytes(data), Size: len(data)}
	if table.IsDetached() {
		table.detachedData = data
	} else {
		table.Data = data
	}
	return table
}

// IsDetached reports whether the table is too large for descriptors.
func (t *Table) IsDetached() bool { return t.Size > MaxInlineTableBytes }

// GetData returns the encoding. It is nil for a detached table of a decoded measurement.
func (t *Table) GetData() []byte {
	if t.IsDetached() {
		return t.detachedData
	}
	return t.Data
}

// Decode returns the address table, if data is its encoding.
func (t *Table) Decode(data []byte) (*addresstable.Table, error) {
	if digest := codec.HashBytes(data); digest != t.Digest || len(data) != t.Size {
		return nil, fmt.Errorf("address table has %d bytes and the digest %.12s, expected %d and %.12s", len(data), digest, t.Size, t.Digest)
	}
	return addresstable.Decode(data)
}

// ListDetachedTables returns the different detached tables of the statistics and distinct counts of the given roles.
func (m *Measurement) ListDetachedTables(roles roster.RoleSet) (tables []*Table) {
	isListed := map[codec.Digest]bool{}
	addTables := func(role roster.Role, groupings []Grouping) {
		for _, grouping := range groupings {
			table := grouping.Table
			isDetached := table != nil && table.IsDetached()
			if roles.Has(role) && isDetached && !isListed[table.Digest] {
				isListed[table.Digest] = true
				tables = append(tables, table)
			}
		}
	}
	for index := range m.Statistics {
		addTables(m.Statistics[index].Role, m.Statistics[index].ListMatchers())
	}
	for index := range m.Distincts {
		addTables(m.Distincts[index].Role, m.Distincts[index].ListMatchers())
	}
	return tables
}

func (g *Grouping) validateTable() error {
	switch {
	case (g.Table != nil) != (g.Match == MatchCIDR):
		return errors.New(`exactly "cidr" must have an address table`)
	case g.Table == nil:
		return nil
	case g.Table.Size > MaxTableBytes:
		return fmt.Errorf("the address table has %d bytes, more than the limit of %d", g.Table.Size, MaxTableBytes)
	case g.Table.IsDetached() && len(g.Table.Data) > 0:
		return fmt.Errorf("an address table of %d bytes must be encoded as its digest", g.Table.Size)
	case g.Table.IsDetached():
		return nil
	}
	_, err := g.Table.Decode(g.Table.Data)
	return err
}
