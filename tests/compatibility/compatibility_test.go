package compatibility

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
	"github.com/kalvane/kalcount/internal/worker"
)

var shouldUpdate = flag.Bool("update", false, "rewrite "+currentFixture)

const (
	currentFixture = "testdata/v1"
	backupName     = "tally-backup.tar.gz"
	keyName        = "identity.key"
)

// The rounds of a fixture. When it was stopped, firstRound was published, only keeper 0 had voted in votingRound,
// and the relays were in the middle of countingRound. Relays add no noise, so that totals are exact.
const (
	roundSeconds = 60

	firstRound    protocol.RoundID = 1_800_000_000
	abortedRound                   = firstRound + roundSeconds
	votingRound                    = abortedRound + roundSeconds
	countingRound                  = votingRound + roundSeconds

	// The offsets are in seconds from firstRound.
	startOffset  = -50
	stopOffset   = 3*roundSeconds + 15
	finishOffset = 4*roundSeconds + 15
)

func TestMain(m *testing.M) {
	worker.RunIfRequested(worker.DrawNoiseSeed)
	os.Exit(m.Run())
}

func TestFixtures(t *testing.T) {
	if *shouldUpdate {
		writeFixture(t, currentFixture)
	}
	directories, _ := filepath.Glob("testdata/*")
	if !slices.Contains(directories, currentFixture) {
		t.Fatalf("%s is missing: run with -update", currentFixture)
	}
	for _, directory := range directories {
		t.Run(filepath.Base(directory)+"/contents", func(t *testing.T) { checkContents(t, directory) })
		t.Run(filepath.Base(directory)+"/state", func(t *testing.T) { checkState(t, directory) })
		t.Run(filepath.Base(directory)+"/backup", func(t *testing.T) { checkBackup(t, directory) })
	}
}

// checkContents fails if a fixture lacks a kind of file, which would then go untested.
func checkContents(t *testing.T, directory string) {
	for _, pattern := range []string{
		"keeper-0/state/ballots/" + votingRound.String(), "keeper-1/state/parts/" + votingRound.String(), "keeper-1/round-keys/*.key",
		"relay-0/state/checkpoint", "relay-0/state/reports/" + votingRound.String(), "relay-0/state/schedule",
		"tally/state/enrollments/*", "tally/state/sums/*",
	} {
		if matches, _ := filepath.Glob(filepath.Join(directory, pattern)); len(matches) == 0 {
			t.Errorf("no file matches %s", pattern)
		}
	}
}

func checkState(t *testing.T, directory string) {
	n := openNetwork(t, copyFixture(t, directory), stopOffset)
	// No collector has heard from another yet, so each must serve this from its own files.
	for _, name := range collectorNames {
		requireResult(t, n.collectors[name].Ledger(), directory, firstRound)
	}
	if _, err := n.collectors["tally"].Ledger().ReadResult(votingRound); err == nil {
		t.Fatalf("round %s is not open in the fixture", votingRound)
	}
	n.advanceTo(finishOffset)

	chain, err := config.LoadNetwork(filepath.Join(directory, "network.toml"))
	assert.RequireNoError(t, err)
	for _, name := range collectorNames {
		evidence := n.collectors[name].Ledger()
		requireResult(t, evidence, directory, votingRound)
		rounds, err := evidence.ListRounds()
		if err != nil || len(rounds) < 2 || rounds[1].Times.ID != abortedRound || rounds[1].State != ledger.Aborted {
			t.Errorf("%s lists the rounds %v (error %v), expected the second to be aborted", name, rounds, err)
		}
		// The bytes for countingRound vary, because each relay adds a fresh layer to its checkpoint.
		for _, id := range []protocol.RoundID{firstRound, votingRound, countingRound} {
			data, err := evidence.ReadResult(id)
			assert.RequireNoError(t, err)
			_, result, err := protocol.VerifyResult(chain, data)
			assert.RequireNoError(t, err)
			if actual, expected := result.Totals.Counters[0], int64(roundSeconds*len(relayNames)); actual != expected {
				t.Errorf("%s serves the total %d for round %s, expected %d", name, actual, id, expected)
			}
		}
	}
}

func checkBackup(t *testing.T, directory string) {
	restored := filepath.Join(t.TempDir(), "tally")
	_, err := backup.Restore(filepath.Join(directory, backupName), restored)
	assert.RequireNoError(t, err)
	n := &testNetwork{t: t, now: countingRound.Time()}
	t.Cleanup(n.closeFiles)
	_, env := n.openNode(restored)
	requireResult(t, tally.New(env).Ledger(), directory, firstRound)
}

// copyFixture returns a copy that the nodes may change. Git does not keep the mode that identity keys need.
func copyFixture(t *testing.T, directory string) string {
	target := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(target, os.DirFS(directory)))
	for _, name := range slices.Concat(collectorNames, relayNames) {
		assert.RequireNoError(t, os.Chmod(filepath.Join(target, name, keyName), 0o600))
	}
	return target
}

func getResultPath(directory string, id protocol.RoundID) string {
	return filepath.Join(directory, id.String()+".result")
}

func requireResult(t *testing.T, evidence *ledger.Ledger, directory string, id protocol.RoundID) {
	t.Helper()
	expected, err := os.ReadFile(getResultPath(directory, id))
	assert.RequireNoError(t, err)
	if actual, err := evidence.ReadResult(id); !bytes.Equal(actual, expected) {
		t.Fatalf("the result of round %s has %d bytes (error %v), which differ from the fixture's %d", id, len(actual), err, len(expected))
	}
}
