package roster

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/identity"
)

// A file states what is outside its roster in the last column, so that it stays a plain table for other programs. A cell has
// entries of the form "kind: key=value key=value", which do not concern its row. Values are escaped as in a URL.
const (
	unlistedPrefix      = "unlisted: "
	unlistedRelayPrefix = "relay: "
	// listedPrefix precedes the weights that the rows had when the unlisted weights were written.
	listedPrefix   = "listed: "
	entrySeparator = "|"
	// maxEntriesPerCell keeps a cell within the 32,767 characters of a spreadsheet, at ordinary lengths of names.
	maxEntriesPerCell = 150
)

func (r *Roster) sumListedWeights() RoleWeights {
	return collectWeights(r.listWeightedRoles(), func(role Role) uint64 {
		listed, _ := r.SumWeights(role)
		return listed
	})
}

// formatUnlisted returns the cells that hold UnlistedWeights and UnlistedRelays, one per row, or nil if there are none.
// It omits the oldest of UnlistedRelays if they do not fit.
func (r *Roster) formatUnlisted() []string {
	if len(r.Relays) == 0 || len(r.UnlistedWeights)+len(r.UnlistedRelays) == 0 {
		return nil
	}
	cells := make([]string, len(r.Relays))
	entryCount := 0
	appendEntry := func(prefix string, fields url.Values, weights RoleWeights) {
		for _, element := range weights {
			fields.Set(element.Role.FormatWeightHeading(), strconv.FormatUint(element.Weight, 10))
		}
		cell := &cells[entryCount%len(cells)]
		*cell = strings.TrimPrefix(*cell+entrySeparator+prefix+strings.ReplaceAll(fields.Encode(), "&", " "), entrySeparator)
		entryCount++
	}
	if r.UnlistedWeights != nil {
		appendEntry(listedPrefix, url.Values{}, r.sumListedWeights())
		appendEntry(unlistedPrefix, url.Values{}, r.UnlistedWeights)
	}
	for _, relay := range r.UnlistedRelays[max(len(r.UnlistedRelays)-maxEntriesPerCell*len(cells), 0):] {
		fields := url.Values{"name": {relay.Name}, "roles": {relay.Roles.String()}}
		if relay.PublicKey != (identity.PublicKey{}) {
			fields.Set("public_key", relay.PublicKey.String())
		}
		appendEntry(unlistedRelayPrefix, fields, append(RoleWeights{{Common, relay.Weight}}, relay.RoleWeights...))
	}
	return cells
}

// unlistedEntry is an entry of the column, with the line of its row.
type unlistedEntry struct {
	text string
	line int
}

// parseUnlisted sets the UnlistedWeights and UnlistedRelays of r from the table's rows. If an editor has changed the
// weight of the rows, nothing tells whether that weight has left the network, so the unlisted weight is unknown.
func (t *table) parseUnlisted(r *Roster) {
	weightsByPrefix := map[string]RoleWeights{}
	for _, entry := range t.unlistedEntries {
		label, text, _ := strings.Cut(entry.text, ": ")
		prefix := label + ": "
		relay, weightsByRole, err := parseEntryFields(text)
		weights := collectWeights(slices.Collect(maps.Keys(weightsByRole)), func(role Role) uint64 { return weightsByRole[role] })
		switch {
		case err != nil:
		case prefix == unlistedRelayPrefix:
			r.UnlistedRelays = append(r.UnlistedRelays, relay)
		case prefix != listedPrefix && prefix != unlistedPrefix:
			err = fmt.Errorf("unknown entry %.40q", label)
		case weightsByPrefix[prefix] != nil && !slices.Equal(weightsByPrefix[prefix], weights):
			err = fmt.Errorf("second entry %q", label)
		default:
			weightsByPrefix[prefix] = weights
		}
		if err != nil {
			t.errs.add(malformedRows, entry.line,
				fmt.Errorf("%w: delete the column %s, and run kalcount roster weights", err, columnNames[unlistedColumn]))
		}
	}
	if weightsByPrefix[listedPrefix] != nil && slices.Equal(weightsByPrefix[listedPrefix], r.sumListedWeights()) {
		r.UnlistedWeights = weightsByPrefix[unlistedPrefix]
	}
	// The roles of the unlisted relays were not read for a role that an editor has introduced.
	recorded := slices.Concat(weightsByPrefix[listedPrefix], weightsByPrefix[unlistedPrefix])
	isNewRole := func(role Role) bool {
		_, isRecorded := recorded.FindWeight(role)
		return !isRecorded
	}
	if len(recorded) > 0 && slices.ContainsFunc(r.CollectRoles().List(), isNewRole) {
		r.UnlistedRelays = nil
	}
}

// parseEntryFields returns the weights that text states, and the relay that has them and its other fields.
func parseEntryFields(text string) (relay Relay, weights map[Role]uint64, err error) {
	weights = map[Role]uint64{}
	for field := range strings.FieldsSeq(text) {
		key, escaped, _ := strings.Cut(field, "=")
		value, escapeErr := url.QueryUnescape(escaped)
		switch role, isWeight := parseWeightHeading(key); {
		case isWeight:
			weights[role], err = strconv.ParseUint(value, 10, 63)
		case key == "name":
			relay.Name = value
		case key == "public_key":
			relay.PublicKey, err = identity.ParsePublicKey(value)
		case key == "roles":
			relay.Roles, err = ParseRoleSet(value)
		default:
			err = errors.New("unknown key")
		}
		if err != nil || escapeErr != nil {
			return Relay{}, nil, fmt.Errorf("field %.80q is invalid", field)
		}
	}
	relay.SetWeights(func(role Role) uint64 { return selectWeight(weights, role) })
	return relay, weights, nil
}
