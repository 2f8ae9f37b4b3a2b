package roster

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

// formatWeightedFile returns a guard and a relay with both roles, each followed by its cells.
func formatWeightedFile(headings, guardCells, bothCells string) []byte {
	return []byte(keyReplacer.Replace("name,public_key,operator,roles," + headings +
		"\na,KEY1,x,guard," + guardCells + "\nb,KEY2,y,guard exit," + bothCells))
}

func parseWeightedFile(t *testing.T, headings, guardCells, bothCells string) *Roster {
	t.Helper()
	parsed, err := Parse("r.csv", formatWeightedFile(headings, guardCells, bothCells))
	assert.RequireNoError(t, err)
	return parsed
}

func TestRoleWeightOverridesWeightInItsOwnUnit(t *testing.T) {
	for _, test := range []struct {
		headings, guardCells, bothCells string
		all, guard, exit                uint64
	}{
		{"weight,guard_weight,exit_weight", "10,10,n/a", "30,0,", 40, 10, 30},
		{"Guard Weight,weight", ",10", "0.5,30", 40, 105, 30},
		{"weight,guard_weight", "4e14,0.0000001", "4e14,0.0000002", 8e14, 3, 4e14},
		{"guard_weight,exit_weight", "5,", "6,7", 2, 11, 7},
	} {
		parsed := parseWeightedFile(t, test.headings, test.guardCells, test.bothCells)
		for role, expected := range map[Role]uint64{Common: test.all, Guard: test.guard, Exit: test.exit} {
			if listed, _ := parsed.SumWeights(role); listed != expected {
				t.Errorf("%s: %s is %d, expected %d", test.headings, role.FormatWeightHeading(), listed, expected)
			}
		}
		if rewritten, err := Parse("r.csv", writeText(t, parsed)); err != nil || !reflect.DeepEqual(rewritten, parsed) {
			t.Errorf("%s: the written file gives %v and error %v, expected %v", test.headings, rewritten, err, parsed)
		}
	}
	_, err := Parse("r.csv", formatWeightedFile("guard_weight", "5", ""))
	assert.ExpectError(t, err, "r.csv:3: guard_weight: the cell is empty")
	_, err = Parse("r.csv", formatWeightedFile("weight,exit_weight", "1,1", "1,0"))
	assert.ExpectError(t, err, "every relay with role exit has weight 0")
}

func TestRoleWeightsWithoutEffectKeepTheDigest(t *testing.T) {
	expected := parseWeightedFile(t, "weight", "0.25", "30").ComputeDigest()
	if parseWeightedFile(t, "weight,guard_weight,exit_weight", "0.25,,9", "30,30,30").ComputeDigest() != expected {
		t.Error("role weights that equal the weight change the digest")
	}
}

func TestOnlyCanonicalWeightsDecodeAndValidate(t *testing.T) {
	original := parseWeightedFile(t, "weight,guard_weight,exit_weight", "10,,", "30,0,20")
	original.UnlistedWeights = RoleWeights{{Common, 0}, {Exit, 5}, {Guard, 6}}
	assert.RequireNoError(t, original.Validate())
	encoded := codec.Encode(original)
	for index := range encoded {
		changed := bytes.Clone(encoded)
		for value := range 256 {
			changed[index] = byte(value)
			var decoded Roster
			if decoded.UnmarshalCBOR(changed) != nil || decoded.Validate() != nil {
				if bytes.Equal(changed, encoded) {
					t.Fatal("the canonical encoding is refused")
				}
				continue
			}
			parsed, err := Parse("r.csv", writeText(t, &decoded))
			if err != nil || !bytes.Equal(codec.Encode(parsed), changed) {
				t.Fatalf("%x is valid, but its file has another encoding or the error %v", changed, err)
			}
		}
	}
}

func TestCorruptRecordIsRefused(t *testing.T) {
	original := parseWeightedFile(t, "weight", "10", "30")
	original.UnlistedWeights = RoleWeights{{Common, 77}}
	for replacement, expected := range map[string]string{
		"weight=-1":               `r.csv:3: field "weight=-1" is invalid`,
		"wieght=1":                `field "wieght=1" is invalid`,
		"weight=1000000000000000": "total weight exceeds the limit",
		"weight=1|" + unlistedPrefix + "exit_weight=1": "r.csv:3: second entry",
	} {
		_, err := Parse("r.csv", bytes.Replace(writeText(t, original), []byte("weight=77"), []byte(replacement), 1))
		assert.ExpectError(t, err, expected)
	}
}

func TestMovedWeightIncludesRoleWeightsAndUnlistedWeights(t *testing.T) {
	buildRoster := func(unlisted ...RoleWeight) *Roster {
		return &Roster{Relays: generateRoster(100).Relays, UnlistedWeights: unlisted}
	}
	reweighted := buildRoster()
	reweighted.Relays[1].RoleWeights = RoleWeights{{Guard, 51}}
	complete := buildRoster(RoleWeight{Common, 0})
	pruned := complete.RemoveRelays(func(key identity.PublicKey) bool { return key == complete.Relays[0].PublicKey })
	for expected, pair := range map[string][2]*Roster{
		"guards: 0.49,": {buildRoster(), reweighted},
		"relays: 0.2,":  {buildRoster(), buildRoster(RoleWeight{Common, 25})},
		"relays: 0.5,":  {buildRoster(RoleWeight{Common, 900}), buildRoster(RoleWeight{Common, 1900})},
		"exits: 0.5,":   {buildRoster(RoleWeight{Common, 0}, RoleWeight{Exit, 50}), buildRoster()},
		"relays: 0.01,": {complete, pruned},
	} {
		excesses := ChangeLimits{Removed: 1}.ListExcesses(pair[0], pair[0], pair[1])
		if len(excesses) != 1 || !strings.HasPrefix(excesses[0], "moved weight of "+expected) {
			t.Errorf("excesses are %q, expected the moved weight of %s", excesses, expected)
		}
	}
}

func TestLegacyFileKeepsItsDigestDespiteRoleWeights(t *testing.T) {
	legacy, err := ParseLegacy("r.csv", formatWeightedFile("weight,guard_weight", "10,unknown", "30,0"))
	assert.RequireNoError(t, err)
	if legacy.ComputeDigest() != parseWeightedFile(t, "weight", "10", "30").ComputeDigest() {
		t.Error("a column that earlier releases ignored changes the digest")
	}
}
