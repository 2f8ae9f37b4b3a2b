package admin

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/succession"
)

// claimResult makes every running node claim a result of the first round of s.path, and returns that result.
func (s *testNetwork) claimResult() *protocol.Evidence {
	peers := nodetest.NewPeers(s.t)
	peers.Generations = s.loadGenerations(s.path)
	for keyNumber := range 5 {
		peers.Keys[configtest.NewKey(keyNumber).Public()] = configtest.NewKey(keyNumber)
	}
	start := peers.Generations.GetLatest().Start
	setForTest(s.t, &knownProgress, succession.Progress{Result: start})
	published := peers.BuildPublication(s.t, protocol.RoundID(start), protocoltest.Outcome{})
	return &protocol.Evidence{Round: published.Round.ID, Result: published.Encoded}
}

// The successor replaces keeper-b, and lacks every endorsement but that of keeper-a.
func TestNodeFetchesAnInstalledSuccessorOnlyWithAResultThatItHasSigned(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, errors.Join(s.endorse(s.keeperA), s.install(s.tally, s.path)))
	fetchSuccessors := func() {
		for _, cfg := range []*config.Config{s.keeperA, s.keeperB} {
			_, err := openNode(cfg).FetchSuccessors(configtest.NewGenerations()[0].Tally.ListEndpoints(), time.Second)
			assert.RequireNoError(t, err)
		}
	}
	result := s.claimResult()
	fetchSuccessors()
	s.expectGenerations(s.originalPath, s.keeperA, s.keeperB)
	setForTest(t, &knownResult, result)
	fetchSuccessors()
	s.expectGenerations(s.path, s.keeperA)
	s.expectGenerations(s.originalPath, s.keeperB)
}

// Both keepers have the committed successor, which the tally has replaced. keeper-b has a certificate of it.
func TestNodeReplacesASuccessorWithoutACertificateByOneWithItsResult(t *testing.T) {
	s := newSuccession(t)
	replacement, err := s.propose(s.tally, Proposal{Entries: []config.Entry{newKeeperEntry("keeper-d", 4)}})
	assert.RequireNoError(t, errors.Join(err, s.endorse(s.keeperA, s.keeperB, s.tally), s.install(s.keeperA, s.path), s.install(s.keeperB, s.path)))
	assert.RequireNoError(t, s.install(s.tally, replacement))
	storeResult(t, s.loadGenerations(s.path).GetLatest().Start, s.keeperB)
	committedPath := s.path
	s.path = replacement
	setForTest(t, &knownResult, s.claimResult())
	for _, cfg := range []*config.Config{s.keeperA, s.keeperB} {
		_, err := openNode(cfg).FetchSuccessors(configtest.NewGenerations()[0].Tally.ListEndpoints(), time.Second)
		assert.RequireNoError(t, err)
	}
	s.expectGenerations(replacement, s.keeperA)
	s.expectGenerations(committedPath, s.keeperB)
}

func TestRestoreKeepsAnInstalledSuccessorOnlyOnceItHasAResult(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, errors.Join(s.install(s.keeperA, s.path), s.install(s.tally, s.path)))
	backupPath := filepath.Join(t.TempDir(), "backup.tar.gz")
	assert.RequireNoError(t, backup.Create(s.keeperA, backupPath))
	stopNode(s.keeperA)
	commandTime = time.Unix(s.loadGenerations(s.path).GetLatest().Start+1, 0)
	result := s.claimResult()
	for _, expectedPath := range []string{s.originalPath, s.path} {
		restored, err := RestoreNode(t.Context(), io.Discard, backupPath, NodeOptions{Directory: filepath.Join(t.TempDir(), "restored")})
		assert.RequireNoError(t, err)
		s.expectGenerations(expectedPath, restored)
		setForTest(t, &knownResult, result)
	}
}

// Node 2 has been stopped since before the successor's first round, so only the other collectors have its result.
func TestReturningNodeKeepsASuccessorWhoseResultItLacks(t *testing.T) {
	k := newReplicatedKeeper(t)
	backupPath := k.createBackup()
	assert.RequireNoError(t, errors.Join(k.install(k.nodes[0], k.path), k.install(k.tally, k.path)))
	k.stopNodes(0, 1, 2)
	commandTime = time.Unix(k.loadGenerations(k.path).GetLatest().Start+1, 0)
	setForTest(t, &knownResult, k.claimResult())
	k.restoreNode(backupPath)
	k.startNodes(2)
	k.pollSiblings()
	k.expectGenerations(k.path, k.nodes[0], k.nodes[2])
}
