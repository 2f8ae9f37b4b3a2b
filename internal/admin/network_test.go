package admin

import (
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/succession"
)

// A successor that is proposed at proposalTime with the least lead time starts on 2027-01-10.
var proposalTime = time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)

func newKeeperEntry(name string, keyNumber int) config.Entry {
	collector := configtest.NewCollector(name, keyNumber)
	return config.Entry{Role: config.Keeper, Collector: collector.WithAddress(strings.TrimSuffix(collector.Address, "0") + "1")}
}

func newTallyEntry(keyNumber int) config.Entry {
	return config.Entry{Role: config.Tally, Collector: newKeeperEntry("tally", keyNumber).Collector}
}

func proposeReplacementOfKeeperB(t *testing.T, cfg *config.Config) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "next.toml")
	var output strings.Builder
	proposal := Proposal{Entries: []config.Entry{newKeeperEntry("keeper-c", 3)}, RemovedNames: []string{"keeper-b"}, RoundsAhead: MinRoundsAhead}
	assert.RequireNoError(t, ProposeSuccessor(t.Context(), &output, cfg, path, proposal))
	assert.ExpectText(t, output.String(), "starts at 2027-01-10T00:00:00Z", "- keeper keeper-b", "+ keeper keeper-c")
	return path
}

func TestSuccessorIsEndorsedByKeepersAndThenTheTally(t *testing.T) {
	s := newSuccession(t)
	tally := s.tally
	keeperA := s.keeperA
	keeperB := s.keeperB
	originalPath := s.originalPath
	path := s.path
	endorse := func(cfg *config.Config) error {
		return EndorseSuccessor(t.Context(), io.Discard, cfg, path)
	}
	install := func(cfg *config.Config, path string) error {
		return InstallNetwork(t.Context(), io.Discard, cfg, path)
	}

	assert.RequireNoError(t, endorse(keeperA))
	partialPath := configtest.WriteFile(t, path+".partial", configtest.ReadFile(t, path))
	assert.ExpectError(t, endorse(tally), `["keeper-b"] have not endorsed`)
	if configtest.ReadFile(t, tally.Network) != configtest.ReadFile(t, originalPath) {
		t.Error("a refused endorsement changed the tally's network file")
	}
	assert.RequireNoError(t, install(keeperA, originalPath))
	assert.RequireNoError(t, endorse(keeperA))
	assert.RequireNoError(t, endorse(keeperB))
	assert.RequireNoError(t, endorse(tally))

	generations, err := config.LoadNetwork(tally.Network)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, generations[1].VerifyEndorsements(generations[0]))
	assert.ExpectError(t, install(tally, originalPath), "cannot be withdrawn")
	assert.RequireNoError(t, install(tally, partialPath))
	s.requireEndorsementsForRelays()
	assert.ExpectError(t, install(tally, originalPath), "cannot be withdrawn")
	assert.ExpectError(t, InstallNetwork(t.Context(), io.Discard, keeperA, originalPath), "cannot be withdrawn")

	keeperC := configtest.NewNode(t, config.Keeper, 3)
	assert.ExpectError(t, endorse(keeperC), "has nothing to endorse")
	assert.ExpectError(t, install(keeperC, originalPath), "does not list the public key")
	assert.RequireNoError(t, install(keeperC, path))

	generations[1].Keepers[1].Address = "127.0.0.99:0"
	var output strings.Builder
	PrintGenerations(&output, generations)
	assert.ExpectText(t, output.String(), `Not endorsed by ["tally" "keeper-a" "keeper-b"]`)
}

// The restored keeper has the network file from before its endorsement, and the successor has started.
func TestRestoredCollectorRepeatsItsEndorsement(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB, s.tally))
	restored := configtest.NewNode(t, config.Keeper, 1)
	commandTime = proposalTime.AddDate(0, 0, 5)
	assert.RequireNoError(t, s.endorse(restored))
	if configtest.ReadFile(t, restored.Network) != configtest.ReadFile(t, s.path) {
		t.Error("the restored keeper's network file differs from the endorsed file")
	}
}

func TestTallyCommitsNoSuccessorFromWhoseStartItHasADraft(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA, s.keeperB))
	start := s.loadGenerations(s.path).GetLatest().Start
	for _, progress := range []succession.Progress{{Draft: start}, {Descriptor: start}} {
		setForTest(t, &knownProgress, progress)
		assert.ExpectError(t, s.endorse(s.tally), "round of 2027-01-10T00:00:00Z already belongs to its predecessor")
		s.expectGenerations(s.originalPath, s.tally)
		s.expectPending(false, s.tally)
	}
	knownProgress = succession.Progress{Draft: start - 1, Descriptor: start - 1}
	assert.RequireNoError(t, s.endorse(s.tally))
	s.expectGenerations(s.path, s.tally)
}

func TestProposeRefusesInvalidSuccessors(t *testing.T) {
	keeper := configtest.NewNode(t, config.Keeper, 1)
	sameAddress := newKeeperEntry("keeper-b", 3)
	generations := configtest.NewGenerations()
	generations[0].Keepers[1].Address = sameAddress.Address
	assert.RequireNoError(t, installed.WriteNetwork(keeper.Network, generations))
	newTally := newTallyEntry(4)
	for expected, proposal := range map[string]Proposal{
		"2 rounds ahead":       {Entries: []config.Entry{newKeeperEntry("keeper-c", 3)}, RoundsAhead: 2},
		"the same collectors":  {RoundsAhead: 3},
		"has 1 keepers":        {RemovedNames: []string{"keeper-a"}, RoundsAhead: 3},
		"no keeper has that":   {RemovedNames: []string{"tally"}, RoundsAhead: 3},
		"choose another port":  {Entries: []config.Entry{sameAddress}, RoundsAhead: 3},
		"a key keeps its role": {Entries: []config.Entry{newTally, newKeeperEntry("keeper-c", 0)}, RoundsAhead: 3},
		"are both the tally":   {Entries: []config.Entry{newTally, newTally}, RoundsAhead: 3},
	} {
		path := filepath.Join(t.TempDir(), "next.toml")
		assert.ExpectError(t, ProposeSuccessor(t.Context(), io.Discard, keeper, path, proposal), expected)
		if !installed.IsMissing(path) {
			t.Errorf("refusal %q left a file", expected)
		}
	}
}

func TestDecomposedAccentsAreRefusedInNewNamesOnly(t *testing.T) {
	const decomposed, composed, cause = "cafe\u0301", "caf\u00e9", "has a decomposed accent"
	create := func(networkName, keeperName string) error {
		entries := []config.Entry{newTallyEntry(0), newKeeperEntry("keeper-a", 1), newKeeperEntry(keeperName, 2)}
		return CreateNetwork(io.Discard, filepath.Join(t.TempDir(), "network.toml"), networkName, entries)
	}
	assert.RequireNoError(t, create(composed, composed))
	assert.ExpectError(t, create(decomposed, composed), cause)
	assert.ExpectError(t, create(composed, decomposed), cause)
	_, err := CreateCollector(CollectorOptions{Role: config.Keeper, Directory: filepath.Join(t.TempDir(), decomposed), Addresses: []string{"127.0.0.1:7300"}})
	assert.ExpectError(t, err, cause)

	keeper := configtest.NewNode(t, config.Keeper, 1)
	installedGenerations, err := config.LoadNetwork(keeper.Network)
	assert.RequireNoError(t, err)
	installedGenerations[0].Name, installedGenerations[0].Keepers[1].Name = decomposed, decomposed
	assert.RequireNoError(t, installed.WriteNetwork(keeper.Network, installedGenerations))
	path := filepath.Join(t.TempDir(), "next.toml")
	propose := func(keeperName string) error {
		return ProposeSuccessor(t.Context(), io.Discard, keeper, path, Proposal{Entries: []config.Entry{newKeeperEntry(keeperName, 3)}, RoundsAhead: MinRoundsAhead})
	}
	assert.ExpectError(t, propose("new-"+decomposed), cause)
	assert.RequireNoError(t, propose(decomposed))
	assert.RequireNoError(t, EndorseSuccessor(t.Context(), io.Discard, keeper, path))
	generations, err := config.LoadNetwork(path)
	assert.RequireNoError(t, err)
	if generations[0].ComputeDigest() != installedGenerations[0].ComputeDigest() || len(generations.ListMissingEndorsers()) != 2 {
		t.Errorf("digest %s and missing endorsers %q, expected %s and the two other collectors", generations[0].ComputeDigest(), generations.ListMissingEndorsers(), installedGenerations[0].ComputeDigest())
	}
}

func TestEndorsementNamesTheNextStep(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	var keeperOutput, tallyOutput strings.Builder
	assert.RequireNoError(t, EndorseSuccessor(t.Context(), &keeperOutput, s.keeperB, s.path))
	assert.ExpectText(t, keeperOutput.String(), "Pass that file to the next keeper")
	assert.RequireNoError(t, EndorseSuccessor(t.Context(), &tallyOutput, s.tally, s.path))
	assert.ExpectText(t, tallyOutput.String(), "Give that file to each new collector")
}
