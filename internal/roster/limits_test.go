package roster

import (
	"slices"
	"strings"
	"testing"
)

func TestChangeLimitsBoundEachKindOfChangeInEachRole(t *testing.T) {
	limits := ChangeLimits{Added: 0.1, Removed: 0.1, Changed: 0.1, NewOperators: 0.1, MovedWeight: 0.2}
	// The baseline has 100 relays, 50 guards, 50 exits and 50 operators. Every fourth relay has no role.
	editEveryFourth := func(first, count int, edit func(*Relay)) func(*Roster) {
		return func(r *Roster) {
			for step := range count {
				edit(&r.Relays[first+4*step])
			}
		}
	}
	for _, test := range []struct {
		expected string
		edit     func(*Roster)
	}{
		{"", func(r *Roster) { *r = *generateRoster(108) }},
		{"", func(r *Roster) { r.Relays = r.Relays[8:] }},
		{"", func(r *Roster) {
			for index := range r.Relays {
				r.Relays[index].Weight = 1000
			}
		}},
		{"added relays: 11, but max_added_fraction allows 10", func(r *Roster) { *r = *generateRoster(111) }},
		{"removed relays: 11,", func(r *Roster) { r.Relays = r.Relays[11:] }},
		{"added exits: 6,", editEveryFourth(0, 6, func(relay *Relay) { relay.Roles = Exit })},
		{"removed guards: 6,", editEveryFourth(1, 6, func(relay *Relay) { relay.Roles = "" })},
		{"added exits: 6,", editEveryFourth(2, 6, func(relay *Relay) { relay.PublicKey[0]++ })},
		{"changed exits: 6,", editEveryFourth(2, 6, func(relay *Relay) { relay.Operator = "operator-0" })},
		{"changed relays: 11,", editEveryFourth(0, 11, func(relay *Relay) { relay.Name += "x" })},
		{"new operators of relays: 6,", editEveryFourth(0, 6, func(relay *Relay) { relay.Operator += "x" })},
		{"new operators of exits: 4,", editEveryFourth(2, 4, func(relay *Relay) { relay.Operator += "x" })},
		{"moved weight of guards: 0.2", editEveryFourth(1, 1, func(relay *Relay) { relay.Weight = 16 })},
	} {
		proposed := generateRoster(100)
		test.edit(proposed)
		excesses := limits.ListExcesses(generateRoster(100), generateRoster(100), proposed)
		hasExpected := slices.ContainsFunc(excesses, func(excess string) bool { return strings.HasPrefix(excess, test.expected) })
		if hasExpected != (test.expected != "") {
			t.Errorf("excesses are %q, expected %q", excesses, test.expected)
		}
	}
}
