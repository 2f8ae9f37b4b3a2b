package roster

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/identity"
)

// A file states what is outside its roster in annotations of the form "key=value key=value". Values are escaped as in a
// URL, so they have no delimiter or quote that a spreadsheet would rewrite.
const (
	unlistedPrefix      = annotationPrefix + "unlisted: "
	unlistedRelayPrefix = annotationPrefix + "unlisted relay: "
	// listedPrefix precedes the weights that the rows had when the unlisted weights were written.
	listedPrefix = annotationPrefix + "listed: "
)

func (r *Roster) sumListedWeights() RoleWeights {
	return collectWeights(func(role Role) uint64 {
		listed, _ := r.SumWeights(role)
		return listed
	})
}

// formatUnlisted returns the annotations for UnlistedWeights and UnlistedRelays.
func (r *Roster) formatUnlisted() (text []byte) {
	appendLine := func(prefix string, fields url.Values, weights RoleWeights) {
		for _, element := range weights {
			fields.Set(element.Role.FormatWeightHeading(), strconv.FormatUint(element.Weight, 10))
		}
		text = fmt.Appendln(text, prefix+strings.ReplaceAll(fields.Encode(), "&", " "))
	}
	if r.UnlistedWeights != nil {
		appendLine(listedPrefix, url.Values{}, r.sumListedWeights())
		appendLine(unlistedPrefix, url.Values{}, r.UnlistedWeights)
	}
	for _, relay := range r.UnlistedRelays {
		fields := url.Values{"name": {relay.Name}, "roles": {relay.Roles.String()}}
		if relay.PublicKey != (identity.PublicKey{}) {
			fields.Set("public_key", relay.PublicKey.String())
		}
		appendLine(unlistedRelayPrefix, fields, append(RoleWeights{{0, relay.Weight}}, relay.RoleWeights...))
	}
	return text
}

// parseUnlisted sets the UnlistedWeights and UnlistedRelays of r from the table's comments. If an editor has changed the
// weight of the rows, nothing tells whether that weight has left the network, so the unlisted weight is unknown.
func (t *table) parseUnlisted(r *Roster) {
	weightsByPrefix := map[string]RoleWeights{}
	for index, line := range strings.Split(string(t.comments), "\n") {
		label, text, _ := strings.Cut(strings.Trim(line, ",; \t\r"), ": ")
		prefix := label + ": "
		if !slices.Contains([]string{listedPrefix, unlistedPrefix, unlistedRelayPrefix}, prefix) {
			continue
		}
		relay, weights, err := parseAnnotationFields(text)
		switch {
		case err != nil:
			t.errs.add(malformedRows, index+1, fmt.Errorf("%w: delete the line, and run kalcount roster weights", err))
		case prefix == unlistedRelayPrefix:
			r.UnlistedRelays = append(r.UnlistedRelays, relay)
		case weightsByPrefix[prefix] != nil:
			t.errs.add(malformedRows, index+1, fmt.Errorf("second line that starts with %q", label))
		default:
			weightsByPrefix[prefix] = collectWeights(func(role Role) uint64 { return weights[role] })
		}
	}
	if weightsByPrefix[listedPrefix] != nil && slices.Equal(weightsByPrefix[listedPrefix], r.sumListedWeights()) {
		r.UnlistedWeights = weightsByPrefix[unlistedPrefix]
	}
}

// parseAnnotationFields returns the weights that text states, and the relay that has them and its other fields.
func parseAnnotationFields(text string) (relay Relay, weights map[Role]uint64, err error) {
	weights = map[Role]uint64{}
	for field := range strings.FieldsSeq(text) {
		key, escaped, _ := strings.Cut(field, "=")
		value, escapeErr := url.QueryUnescape(escaped)
		switch role, isWeight := findWeightedRole(key, Role.FormatWeightHeading); {
		case isWeight:
			weights[role], err = strconv.ParseUint(value, 10, 63)
		case key == "name":
			relay.Name = value
		case key == "public_key":
			relay.PublicKey, err = identity.ParsePublicKey(value)
		case key == "roles":
			relay.Roles, err = ParseRole(value)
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
