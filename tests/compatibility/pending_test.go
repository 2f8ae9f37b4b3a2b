package compatibility

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The network of each *-pending fixture was stopped at the Unix time in stop-time, with these files:
//
//	retired.toml      epsilon 1: the first rounds used it
//	measurement.toml  epsilon 0.9: in use
//	pending.toml      epsilon 0.8: approved at tally and keeper-a
//	withdrawn.toml    epsilon 0.7: approved and withdrawn at keeper-b
//	roster.csv        4 relays: in use
//	pending.csv       5 relays: approved at keeper-a and keeper-b, which follows it as signed.csv since v0.2.0
//	next.toml         adds incoming/keeper-c about 18 rounds later, and only keeper-a has endorsed it
//
// Since v0.2.0, keeper-a has two added nodes. The backups are from just before the stop.
const pendingRoundSeconds = 12

var pendingApprovals = map[string]struct {
	epsilons    []float64
	relayCounts []int
}{
	"tally":    {[]float64{0.8, 0.9}, []int{4}},
	"keeper-a": {[]float64{0.8, 0.9}, []int{4, 5}},
	"keeper-b": {[]float64{0.9}, []int{4, 5}},
}

func TestPendingChangesSurviveAnUpgrade(t *testing.T) {
	for _, directory := range listFiles(t, "testdata", "*-pending") {
		t.Run(filepath.Base(directory), func(t *testing.T) { checkPendingChanges(t, copyFixture(t, directory), "") })
	}
}

func TestRestoreKeepsTheFilesInUseAndDropsThePendingOnes(t *testing.T) {
	for _, directory := range listFiles(t, "testdata", "*-pending") {
		for name := range pendingApprovals {
			t.Run(filepath.Base(directory)+"/"+name, func(t *testing.T) {
				copied := copyFixture(t, directory)
				assert.RequireNoError(t, os.RemoveAll(filepath.Join(copied, name)))
				_, err := backup.Restore(filepath.Join(copied, name+"-backup.tar.gz"), filepath.Join(copied, name))
				assert.RequireNoError(t, err)
				checkPendingChanges(t, copied, name)
			})
		}
	}
}

// readStopOffset returns the time at which a *-pending fixture was stopped, in seconds from firstRound.
func readStopOffset(t *testing.T, directory string) int64 {
	text, err := os.ReadFile(filepath.Join(directory, "stop-time"))
	assert.RequireNoError(t, err)
	stopTime, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	assert.RequireNoError(t, err)
	return stopTime - int64(firstRound)
}

// checkPendingChanges expects only the files in use at the collector restoredName.
func checkPendingChanges(t *testing.T, directory, restoredName string) {
	offset := readStopOffset(t, directory)
	n := openNetwork(t, directory, offset)
	stopTime := n.now
	n.advanceTo(offset + 6*pendingRoundSeconds)
	for name, expected := range pendingApprovals {
		if name == restoredName {
			expected.epsilons, expected.relayCounts = []float64{0.9}, []int{4}
		}
		evidence := n.collectors[name].GetLedger()
		for _, path := range listFiles(t, directory, "*.result") {
			id, err := protocol.ParseRoundID(strings.TrimSuffix(filepath.Base(path), ".result"))
			assert.RequireNoError(t, err)
			requireResult(t, evidence, directory, id)
		}
		if round, _ := evidence.LoadLatestSummary(); !round.ID.Time().After(stopTime) {
			t.Errorf("the latest result of %s is of round %s, expected one after the upgrade at %s", name, round.ID, stopTime)
		}
		epsilons, relayCounts := summarizeApprovals(evidence)
		if !slices.Equal(epsilons, expected.epsilons) || !slices.Equal(relayCounts, expected.relayCounts) {
			t.Errorf("%s approves the epsilons %v and rosters of %d relays, expected %v", name, epsilons, relayCounts, expected)
		}
	}
}

// summarizeApprovals identifies the files that a collector would sign, in ascending order.
func summarizeApprovals(evidence *ledger.Ledger) (epsilons []float64, relayCounts []int) {
	approvals := evidence.GetApprovals()
	for _, approved := range approvals.Measurements {
		epsilons = append(epsilons, approved.Content.Privacy.Epsilon.ToFloat())
	}
	for _, approved := range approvals.Rosters {
		relayCounts = append(relayCounts, len(approved.Content.Relays))
	}
	slices.Sort(epsilons)
	slices.Sort(relayCounts)
	return epsilons, relayCounts
}

func TestEndorsementSurvivesAnUpgradeAndMembershipARestoreToo(t *testing.T) {
	for _, directory := range listFiles(t, "testdata", "*-pending") {
		copied := copyFixture(t, directory)
		proposed, proposalErr := config.LoadNetwork(filepath.Join(copied, "next.toml"))
		upgraded, configErr := config.Load(filepath.Join(copied, "keeper-a", config.FileName))
		restored, err := backup.Restore(filepath.Join(copied, "keeper-a-backup.tar.gz"), filepath.Join(copied, "restored"))
		assert.RequireNoError(t, errors.Join(proposalErr, configErr, err))
		assert.RequireNoError(t, migrate.ImportInstalledFiles(upgraded))
		for _, cfg := range []*config.Config{upgraded, restored} {
			key, keyErr := config.LoadKey(cfg.IdentityKey)
			settings, err := installed.LoadSettings(cfg)
			assert.RequireNoError(t, errors.Join(keyErr, err))
			if len(settings.Generations) != 1 || settings.PendingSuccessor.IsSameProposal(proposed.GetLatest()) != (cfg == upgraded) {
				t.Errorf("%s of %s has %d generations, expected 1, and a pending successor unless it is restored", cfg.Path, directory, len(settings.Generations))
			}
			addresses := settings.Generations.ResolveCollector(key.Public(), 0, settings.Memberships).ListAddresses()
			if expected := 1 + len(listFiles(t, copied, "keeper-a-[0-9]")); len(addresses) != expected {
				t.Errorf("%s of %s has the nodes %q, expected %d", cfg.Path, directory, addresses, expected)
			}
		}
	}
}
