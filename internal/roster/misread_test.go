package roster

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestAnnotationsDoNotChangeWhichLineIsTheHeader(t *testing.T) {
	// Line 1 as the header selects relay outer, and line 2 selects relay inner.
	text := "# kalcount note,a,b,c,d,name,public_key,operator,roles\n" +
		"x,name,public_key,operator,roles,outer-1,KEY1,o,guard\nx,inner,KEY1,i,guard,outer-2,KEY2,o,guard\n"
	for count := range 5 {
		parsed, err := parseText(strings.Repeat("# kalcount followed: \n", count) + text)
		if err != nil || len(parsed.Relays) != 1 || parsed.Relays[0].Name != "inner" {
			t.Errorf("after %d annotations: roster %v, error %v, expected only relay inner", count, parsed, err)
		}
	}
}

func TestCommentsPrecedeTheHeader(t *testing.T) {
	expected, err := parseText(cleanText)
	assert.RequireNoError(t, err)
	for _, text := range []string{
		"# Relays; reviewed, in May\r\n\r\n#\n" + cleanText,
		"#," + header + "1,relay-2,KEY1,Zoë Ltd,guard exit,0.5\n2,relay-10,KEY2,b,,1.25\n",
	} {
		if parsed, err := parseText(text); err != nil || parsed.ComputeDigest() != expected.ComputeDigest() {
			t.Errorf("%q: roster %v, error %v", text, parsed, err)
		}
	}
	for _, prefix := range []string{"# ", "#", " # ", "\t# "} {
		_, err := parseText("# note\n" + strings.Replace(cleanText, "relay-10", prefix+"relay-10", 1))
		assert.ExpectError(t, err, "r.csv:4: line starts with #")
	}
	if relays, err := ParseLines("lines", []byte(keyReplacer.Replace("# From Alice\na,KEY1,alice,exit\n"))); err != nil || len(relays) != 1 {
		t.Errorf("lines after a comment give %v, error %v", relays, err)
	}
	expected.Relays[0].Name = "#1"
	if parsed, err := Parse("r.csv", writeText(t, expected)); err != nil || parsed.ComputeDigest() != expected.ComputeDigest() {
		t.Errorf("the name #1 was read back as %v, error %v", parsed, err)
	}
}

func TestThousandsSeparatorsAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"name,weight,notes\nrelay-0,1,250,\nrelay-1,250,\n": "w.csv:2: row has 4 cells, but the header has 3",
		"name\tweight\nrelay-0\t1.250\nrelay-1\t250\n":      `w.csv:2: weight "1.250" is ambiguous`,
	} {
		_, err := generateRoster(2).ImportWeights("w.csv", []byte(text), nil)
		assert.ExpectError(t, err, expected)
	}
}

func importText(text string) (*Roster, error) {
	imported, _, err := Import("d.csv", []byte(keyReplacer.Replace(text)), nil)
	return imported, err
}

func TestStrayQuotesSwallowNoRow(t *testing.T) {
	for _, delimiter := range []string{",", ";", "\t"} {
		_, err := importText(strings.ReplaceAll(header+"a,KEY1,\"Alice,guard,1\nb,KEY2,rack 19\",exit,2\n", ",", delimiter))
		assert.ExpectError(t, err, "d.csv:2: the quotes of cell 3 enclose 2 lines")
	}
	if imported, err := importText(header + "a,KEY1,\"Alice, 1, a, b,\nBerlin\",guard,1\n"); err != nil || imported.Relays[0].Operator != "Alice, 1, a, b, Berlin" {
		t.Errorf("a cell of two lines gives the roster %v, error %v", imported, err)
	}
}

func TestImportReadsOrRefusesEveryRole(t *testing.T) {
	importFlags := func(flags string) (*Roster, error) {
		return importText(fmt.Sprintf("%sa,KEY1,b,%q,1\n", header, flags))
	}
	for flags, expected := range map[string]RoleSet{
		"{Exit,Fast,Guard}": GuardAndExit, "guard/exit": GuardAndExit, "Guard+Exit": GuardAndExit, "(Exit, Fast)": Exit, "{BadExit,V2Dir}": "",
	} {
		if imported, err := importFlags(flags); err != nil || imported.Relays[0].Roles != expected {
			t.Errorf("%q: roster %v, error %v, expected the roles %q", flags, imported, err, expected)
		}
	}
	for _, flags := range []string{"exit=false", "exit = false", "{'Exit': False}", "guard-exit", "<Exit>", "!Exit"} {
		_, err := importFlags(flags)
		assert.ExpectError(t, err, "d.csv:2: flag")
	}
}

func TestImportRefusesOtherEncodings(t *testing.T) {
	_, err := importText(header + "a,KEY1,\xc8\xe2\xe0\xed,guard,1\n")
	assert.ExpectError(t, err, `d.csv:2: operator "\xc8\xe2\xe0\xed" is not valid UTF-8`)
}
