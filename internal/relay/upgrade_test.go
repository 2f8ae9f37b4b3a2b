package relay_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newUpgradedFixture returns a relay that has started at second 67 from the files that v0.3.0 stored at a clean stop. They have a
// consent for the first round, whose report is in the file reportName, and the second round in a checkpoint.
func newUpgradedFixture(t *testing.T, reportName string) (f *fixture, storedReport []byte) {
	f = newFixture(t, oneSource)
	f.crashRelay()
	f.store = nodetest.NewStore()
	copyFile := func(source, destination string) []byte {
		data, err := os.ReadFile(filepath.Join("testdata", "v0.3.0", source))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, f.store.Write(destination, data))
		return data
	}
	for _, name := range []string{"checkpoint", "schedule", "chains", "consents", "source-count", "awaited-sources"} {
		copyFile(name, name)
	}
	storedReport = copyFile(reportName, "reports/"+roundID.String())
	f.advanceTo(67)
	assert.RequireNoError(t, migrate.ImportRelayState(f.store, f.now))
	f.startRelay()
	return f, storedReport
}

// findSentReport returns a report of the round that the relay has sent, or nil.
func (f *fixture) findSentReport(id protocol.RoundID) *protocol.Report {
	for _, request := range f.tally.nodes[0].requests {
		if report, isReport := request.(*protocol.Report); isReport && report.Round == id {
			return report
		}
	}
	return nil
}

func TestUpgradeKeepsReportsAndConsentsAndGivesUpStartedRounds(t *testing.T) {
	f, storedReport := newUpgradedFixture(t, roundID.String())
	f.connectSource(`["hello",{"version":1}]` + "\n")
	f.startDaemon()
	f.requireCause(70, "upgrade")
	if consent := f.announceCommitment(protocol.Commitment{2}); consent != (protocol.Commitment{1}) {
		t.Errorf("the consent is %v, expected the stored one", consent)
	}
	f.advanceTo(185)
	if report := f.tally.reports[roundID]; report == nil || !bytes.Contains(storedReport, report.Vector) {
		t.Error("the tally lacks the stored report")
	}
	if f.findSentReport(roundID+60) != nil || f.tally.reports[roundID+120] == nil {
		t.Error("expected no report of the round that had started, and one of the next")
	}
	if _, err := f.store.Read("awaited-sources"); err == nil {
		t.Error("the state still has the obsolete file awaited-sources")
	}
}

func TestUpgradeGivesUpAnUnverifiedReport(t *testing.T) {
	f, _ := newUpgradedFixture(t, "unverified-report")
	if f.advanceTo(80); f.findSentReport(roundID) != nil {
		t.Error("the relay has sent a report whose clock error it cannot check")
	}
}
