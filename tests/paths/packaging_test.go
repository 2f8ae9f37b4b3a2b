package paths_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// systemd applies the drop-ins of a name that ends in a dash to every unit with that prefix, also to an operator's own.
func TestEachDropInBelongsToOneShippedUnit(t *testing.T) {
	directory := filepath.Join(getRepository(t), "packaging/systemd")
	units, _ := filepath.Glob(directory + "/*.service")
	dropIns, _ := filepath.Glob(directory + "/*.d")
	if len(units) != 3 || len(dropIns) != len(units) {
		t.Fatalf("the units are %q and the drop-in directories %q, expected three of each", units, dropIns)
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit + ".d/common.conf")
		assert.RequireNoError(t, err)
		assert.ExpectText(t, string(text), "ProtectSystem=strict")
	}
}

func TestPackageDependsOnTheCertificatesThatFollowRosterNeeds(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(getRepository(t), "packaging/nfpm.yaml"))
	assert.RequireNoError(t, err)
	_, rest, _ := strings.Cut(string(text), "depends:")
	assert.ExpectText(t, rest, "- ca-certificates")
}
