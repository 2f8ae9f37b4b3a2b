package roster

import (
	"fmt"
	"strings"
)

// Role is a set of positions that a relay takes in a circuit. The zero value is the empty set.
type Role uint8

// The roles. Test for one with relay.Roles&Exit != 0.
const (
	Guard Role = 1 << iota
	Exit
)

// weightedRoles lists what has a weight, in ascending order of name: all relays, as the empty set, and each single role.
var weightedRoles = []Role{0, Exit, Guard}

// findWeightedRole returns the element of weightedRoles for which format returns text.
func findWeightedRole(text string, format func(Role) string) (role Role, isFound bool) {
	for _, role := range weightedRoles {
		if format(role) == text {
			return role, true
		}
	}
	return 0, false
}

// FormatWeightHeading returns the heading of a single role's weight column, or "weight" for the empty set.
func (r Role) FormatWeightHeading() string { return strings.TrimPrefix(r.String()+"_weight", "_") }

// ParseRole parses role names separated by white space, in any order and letter case.
func ParseRole(text string) (Role, error) {
	var roles Role
	for name := range strings.FieldsSeq(text) {
		switch strings.ToLower(name) {
		case "guard":
			roles |= Guard
		case "exit":
			roles |= Exit
		default:
			return 0, fmt.Errorf("unknown role %.40q: expected guard or exit, separated by spaces", name)
		}
	}
	return roles, nil
}

// String returns the role names separated by spaces, and "" for the empty set.
func (r Role) String() string {
	switch r {
	case 0:
		return ""
	case Guard:
		return "guard"
	case Exit:
		return "exit"
	case Guard | Exit:
		return "guard exit"
	}
	return fmt.Sprintf("Role(%d)", uint8(r))
}
