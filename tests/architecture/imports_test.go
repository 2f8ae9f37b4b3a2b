package architecture

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	moduleRoot   = "../.."
	modulePrefix = "github.com/kalvane/kalcount/"
)

// layer is a row of the package map. Its fields list names, separated by spaces. A package is named by its path
// without modulePrefix and "internal/".
type layer struct{ name, packages, importableLayers string }

// layers is ordered from the bottom. The roles can import neither each other nor the system layer. Only the programs
// can import the server, which keeps it out of the relay's trusted code.
var layers = []layer{
	{"primitives", "addresstable codec confine coverage identity noise parallel sketch splice stream textfile unixsocket vector", ""},
	{"definitions", "approval audit/projection event measurement network privacy roster succession", "primitives definitions"},
	{"protocol", "keyshare ledger/clock mask node protocol", "primitives definitions protocol"},
	{"evidence", "failover grant ledger register", "primitives definitions protocol"},
	{"audit", "audit", "primitives definitions protocol evidence"},
	{"roles", "keeper relay tally", "primitives definitions protocol evidence audit"},
	{"system", "config keystore storage stream/bootclock stream/runfile stream/sender system transport transport/wire worker", "primitives definitions protocol system"},
	{"server", "httpserver transport/peerserver", "primitives definitions protocol system"},
	{"tools", "admin backup client control difference estimate follow installed logfile migrate plan reload results status status/ledgerstatus web", "primitives definitions protocol evidence system tools"},
	{"programs", "cmd/kalcount commandline daemon keyexpiry keyvolume relay/eventsocket service", "primitives definitions protocol evidence audit roles system server tools programs"},
}

var targetSystems = []string{"linux", "freebsd"}

func findLayer(packageName string) (layer, bool) {
	for _, candidate := range layers {
		if slices.Contains(strings.Fields(candidate.packages), packageName) {
			return candidate, true
		}
	}
	return layer{}, false
}

func shortenPath(importPath string) (packageName string, isInModule bool) {
	packageName, isInModule = strings.CutPrefix(importPath, modulePrefix)
	return strings.TrimPrefix(packageName, "internal/"), isInModule
}

// listLinkedPackages returns the imports of each package that cmd/kalcount links on targetSystem, by import path.
func listLinkedPackages(t *testing.T, targetSystem string) map[string][]string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./cmd/kalcount")
	command.Dir = moduleRoot
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+targetSystem)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list for %s: %v", targetSystem, err)
	}
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		imports[fields[0]] = fields[1:]
		// The test cache tracks only what this process reads. The listing has each file's size and modification time.
		if directory, isInModule := strings.CutPrefix(fields[0], modulePrefix); isInModule {
			if _, err := os.ReadDir(filepath.Join(moduleRoot, directory)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return imports
}

func TestImportsFollowLayers(t *testing.T) {
	for _, targetSystem := range targetSystems {
		var unlinked []string
		for _, row := range layers {
			unlinked = append(unlinked, strings.Fields(row.packages)...)
		}
		for importPath, imports := range listLinkedPackages(t, targetSystem) {
			if packageName, isInModule := shortenPath(importPath); isInModule {
				checkImports(t, packageName, imports)
				unlinked = slices.DeleteFunc(unlinked, func(other string) bool { return other == packageName })
			}
		}
		if len(unlinked) > 0 {
			t.Errorf("layers lists %q, which cmd/kalcount does not link on %s", unlinked, targetSystem)
		}
	}
}

func checkImports(t *testing.T, packageName string, imports []string) {
	t.Helper()
	importer, isListed := findLayer(packageName)
	if !isListed {
		t.Errorf("%s is in no layer: add it to layers and to docs/architecture.md", packageName)
		return
	}
	for _, importPath := range imports {
		importedName, isInModule := shortenPath(importPath)
		imported, _ := findLayer(importedName)
		if isInModule && !slices.Contains(strings.Fields(importer.importableLayers), imported.name) {
			t.Errorf("%s imports %s of layer %q, expected only layers %q", packageName, importedName, imported.name, importer.importableLayers)
		}
	}
}

// Test code can seed or omit the noise, so the released binary must not contain any.
func TestKalcountLinksNoTestCode(t *testing.T) {
	for _, targetSystem := range targetSystems {
		for importPath := range listLinkedPackages(t, targetSystem) {
			packageName, isInModule := shortenPath(importPath)
			topDirectory, _, _ := strings.Cut(packageName, "/")
			isTestDirectory := slices.Contains([]string{"examples", "simulation", "testnet", "tests"}, topDirectory)
			isTestDouble := strings.HasSuffix(path.Base(packageName), "test")
			if importPath == "testing" || (isInModule && (isTestDirectory || isTestDouble)) {
				t.Errorf("cmd/kalcount links %s on %s", importPath, targetSystem)
			}
		}
	}
}
