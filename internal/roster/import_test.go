package roster

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

// generateDirectory returns the rows of a listing with 8,850 relays: 1,164 share a nickname, 1,061 have no contact,
// and 1,587 have one of 10 contacts that exceed MaxNameBytes.
func generateDirectory() (rows []string) {
	for index := range 8850 {
		name, contact := fmt.Sprint("relay", index), fmt.Sprint("operator", index/3)
		switch {
		case index < 1164:
			name = []string{"Unnamed", "unnamed", "default"}[index%3]
		case index < 1164+1061:
			contact = ""
		case index < 1164+1061+1587:
			contact = fmt.Sprint(index%10, strings.Repeat(" é"[index/10%2:], 70))
		}
		rows = append(rows, fmt.Sprintf("%s,%s,%s,guard exit,de,%d\n", name, codec.HashBytes(fmt.Append(nil, index)), contact, index+1))
	}
	return rows
}

func TestParseListsEveryKindOfErrorInBoundedOutput(t *testing.T) {
	rows := append(generateDirectory(), "last,abc,alice,2nd,de,-1\n", "short\n", "other,xyz,a\"b,,de,1\n")
	_, err := Parse("r.csv", []byte("name,public_key,operator,roles,country,weight\n"+strings.Join(rows, "")))
	for _, expected := range []string{
		"1162 duplicate names", "1061 missing operators", "1587 invalid operators", "kalcount roster import",
		`r.csv:8852: public key "abc"`, `r.csv:8852: invalid role "2nd"`, `r.csv:8852: weight "-1"`, "r.csv:8853: row has 1 cells", `r.csv:8854: bare "`,
	} {
		assert.ExpectError(t, err, expected)
	}
	if lineCount := strings.Count(err.Error(), "\n"); lineCount > 60 {
		t.Errorf("error has %d lines, expected at most 60", lineCount)
	}
}

func TestImportMergesOperatorsAndSplitsNone(t *testing.T) {
	importRows := func(rows []string) (*Roster, Repairs) {
		text := "Nickname,public_key,Contact Info,roles,country,bandwidth\n" + strings.ReplaceAll(strings.Join(rows, ""), "guard exit", `"BadExit,Fast,Guard"`)
		imported, repairs, err := Import("d.csv", []byte(text), Headings{"name": "nickname", "operator": "contact info", "weight": "bandwidth"})
		if err != nil {
			t.Fatal(err)
		}
		return imported, repairs
	}
	rows := generateDirectory()
	imported, repairs := importRows(rows)
	if expected := (Repairs{1164, 1061, 1587}); repairs != expected || len(imported.Relays) != 8850 || imported.Relays[0].Roles != Guard {
		t.Errorf("repairs are %v for %d relays, expected %v for 8850 guards", repairs, len(imported.Relays), expected)
	}
	if count := len(imported.ListRelaysOf(UnknownOperator)); count != 1061 {
		t.Errorf("%d relays have the unknown operator, expected 1061", count)
	}
	if count := len(imported.collectOperators()); count != 1164/3+1+10+1680 {
		t.Errorf("roster has %d operators, expected one for each contact, ignoring spaces", count)
	}
	slices.Reverse(rows)
	reversed, _ := importRows(rows)
	if parsed, err := Parse("r.csv", writeText(t, reversed)); err != nil || parsed.ComputeDigest() != imported.ComputeDigest() {
		t.Errorf("the reversed listing gives another roster, or the error %v", err)
	}
}

func TestImportRenamesRelayThatTakesAnotherRelaysNewName(t *testing.T) {
	text := keyReplacer.Replace(header + "a\u200b,KEY1,x,,1\na-a1a1a1a1a1a1a1a1,KEY2,y\u200b,,1\n")
	imported, _, err := Import("d.csv", []byte(text), nil)
	if err != nil || imported.Relays[0].Name != "a-a1a1a1a1a1a1a1a1" || imported.Relays[1].Name != "a-a1a1a1a1a1a1a1a1-b2b2b2b2b2b2b2b2" {
		t.Errorf("roster %v, error %v", imported, err)
	}
}

func TestOversizedInputIsRefusedWithoutAllocatingForItsCells(t *testing.T) {
	for unit, expected := range map[string]string{
		",": "row is longer", "\"\n\",,,,,,,,": "row is longer", ",,,\n": "blank rows", "\n": "row is longer", "x\n": "limit of 300000 relays",
	} {
		text := append([]byte(header), bytes.Repeat([]byte(unit), 79<<20/len(unit))...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse("r.csv", text)
		runtime.ReadMemStats(&after)
		assert.ExpectError(t, err, expected)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4*uint64(len(text)) {
			t.Errorf("%q: allocated %d MiB, expected at most 4 times the input", unit, allocated>>20)
		}
	}
}

func TestImportWeights(t *testing.T) {
	before := generateRoster(4)
	formatKey := func(index int) string { return before.Relays[index].PublicKey.String() }
	for _, text := range []string{
		"name,weight\nRELAY-0,0.5\nrelay-1,2\nrelay-3,7\nrelay-9,0.0001\n",
		fmt.Sprintf("Weight;name;Public Key;country\n0,5;a;%s;de\n2;a;%s;\n7;;%s;\n1;;%064d;\n", formatKey(0), formatKey(1), formatKey(3), 0),
	} {
		imported, err := before.ImportWeights("w.csv", []byte(text), nil)
		if err != nil {
			t.Fatal(err)
		}
		var weights []uint64
		for _, relay := range imported.Roster.Relays {
			weights = append(weights, relay.Weight)
		}
		if !slices.Equal(weights, []uint64{5, 20, 20, 70}) || len(imported.Unlisted) != 1 || !slices.Equal(imported.Unweighted, []string{"relay-2"}) {
			t.Errorf("%q: weights %v, unlisted %q, unweighted %q", text, weights, imported.Unlisted, imported.Unweighted)
		}
	}
	for text, expected := range map[string]string{
		"name,weight\nrelay-0,x\nrelay-0,1\n":             "such as 1500 or 0.25\nw.csv:3: second weight",
		"name,roles,weight\nrelay-0,,1\nb,,2\nTotal,,3\n": "w.csv:4: weight 3 is the total of the other rows",
		"name,weight\nother,1\n":                          "no row matches",
		"id,weight\nrelay-0,1\n":                          "public_key or name",
		"name,bandwidth\nrelay-0,1\n":                     `lacks the column "weight"`,
	} {
		_, err := before.ImportWeights("w.csv", []byte(text), nil)
		assert.ExpectError(t, err, expected)
	}
	_, err := before.ImportWeights("w.csv", []byte("name,weight\n"), Headings{"wieght": "bandwidth"})
	assert.ExpectError(t, err, "no such column")
}
