package textfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestReadDecodesByteOrderMarksAndRefusesLargeFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, data := range []string{"é\n", "\ufeffé\n", "\xff\xfe\xe9\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if err := os.WriteFile(path, []byte(data), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := Read(path, int64(len(data))); err != nil || string(text) != "é\n" {
			t.Errorf("%q: text %q, error %v", data, text, err)
		}
		if _, err := Read(path, int64(len(data)-1)); err == nil || !strings.Contains(err.Error(), "limit") {
			t.Errorf("%q: error %v, expected the size limit", data, err)
		}
	}
}

func TestParseTOMLNamesFileLineAndKey(t *testing.T) {
	for text, expected := range map[string]string{
		"[node]\r\n\r\ntimout = '1s'":    `a.toml:3: unknown key "node.timout"`,
		"\n[nod]\ntimeout = '1s'":        `a.toml:2: unknown key "nod"`,
		"[node]\ntimeout = 24":           `a.toml:2: node.timeout: "24" is not a duration`,
		"[node]\ntimeout = 'soon'":       `a.toml:2: node.timeout: "soon" is not a duration`,
		"\ufeff[node]\ntimeout = [1]":    `a.toml:2: node.timeout: cannot decode TOML array as textfile.Duration`,
		"[node]\ntimeout = '1M'":         `a.toml:2: node.timeout: "1M" is ambiguous`,
		"[node]\ntimeout\u00a0= '1s'":    `a.toml:2: the line has a non-breaking or other special space (U+00A0)`,
		"[node]\ntimeout =\u00a0'1s'":    `a.toml:2: the line has a non-breaking`,
		"[node]\n\u202f\ntimeout = '1s'": `a.toml:2: the line has a non-breaking`,
		"[node]\ntimeout = '1s'\u00a0":   `a.toml:2: the line has a non-breaking`,
		"[node]\ntimeout = '1\u00a0s'":   `a.toml:2: node.timeout: the line has a non-breaking`,
		"[node]\ntime\u200bout = '1s'":   `a.toml:2: the line has an invisible character (U+200B)`,
		"[node]\ntimeout = “1s”":         `a.toml:2: the line has a typographic quote`,
		"[node]\ntimeout = 1e−9":         `a.toml:2: the line has a typographic dash`,
		"[node]\ntimeout = 'soon' # “a”": `a.toml:2: node.timeout: "soon" is not a duration`,
		"[node]\n\ntimeout = 'no end ":   `a.toml:3: `,
	} {
		var target struct{ Node struct{ Timeout Duration } }
		if err := ParseTOML("a.toml", []byte(text), &target); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestParseTOMLRefusesTwoSpellingsOfOneKey(t *testing.T) {
	for text, expected := range map[string]string{
		"[[keeper]]\n[[Keeper]]":                         `a.toml:2: "Keeper" differs from "keeper" only by letter case`,
		"Keeper = []\n[[keeper]]":                        `a.toml:2: "keeper" differs from "Keeper"`,
		"[[keeper]]\nname = 'a'\nNAME = 'b'":             `a.toml:3: "NAME" differs from "name"`,
		"[[KEEPER]]\nname = 'a'\n[[KEEPER]]\nName = 'b'": "",
		"keeper = [{name = 'a', Name = 'b'}]":            `a.toml:1: "Name" differs from "name"`,
		"keeper = [{name = 'a'}, {Name = 'b'}]":          "",
		"[[keeper]]\nclasses.a = 1\n[keeper.Classes]":    `a.toml:3: "Classes" differs from "classes"`,
		"[[keeper]]\nclasses.web = 1\nclasses.Web = 2":   "",
		"[[keeper]]\n[keeper.classes]\nweb = 1\nWeb = 2": "",
	} {
		var target struct {
			Keeper []struct {
				Name    string
				Classes map[string]int
			}
		}
		err := ParseTOML("a.toml", []byte(text), &target)
		if (err == nil) != (expected == "") || (err != nil && !strings.HasPrefix(err.Error(), expected)) {
			t.Errorf("%q: error %v, expected %q", text, err, expected)
		}
	}
}

func TestDurationRoundTrips(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"24h": 24 * time.Hour, "1d": 24 * time.Hour, "1D 12h": 36 * time.Hour, "0.5d": 12 * time.Hour,
		"10m": 10 * time.Minute, "1h0m5s": time.Hour + 5*time.Second, "250ms": 250 * time.Millisecond, "0s": 0,
		"24 H": 24 * time.Hour, "0": 0, "5us": 5 * time.Microsecond,
	} {
		var parsed, reparsed Duration
		err := parsed.UnmarshalText([]byte(text))
		written, _ := parsed.MarshalText()
		if err != nil || parsed.Duration != expected || reparsed.UnmarshalText(written) != nil || reparsed != parsed {
			t.Errorf("%q: parsed %v, written %q, error %v", text, parsed, written, err)
		}
	}
	for _, text := range []string{"", "24", "-1s", "-1d", "1d-1h", "nand", "1e9d", "100000d2000000h", "1day",
		"1M", "10 M", "1d 1M", "1mo", "1y", "1 30m", "1h30", "1,5h", "1_0d", "0x1p4d", "1e1d"} {
		if err := new(Duration).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestEscapeCSVCellIsReversible(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "relay-1": "relay-1", "'a": "'a", "=1+1": "'=1+1", "+a": "'+a", "-a": "'-a", "@a": "'@a", "'=a": "''=a", " =a": "' =a",
	} {
		if cell := EscapeCSVCell(text); cell != expected || UnescapeCSVCell(cell) != text {
			t.Errorf("%q: cell %q, unescaped %q; expected %q", text, cell, UnescapeCSVCell(cell), expected)
		}
	}
}

func TestParseTOMLLimitsKeyCounts(t *testing.T) {
	repeatKeys := func(format string, count int) (text string) {
		var builder strings.Builder
		for index := range count {
			fmt.Fprintf(&builder, format, index)
		}
		return builder.String()
	}
	for name, format := range map[string][3]string{
		"section":      {"[a]\n", "k%d = 1\n", ""},
		"dotted keys":  {"", "a.k%d = 1\n", ""},
		"inline table": {"a = [{", "k%d = 1,", "}]"},
		"headers":      {"", "[t%d]\n", ""},
		"arrays":       {"", "[[t%d]]\n", ""},
	} {
		for _, count := range []int{MaxTableKeyCount, MaxTableKeyCount + 1} {
			err := ParseTOML("a.toml", []byte(format[0]+repeatKeys(format[1], count)+format[2]), new(map[string]any))
			if (err != nil) != (count > MaxTableKeyCount) || (err != nil && !strings.Contains(err.Error(), "limit of 8192")) {
				t.Errorf("%s with %d keys: error %v", name, count, err)
			}
		}
	}
	for _, count := range []int{MaxFileKeyCount, MaxFileKeyCount + 1} {
		if err := ParseTOML("a.toml", []byte(repeatKeys("[[t]]\nk = %d\n", count-1)), new(map[string]any)); (err != nil) != (count > MaxFileKeyCount) {
			t.Errorf("file with %d keys: error %v", count, err)
		}
	}
}

func TestOversizedStructureIsRefusedBeforeItIsDecoded(t *testing.T) {
	for name, text := range map[string]string{
		"tables":        strings.Repeat("[[t]]\n", maxTableCount+1),
		"inline tables": "t = [" + strings.Repeat("{},", maxTableCount+1) + "]",
		"items":         "t = [" + strings.Repeat("1,", maxItemCount+1) + "]",
		"nested items":  "t = [" + strings.Repeat("[[[[]]]],", maxItemCount/4) + "]",
		"key parts":     "[" + strings.Repeat("a.", maxDepth) + "a]",
		"nested arrays": "t = " + strings.Repeat("[", maxDepth+1) + strings.Repeat("]", maxDepth+1),
	} {
		if err := ParseTOML("a.toml", []byte(text), new(map[string]any)); err == nil || !strings.Contains(err.Error(), "than the limit of") {
			t.Errorf("too many %s: error %v, expected one that names the limit", name, err)
		}
	}
}

func TestStringsAndCommentsDoNotCountAsStructure(t *testing.T) {
	filler := strings.Repeat("[a.", 2*maxDepth)
	for _, format := range []string{`a = 1 # %s`, `a = "\"%s"`, `a = ['\', '%s']`, "a = \"\"\"\"\n%s\"\"\"\"\nb = '%[1]s'", "a = '''\n'%s'''"} {
		if err := ParseTOML("a.toml", fmt.Appendf(nil, format, filler), new(map[string]any)); err != nil {
			t.Errorf("%q: %v", format, err)
		}
	}
}
