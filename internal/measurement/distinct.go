package measurement

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
)

// Distinct estimates the number of different values of one event field, over all relays.
type Distinct struct {
	Name  string `cbor:"name"`
	Event string `cbor:"event"`
	// Role is the one role whose relays count Event, or roster.Common if every relay does.
	Role          roster.Role `cbor:"role,omitzero"`
	Field         string      `cbor:"field"`
	Epsilon       Decimal     `cbor:"epsilon"`
	ExpectedTotal Decimal     `cbor:"expected_total"`
	// Bits is the size of the sketch, a multiple of 64.
	Bits int `cbor:"bits"`

	// Where is as in a Statistic.
	Where []Grouping `cbor:"where,omitempty"`
	// Grouping has no Edges.
	Grouping
	// ExpectedTotals holds the expected totals of some bins, by name.
	ExpectedTotals map[string]Decimal `cbor:"expected_totals,omitempty"`
	Presentation
}

// IsGroupedByIdentifier reports whether the identifier itself selects the bin, so that each identifier has one.
func (d *Distinct) IsGroupedByIdentifier() bool { return d.GroupBy == d.Field }

// ListMatchers returns the filters and the grouping, which may be the zero value.
func (d *Distinct) ListMatchers() []Grouping { return append(slices.Clip(d.Where), d.Grouping) }

// ListFields returns the event fields that the distinct count reads, with repetitions.
func (d *Distinct) ListFields() []string { return appendFields([]string{d.Field}, d.ListMatchers()) }

func (d *Distinct) validate() *keyError {
	if d.Bits < 64 || d.Bits > MaxSketchBits || d.Bits%64 != 0 {
		return failKey("bits", "must be a multiple of 64 from 64 to %d, not %d", MaxSketchBits, d.Bits)
	}
	err := cmp.Or(
		checkName("event", d.Event), checkRole(d.Role), checkName("field", d.Field),
		d.Epsilon.checkRange("epsilon", minParameter, maxParameter),
		d.ExpectedTotal.checkRange("expected_total", 1, maxParameter),
		validateFilters(d.Where), d.Grouping.validate("group_by"), d.Presentation.validate(),
	)
	if err != nil {
		return err
	}
	return d.validateGroups()
}

func (d *Distinct) validateGroups() *keyError {
	switch binCount := d.GetBinCount(); {
	case len(d.Edges) > 0:
		return failKey("edges", "a distinct count is grouped by classes or values only")
	case binCount > MaxDistinctBinCount:
		return failKey("group_by", "%d bins are more than the limit of %d", binCount, MaxDistinctBinCount)
	case d.Bits < 64*binCount:
		return failKey("bits", "must be at least 64 for each of %d bins, not %d", binCount, d.Bits)
	}
	for _, text := range d.ListStrings {
		// All spellings of an address are one identifier, so its text cannot select the bin.
		if _, err := netip.ParseAddr(text); err == nil && d.IsGroupedByIdentifier() {
			return failKey("group_by", `the identifier %q is an IP address: add match = "cidr"`, text)
		}
	}
	binNames := d.ListBinNames()
	for _, name := range slices.Sorted(maps.Keys(d.ExpectedTotals)) {
		if name == "" || !slices.Contains(binNames, name) {
			return failKey("expected_totals", "%.128q is not a bin of group_by", name)
		}
		if err := d.ExpectedTotals[name].checkRange("expected_totals."+name, 0, maxParameter); err != nil {
			return err
		}
	}
	return nil
}
