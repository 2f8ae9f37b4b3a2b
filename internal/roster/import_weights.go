package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/identity"
)

// ImportedWeights is the result of ImportWeights.
type ImportedWeights struct {
	Roster *Roster
	// Unlisted has the names or keys of the rows that match no relay, and Unweighted the names of the relays without a row.
	Unlisted, Unweighted []string
	// WithoutRoles has those of Unlisted whose roles are unknown. Unless it is empty, Roster has no UnlistedWeights.
	WithoutRoles []string
}

// ImportWeights returns a copy of r with the weights of a listing of the network, which has a weight column and public_key
// or, failing that, name. The rows that match no relay replace the unlisted weights. A relay without a row gets the median
// of the others, because its previous weight may have another unit.
func (r *Roster) ImportWeights(name string, data []byte, headings Headings) (*ImportedWeights, error) {
	columns := []int{nameColumn, publicKeyColumn, rolesColumn}
	t := &table{layout: newLayout(nil, columns, headings, r.listWeightedRoles()...), isListing: true}
	if !t.readFile(name, data) {
		return nil, t.errs.join()
	}
	if !slices.ContainsFunc(t.columns, isWeightColumn) {
		return nil, fmt.Errorf(`%s: header lacks the column "weight": the first row must name the columns, and is %.100q`,
			name, strings.Join(t.header, ","))
	}
	if !slices.Contains(t.columns, publicKeyColumn) && !slices.Contains(t.columns, nameColumn) {
		return nil, fmt.Errorf("%s: expected a header with the columns weight, and public_key or name", name)
	}
	result := &ImportedWeights{Roster: &Roster{Relays: slices.Clone(r.Relays)}}
	t.identifyRows(r)
	rows := result.assignRoles(t, r)
	t.resolveWeights(rows)
	if err := t.errs.join(); err != nil {
		return nil, err
	}
	if len(result.Unlisted) == len(t.rows) {
		return nil, fmt.Errorf("%s: no row matches a relay of the roster", name)
	}
	result.applyRows(rows)
	return result, nil
}

// identifyRows sets each row's listedIndex. It gives a row without a key that of r's relay of the same name, unless another row
// states that key. It refuses two rows for one key.
func (t *table) identifyRows(r *Roster) {
	listedCount := len(r.Relays)
	// An index from listedCount on stands for a row.
	getRelay := func(index int) *Relay {
		if index < listedCount {
			return &r.Relays[index]
		}
		return &t.rows[index-listedCount].relay
	}
	lines := make([]int, listedCount+len(t.rows))
	indexesByKey := indexEqualKeys(len(lines), func(index int) identity.PublicKey { return getRelay(index).PublicKey })[listedCount:]
	getIndexesByName := sync.OnceValue(func() []int {
		return indexEqualKeys(len(lines), func(index int) string { return foldName(getRelay(index).Name) })[listedCount:]
	})
	isStated := make([]bool, len(lines))
	for index, firstIndex := range indexesByKey {
		isStated[firstIndex] = isStated[firstIndex] || t.rows[index].hasKey
	}
	for index, firstIndex := range indexesByKey {
		row := &t.rows[index]
		row.listedIndex = -1
		if !row.hasKey {
			if row.relay.Name == "" && !slices.Contains(t.columns, publicKeyColumn) {
				t.errs.add(invalidNames, row.line, errors.New("name is missing or empty"))
			}
			if firstIndex = getIndexesByName()[index]; firstIndex >= listedCount || isStated[firstIndex] {
				continue
			}
			row.relay.PublicKey = r.Relays[firstIndex].PublicKey
			row.hasKey = true
		}
		if lines[firstIndex] > 0 {
			t.errs.add(malformedRows, row.line, fmt.Errorf("second weight for %.128q (see line %d)", row.getLabel(), lines[firstIndex]))
		}
		lines[firstIndex] = row.line
		if firstIndex < listedCount {
			row.listedIndex = firstIndex
		}
	}
}

func (r *row) getLabel() string {
	if r.hasKey {
		return cmp.Or(r.relay.Name, r.relay.PublicKey.String())
	}
	return cmp.Or(r.relay.Name, fmt.Sprint("line ", r.line))
}

// assignRoles returns the rows of t whose roles are known, from the file or from previous, and records the labels of the unlisted.
func (w *ImportedWeights) assignRoles(t *table, previous *Roster) (rows []row) {
	rows = make([]row, 0, len(t.rows))
	finder := newRelayFinder(previous.UnlistedRelays)
	hasRolesColumn := slices.Contains(t.columns, rolesColumn)
	for _, row := range t.rows {
		if row.listedIndex >= 0 {
			row.relay.Roles = row.relay.Roles.Union(previous.Relays[row.listedIndex].Roles)
			rows = append(rows, row)
			continue
		}
		w.Unlisted = append(w.Unlisted, row.getLabel())
		if !hasRolesColumn {
			index, isFound := finder.findRelay(&row.relay)
			if !isFound {
				w.WithoutRoles = append(w.WithoutRoles, row.getLabel())
				continue
			}
			row.relay.Roles = previous.UnlistedRelays[index].Roles
			row.relay.Name = cmp.Or(row.relay.Name, previous.UnlistedRelays[index].Name)
			row.relay.PublicKey = cmp.Or(row.relay.PublicKey, previous.UnlistedRelays[index].PublicKey)
		}
		rows = append(rows, row)
	}
	return rows
}

// applyRows sets all weights of w.Roster. A relay does not count the events of a role that the roster does not give it,
// so its weight in such a role is unlisted.
func (w *ImportedWeights) applyRows(rows []row) {
	r := w.Roster
	network := Roster{Relays: make([]Relay, 0, len(rows))}
	weighted := Roster{Relays: make([]Relay, 0, len(rows))}
	hasRow := make([]bool, len(r.Relays))
	for _, row := range rows {
		network.Relays = append(network.Relays, row.relay)
		if index := row.listedIndex; index >= 0 {
			hasRow[index] = true
			r.Relays[index].SetWeights(row.relay.GetWeight)
			weighted.Relays = append(weighted.Relays, r.Relays[index])
		} else {
			r.UnlistedRelays = append(r.UnlistedRelays, row.relay)
		}
	}
	if len(w.WithoutRoles) == 0 {
		r.UnlistedWeights = network.subtractListedWeights(&weighted)
	}
	getMedianWeights := sync.OnceValue(func() func(Role) uint64 { return computeMedianWeights(weighted.Relays) })
	for index, relay := range r.Relays {
		if !hasRow[index] {
			r.Relays[index].SetWeights(getMedianWeights())
			w.Unweighted = append(w.Unweighted, relay.Name)
		}
	}
	r.fitWeights()
}
