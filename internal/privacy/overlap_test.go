package privacy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// buildOverlap returns a measurement that counts one event in each of measuredRoles, and a roster with an operator per relay.
func buildOverlap(t *testing.T, measuredRoles []string, listed RoleSetCounts) (*measurement.Measurement, *roster.Roster) {
	text := "privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.63}\n"
	for index, role := range measuredRoles {
		text += fmt.Sprintf("[[statistic]]\nname = 's%d'\nevent = 'e'\nrole = %q\nuser_bound = 1\n", index, role)
	}
	m, err := measurement.Parse("m.toml", []byte(text))
	assert.RequireNoError(t, err)
	r := new(roster.Roster)
	for roles, relayCount := range listed {
		for range relayCount {
			r.Relays = append(r.Relays, roster.Relay{Operator: strconv.Itoa(len(r.Relays)), Roles: roles, Weight: 1})
		}
	}
	return m, r
}

// Each roster has 100 relays, of which 25 may collude. Without included, a round includes all.
func TestRoleIsWithheldIfADifferenceOfTotalsCoversTooFewHonestRelays(t *testing.T) {
	for name, test := range map[string]struct {
		measuredRoles    []string
		listed, included RoleSetCounts
		expected         roster.RoleSet
	}{
		"one role":            {[]string{"guard", "guard"}, RoleSetCounts{"guard": 99, "": 1}, nil, ""},
		"disjoint roles":      {[]string{"guard", "exit"}, RoleSetCounts{"guard": 96, "exit": 4}, nil, ""},
		"equal roles":         {[]string{"", "guard", "exit"}, RoleSetCounts{"guard exit": 100}, nil, ""},
		"3 honest apart":      {[]string{"", "exit"}, RoleSetCounts{"exit": 72, "": 28}, nil, ""},
		"2 honest apart":      {[]string{"", "exit"}, RoleSetCounts{"exit": 73, "": 27}, nil, "exit"},
		"after dropouts":      {[]string{"", "guard"}, RoleSetCounts{"guard": 53, "": 47}, RoleSetCounts{"guard": 53, "": 27}, "guard"},
		"one relay apart":     {[]string{"guard", "exit"}, RoleSetCounts{"guard exit": 99, "guard": 1}, nil, "exit"},
		"that relay excluded": {[]string{"guard", "exit"}, RoleSetCounts{"guard exit": 99, "guard": 1}, RoleSetCounts{"guard exit": 99}, ""},
		"three totals":        {[]string{"", "guard", "exit"}, RoleSetCounts{"guard": 50, "exit": 49, "": 1}, nil, "exit"},
		// The total of all relays less that of the guards would be the withheld total of one exit.
		"derivable role":       {[]string{"", "guard", "exit"}, RoleSetCounts{"guard": 90, "exit": 10}, RoleSetCounts{"guard": 90, "exit": 1}, "guard exit"},
		"beside withheld role": {[]string{"guard", "exit"}, RoleSetCounts{"guard exit": 50, "guard": 50}, RoleSetCounts{"guard exit": 29, "guard": 50}, "exit"},
	} {
		t.Run(name, func(t *testing.T) {
			m, r := buildOverlap(t, test.measuredRoles, test.listed)
			thresholds, err := ComputeThresholds(m, r)
			assert.RequireNoError(t, err)
			if test.included == nil {
				test.included = test.listed
				if err := CheckOverlappingRoles(m, r); (err == nil) != (test.expected == "") {
					t.Errorf("CheckOverlappingRoles returns %v, but the withheld roles are %q", err, test.expected)
				}
			}
			if withheld, hasResult := SelectWithheldRoles(m, thresholds, test.included.CountByRole(), test.included); !hasResult || withheld != test.expected {
				t.Errorf("withheld is %q and hasResult is %t, expected %q and true", withheld, hasResult, test.expected)
			}
		})
	}
}

// The adversary has the best coefficients from -2 to 2, and the colluding relays that the thresholds allow.
func TestNoCombinationOfPublishedTotalsCoversTooFewHonestRelays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	measuredRoles := []string{"", "guard", "exit", "hsdir"}
	roleSets := []roster.RoleSet{"", "guard", "exit", "hsdir", "guard exit", "guard hsdir", "exit hsdir", "guard exit hsdir"}
	outcomeCounts := map[int]int{}
	for range 2000 {
		listed, included := RoleSetCounts{}, RoleSetCounts{}
		for _, roles := range roleSets {
			listed[roles] = []int{0, 0, 1, 4, 15, 60}[random.IntN(6)]
			included[roles] = listed[roles] - random.IntN(listed[roles]/2+1)
		}
		m, r := buildOverlap(t, measuredRoles, listed)
		thresholds, err := ComputeThresholds(m, r)
		withheld, hasResult := SelectWithheldRoles(m, thresholds, included.CountByRole(), included)
		if err != nil || !hasResult {
			continue
		}
		outcomeCounts[len(withheld.List())]++
		published := slices.DeleteFunc(slices.Clone(thresholds), func(threshold Threshold) bool { return slices.Contains(withheld.List(), threshold.Role) })
		for combination := range []int{1, 5, 25, 125, 625}[len(published)] {
			covered := RoleSetCounts{}
			for roles, relayCount := range included {
				coefficient, digits := 0, combination
				for _, threshold := range published {
					if roles.Has(threshold.Role) {
						coefficient += digits%5 - 2
					}
					digits /= 5
				}
				if coefficient != 0 {
					covered[roles] = relayCount
				}
			}
			counts := covered.CountByRole()
			hasHonestRelays := func(threshold Threshold) bool { return counts[threshold.Role] >= threshold.ColludingCount+3 }
			if counts[roster.Common] > 0 && !slices.ContainsFunc(thresholds, hasHonestRelays) {
				t.Fatalf("of %v, %v are included and %q withheld, but a combination covers only %v", listed, included, withheld, covered)
			}
		}
	}
	if len(outcomeCounts) != len(measuredRoles) {
		t.Errorf("the rounds by their number of withheld roles are %v, expected some with each of 0 to 3", outcomeCounts)
	}
}

func TestShippedMeasurementCountsEachEventInOneRole(t *testing.T) {
	if eventRoles := ListSharedEvents(measurement.NewDefault()); len(eventRoles) > 0 {
		t.Errorf("the roles %q count the same events", eventRoles)
	}
}
