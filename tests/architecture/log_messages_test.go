package architecture

import (
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// searchedMessages matches the alternatives in a pattern for a log line, and the value of a constant whose name ends in Message.
var searchedMessages = regexp.MustCompile(`msg="\(([^)]+)\)"|\b[a-z]\w+Message += "([^"]+)"`)

func readSources(t *testing.T, directory string, hasTests bool) string {
	module := os.DirFS(moduleRoot)
	var sources strings.Builder
	assert.RequireNoError(t, fs.WalkDir(module, directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || !hasTests && strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(module, path)
		sources.Write(source)
		return err
	}))
	return sources.String()
}

// A reworded message would match nothing, and so disable its check.
func TestPromiseCheckSearchesForMessagesThatTheProductLogs(t *testing.T) {
	product := readSources(t, "internal", false)
	matches := searchedMessages.FindAllStringSubmatch(readSources(t, "tests/promises", true), -1)
	if len(matches) == 0 {
		t.Fatal("the promise check searches for no message, expected at least one")
	}
	for _, match := range matches {
		for message := range strings.SplitSeq(match[1]+match[2], "|") {
			if !strings.Contains(product, strconv.Quote(message)) {
				t.Errorf("the promise check searches the logs for %q, which the product does not log", message)
			}
		}
	}
}
