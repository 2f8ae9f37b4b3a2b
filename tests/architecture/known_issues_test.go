package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

var (
	expectedFailure = regexp.MustCompile(`knownissue\.ExpectFailure\(\w+, "([^"]+)"`)
	journalLink     = regexp.MustCompile(`\(journal/bugs/([^)]+)\.md\)`)
)

func appendNames(names []string, pattern *regexp.Regexp, text string) []string {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestEachKnownIssueHasATestAReadmeLineAndAJournalFile(t *testing.T) {
	module := os.DirFS(moduleRoot)
	var tested []string
	assert.RequireNoError(t, fs.WalkDir(module, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		tested = appendNames(tested, expectedFailure, string(source))
		return err
	}))
	readme, err := fs.ReadFile(module, "README.md")
	assert.RequireNoError(t, err)
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	if listed := appendNames(nil, journalLink, section); !slices.Equal(listed, tested) {
		t.Errorf("the README's known issues are\n%q\nbut the tests that are expected to fail name\n%q", listed, tested)
	}
	for _, name := range tested {
		if _, err := fs.Stat(module, "journal/bugs/"+name+".md"); err != nil {
			t.Error(err)
		}
	}
}
