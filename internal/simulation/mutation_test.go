package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Mutations are off by default because each compiles the package again. Run them after a change to the checks
// or to a state machine. See journal/deterministic-simulation.md.
var runsMutations = flag.Bool("mutations", false, "compile in each deliberate bug and expect a violation, and revert each fix and expect its unit test to fail")

// mutation is a bug that a seed of the range must show as a violation of rule.
type mutation struct {
	name, seeds, rule string
	edit
}

// edit replaces the one occurrence of a text in a file below internal.
type edit struct{ path, original, replacement string }

var mutations = []mutation{
	{"keeper votes before its ballot is on disk", "0:2000", "liveness", edit{"keeper/ballot.go", `k.env.Save(ballotDirectory+"/"+b.Evidence.Round.String(), b)`, ""}},
	{"keeper votes twice", "0:2000", "one set", edit{"keeper/decide.go", "= k.ledger.Answer(request.Outline)", `= k.ledger.Answer(request.Outline)
		if offered := request.Evidence.Proposal; keeperIndex == 0 && offered != nil && k.findBallot(id) != nil {
			response.Evidence.Proposal, response.Evidence.Votes = offered, []protocol.Signature{k.ledger.Get(id).SignVote(k.env.Key, offered.Digest())}
		}`}},
	{"keeper releases without a certificate", "0:2000", "one set", edit{"keeper/decide.go", "entry != nil && entry.IsCertified() &&", "entry != nil &&"}},
	{"keeper votes before it erases", "0:2000", "erasure", edit{"keeper/ballot.go", "k.eraseRoundKeys(b.Evidence.Round)", ""}},
	{"keeper steps in a loop", "0:2000", "rate", edit{"keeper/keeper.go", "return alarm.Next", "return alarm.Now"}},
	{"collectors accept too few relays", "0:2000", "enough noise", edit{"protocol/proposal.go", "included[index] = inclusion == Included", "included[index] = inclusion <= Included"}},
	{"collectors ignore lineages", "0:2000", "exact", edit{"protocol/enrollment.go", "candidate.Contradicts(other) || other.Contradicts(candidate)", "false"}},
	{"tally ignores its own outage", "0:2000", "liveness", edit{"tally/propose.go", "connectedSince.Add(grace), c.lastKeeperOutage", "c.lastKeeperOutage"}},
	{"relay counts a replayed tick", "0:2000", "exact", edit{"relay/session.go", "s.openTick > source.Cursor &&", ""}},
	{"relay ignores a gap", "0:2000", "exact", edit{"relay/source.go", "if round.report == nil && source.Cursor+1 < round.Times.End &&", "if false &&"}},
	{"two runs from one checkpoint share an epoch", "0:2000", "exact", edit{"relay/checkpoint.go",
		"record.Epoch + resumeEpochGap + int64(r.env.Random()%resumeEpochGap)", "max(record.Epoch+1, 1<<62) + int64(r.env.Random()&0)"}},
	{"relay ignores a copy's enrollment", "0:2000", "exact", edit{"relay/link.go", "r.contradictOtherRuns(round, roundStatus.Enrollments)", ""}},
	{"relay ignores the tally's clock", "0:2000", "exact", edit{"relay/link.go", "r.recordTallyTime(l, time.UnixMilli(status.Time))", "r.recordTallyTime(l, r.env.Now())"}},
	{"tally ignores the keepers' clocks", "0:2000", "exact", edit{"tally/clock.go", "return c.origin.Add(c.getUptime()),", "return c.Now(),"}},
	{"keeper releases the sum over the forecast", "0:2000", "liveness", edit{"mask/sum.go", "a.selection != nil && slices.Equal(a.selection, enrollments)", "a.selection != nil"}},
	{"checkpoint has the live masks", "0:2000", "fresh masks", edit{"relay/checkpoint.go", "r.addLayer(round, round.masked, round.enrollment)", "round.masked, round.enrollment, error(nil)"}},
	{"relay logs a count", "0:2000", "no side counts", edit{"relay/session.go", "source := s.source\n", "source := s.source\ns.relay.env.Logger.Debug(\"tick\", \"lines\", s.lineIndex)\n"}},
}

// writeOverlay returns the path of an overlay file that makes the go command compile the edited file.
func (e edit) writeOverlay(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", e.path))
	if err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if count := strings.Count(string(text), e.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 (read error: %v)", e.path, count, e.original, err)
	}
	writeFile := func(name string, data []byte) string {
		outputPath := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(outputPath, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return outputPath
	}
	editedPath := writeFile("edited.go", []byte(strings.Replace(string(text), e.original, e.replacement, 1)))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: editedPath}})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile("overlay.json", overlay)
}

// A change to the edited code must not leave a mutation unusable until the next run with -mutations.
func TestEditsMatchTheCode(t *testing.T) {
	for _, m := range mutations {
		m.writeOverlay(t)
	}
	for _, fix := range revertedFixes {
		fix.writeOverlay(t)
	}
}

func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("needs -mutations")
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "go", "test", "-timeout", "0", "-vet=off", "-overlay", m.writeOverlay(t), ".", "-run", "TestSchedules", "-seeds", m.seeds, "-stop")
			output, _ := command.CombinedOutput()
			violation := regexp.MustCompile(`seed \d+: ` + m.rule + `: .*`).Find(output)
			if violation == nil {
				t.Fatalf("seeds %s show no violation of %q:\n%.1000s", m.seeds, m.rule, output)
			}
			t.Logf("%s", violation)
		})
	}
}
