package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

const mutationSeedCount = 2000

// Mutations are off by default because each compiles the package again. Run them after a change to the checks
// or to a state machine. See journal/deterministic-simulation.md.
var runsMutations = flag.Bool("mutations", false, "compile in each planted bug, and expect a violation")

// mutation is a planted bug, which the schedules of profile with the faults that match faults must show as a violation of rule.
type mutation struct {
	name, profile, faults, rule string
	// The bug replaces the one occurrence of original in the file at path, below internal.
	path, original, replacement string
}

var mutations = []mutation{
	{"coverage ignores downtime", "relays", "", "exact", "coverage/assess.go", "max(e.uncovered-round.Margin, 0)+", ""},
	{"coverage ignores misplaced cuts", "relays", "clock", "exact", "coverage/assess.go", "e.misplaced += max(misplaced, 0)", ""},
	{"coverage ignores a late end", "relays", "clock|snapshot", "exact", "coverage/assess.go", "e.addLate(latest-round.End, slack)", "_ = slack"},
	{"coverage covers stalls", "relays", "snapshot", "exact", "coverage/tracker.go", "maxFrameCoverage = 2000", "maxFrameCoverage = 2000000"},
	{"relay adds a repeated frame", "relays", "repeated", "exact", "relay/frames.go", "if isAdded && round != nil", "if isAdded = true; isAdded && round != nil"},
	{"coverage ignores crashes", "relays", "daemon", "exact", "coverage/tracker.go", "previous.IsLast &&", "previous.exists() &&"},
	{"coverage ignores missing runs", "relays", "wrong socket", "exact", "coverage/tracker.go", " && next.Previous == previous.Run", ""},
	{"coverage refuses every frame of an unseen boot", "relays", "misses a boot", "liveness", "coverage/tracker.go",
		"if h.Sequence > 0 && round != c.staged {", "if h.Sequence > 0 && round != c.staged || t.isForeign(h.Instant) {"},
	{"relay ignores checksums", "relays", "damaged", "exact", "stream/heartbeat.go", "== declaredChecksum", "|declaredChecksum != 0"},
	{"relay forgets batch IDs", "relays", "clean restart|replay", "exact", "relay/batch.go", "round.Batches.decisions[s.batch.id] = decision", ""},

	{"fencing lets the last chain win", "relays", "", "exact", "protocol/enrollment_chain.go", "return c, false", "return offered, true"},
	{"fencing acknowledges before keepers hold", "relays", "late enrollment", "exact", "relay/batch.go",
		"r.withholdsReplies(round):\n\t\treturn false\n\tcase !round.IsHeld ||", ""},
	{"fencing sends no conflict notice", "relays", "", "exact", "relay/submission.go", "case phase == refused &&", "case false &&"},
	{"checkpoint has the live masks", "relays", "", "fresh masks", "relay/checkpoint.go",
		"r.addLayer(round, maskedVector{round.masked, *round.enrollment})", "(maskedVector{round.masked, *round.enrollment}), error(nil)"},

	{"register commits on one node", "minority", "competing|confirmed", "confirmation", "register/proposer.go", "next, node.ComputeMajority(len(r.Slots))", "next, 1"},
	{"register prepares with its own value", "minority", "competing", "confirmation", "register/proposer.go", "append(own, others...)", "append(own, others[:0]...)"},
	{"register joins through one peer", "majority", "informed peer", "liveness", "register/join.go", "case !r.recordJoinAnswers(answerCount, start):", "case !r.recordJoinAnswers(answerCount, start) && answerCount == 0:"},
	{"register ignores promises", "minority", "competing", "confirmation", "register/register.go", "isSenderCurrent && ballot.Compare(r.promise) > 0 {",
		"isSenderCurrent && (ballot.Compare(r.promise) > 0 || request.Value != nil) {"},
	{"register adopts no value at a join", "minority", "misses", "confirmation", "register/join.go", "r.accepted, r.value, r.hasJoined = version, latest, true", "r.hasJoined = true"},
	{"register trusts an old disk", "minority", "misses", "confirmation", "register/register.go", "r.replica = r.loadReplica()",
		"r.replica = r.loadReplica()\nif r.hasJoined {\nr.isVoter, r.proposerID = true, r.joins[slices.Index(r.Slots, env.NodeIndex)].Proposer\n}"},
	{"register grants before its write", "majority", "crash", "confirmation", "register/register.go", "isGranted && r.deferUntilStored(", "isGranted && !r.deferUntilStored(func(bool) {}) && r.deferUntilStored("},
	{"register fences no predecessor", "majority", "one address", "confirmation", "register/register.go", "r.proposerID, r.timeout = env.DrawRandom(),",
		"r.proposerID, r.timeout = uint64(env.NodeIndex)+1,"},

	{"ballot on one node suffices", "equivocation", "", "erasure", "keeper/decide.go", "if r.hasSigned ||", "if a.signVote(r); r.hasSigned ||"},
	{"ballot is not saved", "majority", "node (crash|power)", "liveness", "keeper/ballot.go", "k.env.SaveOrExit(formatRecordName(r.times.ID), &updated)", ""},
	{"ballot keeps the share", "equivocation", "", "erasure", "keeper/ballot.go", "r.isMember = true\n\tk.eraseRoundKeys(r.times.ID)", "r.isMember = true"},
	{"ballot has the whole sum key", "equivocation", "", "one sum", "keyshare/holder.go", "h.known.encodeShare(slot), proposal", "h.known.encode(), proposal"},
	{"keeper releases without a certificate", "minority", "", "one set", "keeper/decide.go", "entry == nil || !entry.IsCertified() || !entry.Round.IsCurrentVersion()",
		"entry != nil && r.hasBallot() && !entry.IsCertified() {\na.response.Release = entry.SignRelease(a.env.Key, r.record.Proposal, r.record.MaskSum)\n}\nif entry == nil || !entry.IsCertified()"},
	{"keeper joins through one peer", "equivocation", "", "erasure", "keeper/join.go", "return current\n", "return slices.Repeat(current, 1+len(current)%2)\n"},
	{"keeper accepts a replaced sibling", "equivocation", "", "replacement", "keeper/sibling.go", "return remote.Incarnations[remote.Slot] == r.placement.Incarnations[remote.Slot]", "return true"},
	{"ballot keeps the escrow key", "equivocation", "", "erasure", "keeper/escrowstate.go", "own.Keys[0].FirstRound <= lastRound;", "false;"},
	{"keeper opens no escrow", "majority", "absences", "liveness", "keeper/poll.go", "NeedsEscrows: r.record == nil", "NeedsEscrows: false"},
	{"keeper holds a chain on one node", "minority", "late enrollment", "held chain", "keeper/parts.go", "k.replicateParts(entry, answer)", ""},

	{"restored node witnesses the past", "restores", "", "no denial", "ledger/range_file.go", "stored.CreatedAt = 0", ""},
	{"denial needs no new poll", "minority", "", "no denial", "ledger/read_barrier.go", "p.fetchedAnswer.number > read.pollCount", "p.isSynced"},
	{"late notice is not stored", "restores", "", "no forgotten dispute", "tally/conflict.go", "isIncluded && !t.storeConflict(entry.ID,",
		"!isIncluded && !t.storeConflict(entry.ID,"},
	{"restored tally inherits no block", "blocks", "", "block", "tally/blocklist.go", "if !isEdited {", "if false && !isEdited {"},
	{"restored tally accepts reports before it knows the blocks", "blocks", "", "block", "tally/blocked.go", "if !blocked.isKnown {", "if false {"},

	{"late adapter crosses an interval", "adapters", "", "exact", "coverage/interval.go", "if !h.IsUndated ||", "if true ||"},
	{"late adapter crosses a round", "adapters", "", "exact", "coverage/assess.go", "case h.IsUndated && (h.Sequence == 0 || !isPunctual):", "case false && !isPunctual:"},

	{"keeper verifies no consents", "collusion", "", "one sum", "keeper/decide.go", "round.VerifyConsents(entry.Roster.Roster, proposal)", "error(nil)"},
	{"half of the relays are a quorum", "collusion", "", "one sum", "protocol/consent.go", "max(limit/2, limit-all.MinIncludedCount) + 1", "limit / 2"},

	{"command is acknowledged before its copies", "commands", "", "approval", "control/node.go",
		"return a.err == nil && !c.isCopied(a.response) }", "return false }"},
	{"withdrawn roster is followed again", "commands", "", "approval", "approval/log.go", "\treturn cutoff\n", "\treturn min(cutoff, 0)\n"},
	{"move keeps the first address", "commands", "", "bounded wait", "network/generations.go", "(generation.Start <= now || found == nil)", "found == nil"},
}

// editSource returns the absolute path of the file and its text with the bug.
func (m mutation) editSource(t *testing.T) (path string, edited []byte) {
	path, err := filepath.Abs(filepath.Join("..", m.path))
	assert.RequireNoError(t, err)
	text, err := os.ReadFile(path)
	if count := strings.Count(string(text), m.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 (read error: %v)", m.path, count, m.original, err)
	}
	return path, []byte(strings.Replace(string(text), m.original, m.replacement, 1))
}

// buildTestBinary returns the path of this package's test binary with the bug.
func (m mutation) buildTestBinary(t *testing.T) string {
	directory := t.TempDir()
	editedPath := filepath.Join(directory, "edited.go")
	overlayPath := filepath.Join(directory, "overlay.json")
	binaryPath := filepath.Join(directory, "test")
	path, edited := m.editSource(t)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: editedPath}})
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, os.WriteFile(editedPath, edited, 0o600))
	assert.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath, ".").CombinedOutput(); err != nil {
		t.Fatalf("the build fails with %v:\n%s", err, output)
	}
	return binaryPath
}

// A change to the edited code must not leave a mutation unusable until the next run with -mutations.
func TestMutationsMatchTheCode(t *testing.T) {
	for _, m := range mutations {
		m.editSource(t)
	}
}

func TestMutations(t *testing.T) {
	if !*runsMutations {
		t.Skip("needs -mutations")
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			isExpected := func(violation string) bool { return strings.Contains(violation, ": "+m.rule+": ") }
			total, violations := runInParallel(t, m.buildTestBinary(t), 0, mutationSeedCount, isExpected, "-profile="+m.profile, "-faults="+m.faults)
			index := slices.IndexFunc(violations, isExpected)
			if index < 0 {
				t.Fatalf("%d schedules show no violation of %q, and %d others: %.1000s", total["schedules"], m.rule, len(violations), strings.Join(violations, "\n"))
			}
			t.Logf("%d violations in %d schedules, such as %s", len(violations), total["schedules"], violations[index])
		})
	}
}
