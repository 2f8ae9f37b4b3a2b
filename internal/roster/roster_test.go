package roster

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
)

const (
	header    = "name,public_key,operator,roles,weight\n"
	cleanText = header + "relay-2,KEY1,Zoë Ltd,guard exit,0.5\nrelay-10,KEY2,b,,1.25\n"
)

var keyReplacer = strings.NewReplacer("KEY1", strings.Repeat("a1", 32), "KEY2", strings.Repeat("B2", 32))

func parseText(text string) (*Roster, error) {
	return Parse("r.csv", []byte(keyReplacer.Replace(text)))
}

func generateRoster(relayCount int) *Roster {
	roster := &Roster{}
	for index := range relayCount {
		name := fmt.Sprintf("relay-%d", index)
		roster.Relays = append(roster.Relays, Relay{
			Name: name, PublicKey: identity.PublicKey(codec.HashBytes([]byte(name))),
			Operator: fmt.Sprintf("operator-%d", index/2), Roles: numberedSets[index%4], Weight: 1,
		})
	}
	return roster
}

func writeText(t testing.TB, roster *Roster) []byte {
	t.Helper()
	var output bytes.Buffer
	if err := roster.WriteCSV(&output); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestEquivalentFilesGiveEqualRosters(t *testing.T) {
	expected := Roster{Relays: []Relay{
		{Name: "relay-2", PublicKey: identity.PublicKey(bytes.Repeat([]byte{0xa1}, 32)), Operator: "Zoë Ltd", Roles: GuardAndExit, Weight: 50},
		{Name: "relay-10", PublicKey: identity.PublicKey(bytes.Repeat([]byte{0xb2}, 32)), Operator: "b", Weight: 125},
	}}
	for _, text := range []string{
		cleanText,
		"\ufeff" + strings.ReplaceAll(cleanText, "\n", "\r\n"),
		"\n \n" + strings.ReplaceAll(cleanText, "\n", ",\n,,,,\n\n"),
		strings.NewReplacer(",", ";", ".", ",").Replace(cleanText),
		strings.ReplaceAll(cleanText, ",", "\t"),
		strings.ReplaceAll("# a comment\n"+cleanText, "\n", "\r"),
		"# an annotation\n" + strings.ReplaceAll(cleanText, "\n", "\r"),
		"sep=;\r\n" + strings.NewReplacer(",", ";", ".", ",").Replace(cleanText),
		"country,name,public_key,operator,roles,weight,old weight\nde,relay-2,KEY1,Zoë Ltd,guard exit,0.5,1\n,relay-10,KEY2,b,,1.25,x\n",
		"Weight, ROLES,,Public Key,Name,operator\n125e-2,,,KEY2, \"relay-10\",b\n.50,Exit  GUARD,,KEY1 ,relay-2,Zoe\u0308\u00a0 Ltd",
	} {
		if roster, err := parseText(text); err != nil || roster.ComputeDigest() != expected.ComputeDigest() {
			t.Errorf("%q: roster %v, error %v", text, roster, err)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"relay-10", "Relay-2", `r.csv:3: duplicate name "Relay-2" (see line 2)`},
		{"KEY2", "KEY1", `r.csv:3: duplicate public_key`},
		{"KEY2", "abc", `r.csv:3: public key "abc"`},
		{",b,", ",zoëltd,", `r.csv:3: operator "zoëltd" differs from "Zoë Ltd"`},
		{",b,", ",,", `r.csv:3: operator is missing`},
		{",b,", ",b\xe9,", `r.csv:3: operator "b\xe9" is not valid UTF-8`},
		{",b,", ",b\u200b,", `r.csv:3: operator "b\u200b" contains the unprintable`},
		{",b,", `,"b,`, `r.csv:3: extraneous or missing "`},
		{"guard exit", "guard+exit", `r.csv:2: invalid role "guard+exit"`},
		{"weight", "wieght", `r.csv:1: unknown column "wieght"`},
		{"\n", "\r", `r.csv:1: lines end in both CR and LF`},
		{"weight", "Name", `r.csv:1: duplicate column`},
		{"roles,", "", `r.csv:1: header lacks the column "roles"`},
		{",1.25", "", `r.csv:3: row has 4 cells`},
		{"1.25", "1,25", `r.csv:3: cell 6`},
		{"1.25", `"1,250"`, `r.csv:3: weight "1,250" is ambiguous`},
		{"1.25", `"1,25"`, `r.csv:3: weight "1,25" has the separator`},
		{"1.25", "NaN", `r.csv:3: weight "NaN"`},
		{"1.25", "-1", `r.csv:3: weight "-1"`},
		{"1.25", "", `r.csv:3: weight ""`},
		{"0.5", "0", `r.csv: every relay with role exit has weight 0`},
		{cleanText, header, `r.csv: roster lists no relay`},
	} {
		_, err := parseText(strings.Replace(cleanText, test.old, test.new, 1))
		if err == nil || !strings.HasPrefix(err.Error(), test.expected) {
			t.Errorf("%q for %q: error %v, expected %q", test.new, test.old, err, test.expected)
		}
	}
}

func TestWeightsAreScaledToIntegers(t *testing.T) {
	for _, test := range []struct {
		first, second string
		expected      [2]uint64
	}{
		{"1500", "0", [2]uint64{1500, 0}},
		{"0.07", "0.29", [2]uint64{7, 29}},
		{"0.3333333333333333", "0.6666666666666666", [2]uint64{333333333333333, 666666666666667}},
		{"2e19", "6e19", [2]uint64{2e14, 6e14}},
	} {
		roster, err := parseText(strings.NewReplacer("0.5", test.first, "1.25", test.second).Replace(cleanText))
		if err != nil || [2]uint64{roster.Relays[0].Weight, roster.Relays[1].Weight} != test.expected {
			t.Errorf("%s and %s: roster %v, error %v", test.first, test.second, roster, err)
		}
	}
}

func TestCompareNamesUsesNaturalOrder(t *testing.T) {
	names := strings.Fields("a a-1 a0 a2 A2b a02 a10 a99999999999999999999 a100000000000000000000 a_ ab B")
	for first, a := range names {
		for second, b := range names {
			if order := CompareNames(a, b); order != cmp.Compare(first, second) {
				t.Errorf("CompareNames(%q, %q) = %d", a, b, order)
			}
		}
	}
}

func TestValidateRefusesDecodedDefects(t *testing.T) {
	for cause, corrupt := range map[string]func(r *Roster){
		"must precede":    func(r *Roster) { slices.Reverse(r.Relays) },
		"canonical form":  func(r *Roster) { r.Relays[0].Roles = "exit guard" },
		"total weight":    func(r *Roster) { r.Relays[1].Weight = 1<<64 - 1 },
		"repeated spaces": func(r *Roster) { r.Relays[0].Operator = "a  b" },
		"limit of 300000": func(r *Roster) { r.Relays = make([]Relay, MaxRelayCount+1) },
	} {
		roster := generateRoster(4)
		corrupt(roster)
		if err := roster.Validate(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, expected %q", err, cause)
		}
	}
}

func TestWriteCSVKeepsNamesAsText(t *testing.T) {
	roster := generateRoster(3)
	roster.Relays[2].Name, roster.Relays[2].Operator = "=1+1", "@a"
	roster.Sort()
	text := writeText(t, roster)
	if !bytes.HasPrefix(text, []byte("name,public_key,operator,roles\n'=1+1,")) || !bytes.Contains(text, []byte(",'@a,")) {
		t.Errorf("formulas are not escaped:\n%s", text)
	}
	parsed, err := Parse("r.csv", text)
	if err != nil || parsed.ComputeDigest() != roster.ComputeDigest() || parsed.IndexByKey()[roster.Relays[2].PublicKey] != 2 {
		t.Errorf("roster %v, error %v", parsed, err)
	}
}

func FuzzParseRoundTrips(f *testing.F) {
	f.Add([]byte(keyReplacer.Replace(cleanText)))
	f.Add([]byte(keyReplacer.Replace("roles;name;operator;public_key\r\nexit;''=a;\"b,\"\"c\";KEY1")))
	f.Fuzz(func(t *testing.T, data []byte) {
		roster, err := Parse("r.csv", data)
		if err != nil {
			return
		}
		if parsed, err := Parse("r.csv", writeText(t, roster)); err != nil || parsed.ComputeDigest() != roster.ComputeDigest() {
			t.Errorf("%v was read back as %v, error %v", roster, parsed, err)
		}
	})
}

func BenchmarkRoster(b *testing.B) {
	for _, relayCount := range []int{6500, 100_000} {
		roster := generateRoster(relayCount)
		text := writeText(b, roster)
		b.Run(fmt.Sprintf("Validate/%d", relayCount), func(b *testing.B) {
			for b.Loop() {
				if err := roster.Validate(); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprintf("Parse/%d", relayCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse("r.csv", text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
