package architecture

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// codeReference matches a file with the functions in it, as in `relay/round.go` `pollSealTime`, `seal`.
var codeReference = regexp.MustCompile("`([a-z/]+\\.go)`((?:,? `\\w+`)+)")

func TestDocumentNamesExistingFunctions(t *testing.T) {
	document, err := os.ReadFile(filepath.Join(moduleRoot, "docs/architecture.md"))
	if err != nil {
		t.Fatal(err)
	}
	references := codeReference.FindAllStringSubmatch(string(document), -1)
	if len(references) == 0 {
		t.Fatal("docs/architecture.md names no function")
	}
	for _, reference := range references {
		source, err := os.ReadFile(filepath.Join(moduleRoot, "internal", reference[1]))
		if err != nil {
			t.Error(err)
			continue
		}
		for _, name := range strings.FieldsFunc(reference[2], func(r rune) bool { return strings.ContainsRune("`, ", r) }) {
			if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + name + `\(`).Match(source) {
				t.Errorf("docs/architecture.md names %s, which internal/%s does not declare", name, reference[1])
			}
		}
	}
}
