package confine

import (
	"go/build"
	"slices"
	"testing"
)

// Only Linux runs the searches of tests/erasure, so this test checks which files the other builds have. Without heap_linux.go,
// masks are made in a child process.
func TestErasureOnEachReleasedPlatform(t *testing.T) {
	for platform, stubNames := range map[[2]string][]string{
		{"linux", "amd64"}:   {"heap_other.go", "registers_other.go", "signals_other.go"},
		{"linux", "arm64"}:   {"heap_other.go", "registers_other.go", "signals_other.go"},
		{"freebsd", "amd64"}: {"registers_other.go", "signals_other.go"},
	} {
		context := build.Default
		context.GOOS, context.GOARCH = platform[0], platform[1]
		selected, err := context.ImportDir(".", 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range stubNames {
			if slices.Contains(selected.GoFiles, name) {
				t.Errorf("%s/%s is built with %s", context.GOOS, context.GOARCH, name)
			}
		}
	}
}
