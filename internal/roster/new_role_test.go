package roster

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
)

func TestNewRoleMakesTheWeightOutsideTheRosterUnknown(t *testing.T) {
	imported, err := parseWeightedFile(t, "weight", "1", "1").ImportWeights("l.csv",
		[]byte("name,roles,weight\na,Guard,10\nb,Guard Exit,20\nc,Exit HSDir,300\nd,HSDir,400\n"), nil)
	assert.RequireNoError(t, err)
	addRelay := func(role Role) *Roster {
		return imported.Roster.AddRelays([]Relay{{Name: "c", PublicKey: identity.PublicKey{3}, Operator: "z", Roles: NewRoleSet(role)}})
	}
	if addRelay(Exit).UnlistedWeights == nil {
		t.Error("another exit voids the unlisted weights, expected them to stay")
	}
	added := addRelay("hsdir")
	if weight := added.Relays[2].GetWeight("hsdir"); weight != 300 {
		t.Errorf("the added relay has the hsdir_weight %d, expected its recorded 300", weight)
	}
	edited, err := Parse("r.csv", bytes.Replace(writeText(t, imported.Roster), []byte(",x,guard,"), []byte(",x,guard hsdir,"), 1))
	assert.RequireNoError(t, err)
	for name, r := range map[string]*Roster{"added": added, "edited": edited} {
		// A listing without roles cannot tell that d has the new role.
		again, err := r.ImportWeights("l.csv", []byte("name,weight\na,10\nb,20\nc,300\nd,400\n"), nil)
		assert.RequireNoError(t, err)
		if r.UnlistedWeights != nil || again.Roster.UnlistedWeights != nil {
			t.Errorf("%s: the unlisted weights are %v and then %v, expected none", name, r.UnlistedWeights, again.Roster.UnlistedWeights)
		}
	}
}
