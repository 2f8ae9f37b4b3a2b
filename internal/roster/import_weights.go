package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
)

// ImportedWeights is the result of ImportWeights.
type ImportedWeights struct {
	Roster *Roster
	// Unlisted has the names or keys of the rows that match no relay, and Unweighted the names of the relays without a row.
	Unlisted, Unweighted []string
}

// ComputeMedianWeight returns the weight for a relay whose traffic is unknown. It is at least 1.
func ComputeMedianWeight(relays []Relay) uint64 {
	if len(relays) == 0 {
		return 1
	}
	weights := make([]uint64, len(relays))
	for index, relay := range relays {
		weights[index] = relay.Weight
	}
	slices.Sort(weights)
	return max(weights[len(weights)/2], 1)
}

// ImportWeights returns a copy of r with the weights of a file that has the columns weight and public_key or, failing
// that, name. A relay without a row gets the median of the others, because its previous weight may have another unit.
func (r *Roster) ImportWeights(name string, data []byte, headings Headings) (*ImportedWeights, error) {
	t := &table{layout: layout{[]int{weightColumn}, []int{nameColumn, publicKeyColumn}, headings}}
	if !t.readFile(name, data) {
		return nil, t.errs.join()
	}
	if !slices.Contains(t.columns, publicKeyColumn) && !slices.Contains(t.columns, nameColumn) {
		return nil, fmt.Errorf("%s: expected a header with the columns weight, and public_key or name", name)
	}
	result := &ImportedWeights{Roster: &Roster{Relays: slices.Clone(r.Relays)}}
	var matched []row
	matched, result.Unlisted = t.matchRows(r)
	if err := t.errs.join(); err != nil {
		return nil, err
	}
	if len(matched) == 0 {
		return nil, fmt.Errorf("%s: no row matches a relay of the roster", name)
	}
	scaleWeights(matched)
	weights := map[identity.PublicKey]uint64{}
	var weighted []Relay
	for _, row := range matched {
		weights[row.relay.PublicKey], weighted = row.relay.Weight, append(weighted, row.relay)
	}
	medianWeight := ComputeMedianWeight(weighted)
	for index, relay := range r.Relays {
		weight, hasRow := weights[relay.PublicKey]
		if !hasRow {
			weight, result.Unweighted = medianWeight, append(result.Unweighted, relay.Name)
		}
		result.Roster.Relays[index].Weight = weight
	}
	result.Roster.FitWeights()
	return result, nil
}

// matchRows returns the rows that name a relay of r, each with that relay, and what the others name.
func (t *table) matchRows(r *Roster) (matched []row, unlisted []string) {
	indexes, lines := r.IndexByKey(), map[int]int{}
	hasKeyColumn := slices.Contains(t.columns, publicKeyColumn)
	for _, row := range t.rows {
		label := row.relay.Name
		index, isListed := r.FindName(label)
		if hasKeyColumn {
			label = row.relay.PublicKey.String()
			index, isListed = indexes[row.relay.PublicKey]
		}
		switch {
		case label == "":
			t.errs.add(invalidNames, row.line, errors.New("name is missing or empty"))
		case !isListed:
			unlisted = append(unlisted, label)
		case lines[index] != 0:
			t.errs.add(malformedRows, row.line, fmt.Errorf("second weight for %q (see line %d)", r.Relays[index].Name, lines[index]))
		default:
			lines[index], row.relay = row.line, r.Relays[index]
			matched = append(matched, row)
		}
	}
	return matched, unlisted
}
