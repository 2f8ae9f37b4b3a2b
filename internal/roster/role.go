package roster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
)

// Role names a function of relays in the network. Its zero value is Common.
type Role string

// RoleSet is a set of roles other than Common: their names in the order of CompareRoles, separated by spaces.
// Equal sets are equal strings, and the zero value is the empty set.
type RoleSet string

// The roles that every format has, and the limit on others.
const (
	// Common is the role that every relay has.
	Common Role = ""
	// Guard and Exit are untyped, so that each is both a Role and a RoleSet.
	Guard = "guard"
	Exit  = "exit"
	// GuardAndExit is the set of both.
	GuardAndExit RoleSet = Guard + " " + Exit
	// UniversalSet has every role. It is valid only as the receiver of Has.
	UniversalSet RoleSet = "*"
	// MaxRoleCount limits the roles of a roster.
	MaxRoleCount = 64
)

// numberedSets are encoded as their index, as in every format. Any other set is encoded as its text.
var numberedSets = []RoleSet{"", Guard, Exit, GuardAndExit}

var rolePattern = regexp.MustCompile(`^[a-z][a-z0-9_-]{0,31}$`)

var errInvalidRoles = errors.New("roles are not in canonical form")

// CompareRoles orders Common, Guard, Exit, and then the other roles by name.
func CompareRoles(a, b Role) int {
	getPriority := func(role Role) int { return slices.Index([]Role{Exit, Guard, Common}, role) }
	return cmp.Or(getPriority(b)-getPriority(a), cmp.Compare(a, b))
}

// ParseRole parses one name in any letter case. A blank text is Common.
func ParseRole(text string) (Role, error) {
	role := Role(strings.ToLower(strings.TrimSpace(text)))
	return role, role.Validate()
}

// Validate checks the name of a role other than Common.
func (r Role) Validate() error {
	if r == Common || r == Guard || r == Exit || rolePattern.MatchString(string(r)) {
		return nil
	}
	return fmt.Errorf("invalid role %.40q: expected one name of a letter and at most 31 further letters, digits, _ or -", r)
}

// String returns the name, which is empty for Common.
func (r Role) String() string { return string(r) }

// FormatNoun returns the singular noun for a relay of the role, such as "relay", "guard" or "bridge relay".
func (r Role) FormatNoun() string {
	if r == Guard || r == Exit {
		return string(r)
	}
	return strings.TrimSpace(string(r) + " relay")
}

// FormatWeightHeading returns the heading of the role's weight column, which is "weight" for Common.
func (r Role) FormatWeightHeading() string { return strings.TrimPrefix(string(r)+"_weight", "_") }

// parseWeightHeading is the inverse of FormatWeightHeading.
func parseWeightHeading(heading string) (role Role, isValid bool) {
	role = Role(strings.TrimSuffix(strings.TrimSuffix(heading, "weight"), "_"))
	return role, role.FormatWeightHeading() == heading && role.Validate() == nil
}

// MarshalCBOR returns the encoding of the set of r. A field needs the option omitzero to omit Common.
func (r Role) MarshalCBOR() ([]byte, error) { return RoleSet(r).MarshalCBOR() }

// UnmarshalCBOR accepts only what MarshalCBOR returns for a valid role.
func (r *Role) UnmarshalCBOR(data []byte) error {
	if err := (*RoleSet)(r).UnmarshalCBOR(data); err != nil {
		return err
	}
	return r.Validate()
}

// NewRoleSet returns the set of roles, which may repeat and include Common.
func NewRoleSet(roles ...Role) RoleSet {
	var text strings.Builder
	for _, role := range slices.Compact(slices.SortedFunc(slices.Values(roles), CompareRoles)) {
		text.WriteString(" " + string(role))
	}
	return RoleSet(strings.TrimSpace(text.String()))
}

// ParseRoleSet parses names separated by white space, in any order and letter case.
func ParseRoleSet(text string) (RoleSet, error) {
	if index := slices.Index(numberedSets, RoleSet(text)); index >= 0 {
		return numberedSets[index], nil
	}
	var roles []Role
	for name := range strings.FieldsSeq(text) {
		role, err := ParseRole(name)
		if err != nil {
			return "", fmt.Errorf("%w; separate roles by spaces", err)
		}
		if roles = append(roles, role); len(roles) > MaxRoleCount {
			return "", fmt.Errorf("more than the limit of %d roles", MaxRoleCount)
		}
	}
	return NewRoleSet(roles...), nil
}

func (s RoleSet) isCanonical() bool {
	parsed, err := ParseRoleSet(string(s))
	return err == nil && parsed == s
}

// Has reports whether a relay with the roles s has role, which it does if that is Common.
func (s RoleSet) Has(role Role) bool {
	if role == Common || s == UniversalSet {
		return true
	}
	for rest := string(s); len(rest) >= len(role); _, rest, _ = strings.Cut(rest, " ") {
		if rest[:len(role)] == string(role) && (len(rest) == len(role) || rest[len(role)] == ' ') {
			return true
		}
	}
	return false
}

// Union returns the roles that are in s or in other.
func (s RoleSet) Union(other RoleSet) RoleSet {
	if s == other || s == "" {
		return other
	}
	return NewRoleSet(append(s.List(), other.List()...)...)
}

// List returns the roles in the order of CompareRoles.
func (s RoleSet) List() (roles []Role) {
	for name := range strings.FieldsSeq(string(s)) {
		roles = append(roles, Role(name))
	}
	return roles
}

// String returns the names separated by spaces.
func (s RoleSet) String() string { return string(s) }

// AppendCBOR appends the canonical encoding of s.
func (s RoleSet) AppendCBOR(data []byte) []byte {
	if index := slices.Index(numberedSets, s); index >= 0 {
		return codec.AppendUint(data, uint64(index))
	}
	return codec.AppendText(data, string(s))
}

// readRoleSet is the inverse of AppendCBOR.
func readRoleSet(reader *codec.Reader) (roles RoleSet, isValid bool) {
	if reader.IsAtText() {
		roles = RoleSet(reader.ReadText())
		return roles, !slices.Contains(numberedSets, roles)
	}
	if index := reader.ReadUint(); index < uint64(len(numberedSets)) {
		return numberedSets[index], true
	}
	return "", false
}

// MarshalCBOR returns the canonical encoding of s. A field needs the option omitzero to omit the empty set.
func (s RoleSet) MarshalCBOR() ([]byte, error) { return s.AppendCBOR(nil), nil }

// UnmarshalCBOR accepts only what MarshalCBOR returns. It does not validate the names: a set counts only if it equals a roster's.
func (s *RoleSet) UnmarshalCBOR(data []byte) error {
	reader := codec.NewReader(data)
	roles, isValid := readRoleSet(reader)
	if !isValid || !reader.IsComplete() {
		return errInvalidRoles
	}
	*s = roles
	return nil
}

// RoleSetList is encoded as a byte string that concatenates the encodings of its sets.
type RoleSetList []RoleSet

// MarshalBinary returns the contents of that byte string.
func (l RoleSetList) MarshalBinary() (data []byte, err error) {
	for _, roles := range l {
		data = roles.AppendCBOR(data)
	}
	return data, nil
}

// UnmarshalBinary is the inverse of MarshalBinary.
func (l *RoleSetList) UnmarshalBinary(data []byte) (err error) {
	for *l = nil; len(data) > 0; {
		var roles RoleSet
		if data, err = codec.DecodeFirst(data, &roles); err != nil || !roles.isCanonical() || len(*l) == codec.MaxShortArrayLength {
			return errInvalidRoles
		}
		*l = append(*l, roles)
	}
	return nil
}

// CollectRoles returns the roles that a listed relay has.
func (r *Roster) CollectRoles() RoleSet {
	return collectRoles(len(r.Relays), func(index int) RoleSet { return r.Relays[index].Roles })
}

// collectRoles returns the union of setCount sets, most of which are equal.
func collectRoles(setCount int, getSet func(index int) RoleSet) RoleSet {
	isSeen := map[RoleSet]bool{}
	roles := map[Role]bool{}
	for index := range setCount {
		if set := getSet(index); !isSeen[set] {
			isSeen[set] = true
			for _, role := range set.List() {
				roles[role] = true
			}
		}
	}
	return NewRoleSet(slices.Collect(maps.Keys(roles))...)
}
