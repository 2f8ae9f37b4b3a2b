package compatibility

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
	"github.com/kalvane/kalcount/internal/worker"
)

var outputDirectory = flag.String("write-fixture", "", "write a fixture of this release to `directory`")

const (
	// version1Fixture is the only one whose open rounds cannot be continued.
	version1Fixture = "testdata/v1"
	backupName      = "tally-backup.tar.gz"
	keyName         = "identity.key"
)

// The rounds of a fixture. When it was stopped, firstRound was published, only keeper 0 had voted in votingRound,
// and the relays were in the middle of countingRound. Relays add no noise, so that totals are exact.
const (
	roundSeconds = 60
	relayCount   = 4

	firstRound    protocol.RoundID = 1_800_000_000
	abortedRound                   = firstRound + roundSeconds
	votingRound                    = abortedRound + roundSeconds
	countingRound                  = votingRound + roundSeconds
	// laterRound is the first that had not been described.
	laterRound = countingRound + 2*roundSeconds

	// The offsets are in seconds from firstRound.
	startOffset  = -50
	stopOffset   = 3*roundSeconds + 15
	finishOffset = 6*roundSeconds + 15
)

func TestMain(m *testing.M) {
	worker.RunAndExitIfRequested(worker.DrawNoiseSeed, keystore.ServeRoundKey)
	os.Exit(m.Run())
}

// commonPatterns and fixturePatterns name the kinds of file that a fixture must have, which would otherwise go untested.
var (
	commonPatterns = []string{
		"keeper-0/state/ballots/" + votingRound.String(), "keeper-1/round-keys/*.key",
		"relay-0/state/checkpoint", "relay-0/state/schedule",
	}
	reportPattern   = "relay-0/state/reports/" + votingRound.String()
	partsPattern    = fmt.Sprintf("keeper-1/round-keys/*%d-*-*.parts", int64(votingRound))
	fixturePatterns = map[string][]string{
		version1Fixture: {reportPattern, "tally/state/enrollments/*", "tally/state/sums/*", "keeper-1/state/parts/" + votingRound.String()},
		"testdata/v2":   {reportPattern, "tally/state/registers/*", "tally/membership.toml", "keeper-1/state/memberships", "keeper-0-node-1/round-keys/*", "keeper-1/state/parts/" + votingRound.String()},
		// v0.2.0 wrote this one with a statistic with sum, whose vectors differ between formats 2 and 3.
		"testdata/v2-sum": {reportPattern, "tally/state/registers/*", "keeper-1/state/parts/" + votingRound.String()},
		"testdata/v3":     {reportPattern, "tally/state/registers/*", "tally/membership.toml", "keeper-1/state/memberships", "keeper-0-node-1/round-keys/*", partsPattern},
		"testdata/v4":     {"relay-0/state/sealed-reports", "tally/state/registers/*", "tally/membership.toml", "keeper-0-node-1/round-keys/*", "keeper-1/state/key-deadlines", partsPattern},
	}
)

func TestFixtures(t *testing.T) {
	if *outputDirectory != "" {
		writeFixture(t, *outputDirectory)
	}
	for directory, patterns := range fixturePatterns {
		for _, pattern := range slices.Concat(commonPatterns, patterns) {
			if len(listFiles(t, directory, pattern)) == 0 {
				t.Errorf("no file of %s matches %s", directory, pattern)
			}
		}
		t.Run(filepath.Base(directory)+"/state", func(t *testing.T) { checkState(t, directory) })
		t.Run(filepath.Base(directory)+"/backup", func(t *testing.T) { checkBackup(t, directory) })
	}
}

func checkState(t *testing.T, directory string) {
	copied := copyFixture(t, directory)
	n := openNetwork(t, copied, stopOffset)
	// No collector has heard from another yet, so each must serve this from its own files.
	for _, machine := range n.collectors {
		requireResult(t, machine.GetLedger(), directory, firstRound)
	}
	if _, err := n.collectors["tally"].GetLedger().ReadResult(votingRound); err == nil {
		t.Fatalf("round %s is not open in the fixture", votingRound)
	}
	// The open rounds of protocol 1 end without a result, and their keys go before they would expire.
	isCurrentProtocol := directory != version1Fixture
	if !isCurrentProtocol {
		n.advanceTo(stopOffset + 5)
		for id := votingRound; id < laterRound; id += roundSeconds {
			if keys := listFiles(t, copied, fmt.Sprintf("*/round-keys/%d-*", int64(id))); len(keys) > 0 {
				t.Errorf("the keys %q remain", keys)
			}
		}
	}
	n.advanceTo(finishOffset)

	generations, err := config.LoadNetwork(filepath.Join(directory, "network.toml"))
	assert.RequireNoError(t, err)
	for name, machine := range n.collectors {
		evidence := machine.GetLedger()
		if isCurrentProtocol {
			requireResult(t, evidence, directory, votingRound)
		}
		rounds, err := evidence.ListRounds()
		assert.RequireNoError(t, err)
		for id := firstRound; id <= laterRound; id += roundSeconds {
			expected := ledger.Aborted
			// A relay gives up the started rounds of a checkpoint from event protocol 1.
			isContinued := isCurrentProtocol && id != abortedRound && (id != countingRound || directory == "testdata/v4")
			if id == firstRound || id == laterRound || isContinued {
				expected = ledger.Published
			}
			if round := rounds[(id-firstRound)/roundSeconds]; round.Times.ID != id || round.State != expected {
				t.Errorf("%s lists round %s as %s (%s), expected round %s as %s", name, round.Times.ID, round.State, round.Reason, id, expected)
			} else if expected == ledger.Published {
				checkTotal(t, evidence, generations, id)
			}
		}
	}
	for _, pattern := range []string{"*/state/parts/", "*/state/enrollments/", "*/state/sums/", "*/state/reports/"} {
		if paths := listFiles(t, copied, pattern+votingRound.String()+"*"); len(paths) > 0 {
			t.Errorf("the files %q outlive their round", paths)
		}
	}
}

func checkTotal(t *testing.T, evidence *ledger.Ledger, generations network.Generations, id protocol.RoundID) {
	t.Helper()
	data, err := evidence.ReadResult(id)
	assert.RequireNoError(t, err)
	round, result, err := protocol.VerifyResult(generations, data)
	assert.RequireNoError(t, err)
	if actual, expected := result.Totals.Counters[0], int64(roundSeconds*relayCount); actual != expected {
		t.Errorf("round %s has the total %d, expected %d", id, actual, expected)
	}
	hasSum := len(round.Measurement.Statistics[1].Sum) > 0
	if totals, expected := result.Totals, int64(1000*roundSeconds*relayCount); len(totals.Overflows) > 0 || hasSum && totals.Counters[1] != expected {
		t.Errorf("round %s has the counters %d and the overflows %d, expected a sum of %d and none", id, totals.Counters, totals.Overflows, expected)
	}
	if id == laterRound && result.Version != protocol.FormatVersion {
		t.Errorf("round %s was described after the upgrade and has version %d, expected %d", id, result.Version, protocol.FormatVersion)
	}
}

// A reader may hold the result of any round that a release has published.
func TestResultsVerify(t *testing.T) {
	for _, path := range listFiles(t, "testdata", "*/*.result") {
		generations, err := config.LoadNetwork(filepath.Join(filepath.Dir(path), "network.toml"))
		assert.RequireNoError(t, err)
		data, err := os.ReadFile(path)
		assert.RequireNoError(t, err)
		if _, _, err := protocol.VerifyResult(generations, data); err != nil {
			t.Errorf("%s: %v", path, err)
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
	requireResult(t, tally.New(env).GetLedger(), directory, firstRound)
}

// copyFixture returns a copy that the nodes may change. Git does not keep the mode that identity keys need.
func copyFixture(t *testing.T, directory string) string {
	target := t.TempDir()
	assert.RequireNoError(t, os.CopyFS(target, os.DirFS(directory)))
	for _, path := range listFiles(t, target, "*/"+keyName) {
		assert.RequireNoError(t, os.Chmod(path, 0o600))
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
