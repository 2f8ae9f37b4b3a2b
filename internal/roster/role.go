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
