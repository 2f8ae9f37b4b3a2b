package event

import (
	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// AttachTable supplies a detached address table, which a decoded measurement lacks. Each of Measurement.ListDetachedTables
// must be attached before the first event.
func (c *Classifier) AttachTable(digest codec.Digest, table *addresstable.Table) {
	for _, m := range c.detachedMatchers[digest] {
		m.addresses = table
	}
}

// addTable gives m its address table, which it decodes once for all matchers, or leaves that to AttachTable.
func (c compiler) addTable(m *matcher, table *measurement.Table) {
	if table.GetData() == nil {
		c.detachedMatchers[table.Digest] = append(c.detachedMatchers[table.Digest], m)
	} else if c.tables[table.Digest] == nil {
		c.tables[table.Digest], _ = table.Decode(table.GetData()) // The measurement is valid.
	}
	m.addresses = c.tables[table.Digest]
}
