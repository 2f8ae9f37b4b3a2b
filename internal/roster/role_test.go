package roster

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

// formatRoleRows returns a file whose rows end in the given cells.
func formatRoleRows(lastHeadings string, lastCells ...string) []byte {
	text := []byte("name,public_key,operator," + lastHeadings + "\n")
	keyed := generateRoster(len(lastCells))
	for index, cells := range lastCells {
		text = fmt.Appendf(text, "r%d,%s,o%[1]d,%[3]s\n", index, keyed.Relays[index].PublicKey, cells)
	}
	return text
}

func TestAnyRoleHasItsWeightColumn(t *testing.T) {
	parsed, err := Parse("r.csv", formatRoleRows("roles,weight,Bridge Weight,hs-dir_weight,hs_dir_weight,consensus_weight",
		"hs_dir BRIDGE exit hs-dir guard,1,2,3,4,text", "bridge,5,,,,text"))
	assert.RequireNoError(t, err)
	expected := RoleWeights{{"bridge", 2}, {"hs-dir", 3}, {"hs_dir", 4}}
	if first := parsed.Relays[0]; first.Roles != "guard exit bridge hs-dir hs_dir" || !reflect.DeepEqual(first.RoleWeights, expected) {
		t.Errorf("the first relay is %+v, expected five roles and the weights %v", first, expected)
	}
	parsed.UnlistedWeights = RoleWeights{{Common, 9}, {"bridge", 8}}
	var text bytes.Buffer
	assert.RequireNoError(t, parsed.WriteCSV(&text))
	reparsed, err := Parse("r.csv", text.Bytes())
	assert.RequireNoError(t, err)
	decoded := new(Roster)
	assert.RequireNoError(t, codec.DecodeCanonical(codec.Encode(parsed), decoded))
	if !reflect.DeepEqual(reparsed, parsed) || !reflect.DeepEqual(decoded, parsed) {
		t.Errorf("the file gives %+v and the encoding %+v, expected %+v", reparsed, decoded, parsed)
	}
}

func TestParseLimitsRoles(t *testing.T) {
	var roles []string
	for index := range MaxRoleCount + 1 {
		roles = append(roles, fmt.Sprint("role", index))
	}
	_, err := Parse("r.csv", formatRoleRows("roles", roles[1:]...))
	assert.RequireNoError(t, err)
	for cause, text := range map[string][]byte{
		"has 65 roles":                   formatRoleRows("roles", roles...),
		"r.csv:2: more than the limit":   formatRoleRows("roles", strings.Join(roles, " ")),
		`invalid role "aaa`:              formatRoleRows("roles", strings.Repeat("a", 33)),
		`invalid role "*"`:               formatRoleRows("roles", "*"),
		`unknown column "brigde_weight"`: formatRoleRows("roles,brigde_weight", "bridge,2"),
		"role bridge has weight 0":       formatRoleRows("roles,bridge_weight", "bridge,0"),
	} {
		_, err := Parse("r.csv", text)
		assert.ExpectError(t, err, cause)
	}
}

func TestImportsKeepOnlyTheChosenFlags(t *testing.T) {
	listing := formatRoleRows("roles,weight,share", "Fast HSDir Guard,10,3", "Fast,20,")
	imported, _, err := Import("d.csv", listing, Headings{"hsdir_weight": "share"}, "hsdir")
	assert.RequireNoError(t, err)
	if first := imported.Relays[0]; first.Roles != "guard hsdir" || first.GetWeight("hsdir") != 3 {
		t.Errorf("the first relay is %+v, expected a guard with the hsdir_weight 3", first)
	}
	weighted, err := imported.ImportWeights("w.csv", []byte("name,roles,weight,hsdir_weight\nr0,,1,5\nr1,,1,\nother,Fast HSDir,1,6\n"), nil)
	assert.RequireNoError(t, err)
	if listed, unlisted := weighted.Roster.SumWeights("hsdir"); listed != 5 || unlisted != 6 {
		t.Errorf("hsdir_weight is %d in the roster and %d outside it, expected 5 and 6", listed, unlisted)
	}
}
