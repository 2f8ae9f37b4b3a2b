package confine

import (
	"fmt"
	"go/build"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// The tests run on one platform, so this one checks which files each released binary has. A file named *_other.go does nothing.
func TestErasureOnEachReleasedPlatform(t *testing.T) {
	var violation error
	for _, platform := range [][2]string{{"linux", "amd64"}, {"linux", "arm64"}, {"freebsd", "amd64"}} {
		context := build.Default
		context.GOOS, context.GOARCH = platform[0], platform[1]
		selected, err := context.ImportDir(".", 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"heap_other.go", "registers_other.go", "signals_other.go"} {
			if !slices.Contains(selected.GoFiles, name) {
				continue
			}
			if violation = fmt.Errorf("%s/%s is built with %s", context.GOOS, context.GOARCH, name); context.GOOS == "linux" {
				t.Error(violation)
			}
		}
	}
	knownissue.ExpectFailure(t, "event-fragments-in-memory", violation)
}
