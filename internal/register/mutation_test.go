package register_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// Each bug replaces original in file, and the random schedules of the given kind must then break the given rule.
var mutations = map[string]struct{ file, original, replacement, schedules, rule string }{
	"empty disk joins with one peer": {"join.go", "r.AllowsPartialJoin(r.hasJoined)", "r.AllowsPartialJoin(true)", "wipes", "safety"},
	"join adopts no value":           {"join.go", "r.accepted, r.value, r.hasJoined = version, latest, true", "r.hasJoined = true", "wipes", "safety"},
	"old disk is trusted":            {"register.go", "r.replica = r.loadReplica()", "r.replica = r.loadReplica()\nr.isVoter = r.hasJoined", "old_disks", "safety"},
	"grant precedes its write":       {"register.go", "isGranted && r.deferUntilStored(", "isGranted && !r.deferUntilStored(func(bool) {}) && r.deferUntilStored(", "wipes", "safety"},
	"preparation asks no peer":       {"proposer.go", "node.ComputeMajority(len(r.Slots))-1", "0", "wipes", "safety"},
	"one acceptance commits":         {"proposer.go", "request, next, node.ComputeMajority(len(r.Slots))", "request, next, 1", "wipes", "safety"},
	"promise is ignored":             {"register.go", "case !isSenderCurrent || ballot != r.promise:", "case isSenderCurrent && ballot != r.promise && request.Value != nil:\nresponse.Promise = ballot\nif request.Version.Compare(r.accepted) > 0 {\nr.accepted = request.Version\nr.value, _ = r.value.applyDelta(request.Value)\n}\ncase !isSenderCurrent || ballot != r.promise:", "wipes", "safety"},
	"predecessor is not fenced":      {"fence.go", "if ballot.Compare(r.joins[index]) <= 0 {", "if ballot == (protocol.RegisterBallot{}) {", "predecessors", "safety"},
	"requests carry no joins":        {"fence.go", "request.Joins = r.joins", "", "predecessors", "safety"},
	"predecessor answers a join":     {"fence.go", "index >= 0 && r.joins[index] !=", "index < -1 && r.joins[index] !=", "predecessors", "safety"},
	"empty nodes do not answer":      {"register.go", "!r.isVoter && !request.IsJoin", "!r.isVoter && (!request.IsJoin || !r.AllowsPartialJoin(false))", "lost_majority", "liveness"},
}

func TestSchedulesFindPlantedBugs(t *testing.T) {
	for name, bug := range mutations {
		t.Run(name, func(t *testing.T) {
			path, err := filepath.Abs(bug.file)
			assert.RequireNoError(t, err)
			text, err := os.ReadFile(path)
			if count := strings.Count(string(text), bug.original); err != nil || count != 1 {
				t.Fatalf("%s has %d occurrences of %q, expected 1 (read error: %v)", bug.file, count, bug.original, err)
			}
			if testing.Short() {
				t.Skip("compiles the package again")
			}
			t.Parallel()
			editedPath := filepath.Join(t.TempDir(), bug.file)
			overlayPath := filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: editedPath}})
			assert.RequireNoError(t, err)
			assert.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
			assert.RequireNoError(t, os.WriteFile(editedPath, []byte(strings.Replace(string(text), bug.original, bug.replacement, 1)), 0o600))
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlayPath, ".", "-run", "TestRandomSchedules/"+bug.schedules, "-schedules", "5000").CombinedOutput()
			violation := regexp.MustCompile(`seed \d+: ` + bug.rule + `: .*`).Find(output)
			if violation == nil {
				t.Fatalf("the schedules show no violation of %s:\n%.1000s", bug.rule, output)
			}
			t.Logf("%s", violation)
		})
	}
}
