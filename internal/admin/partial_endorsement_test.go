package admin

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// keeper-b runs and does not endorse its removal, so the other collectors install the file.
func TestNewTallyDropsNoSuccessorThatWasInstalledAfterAnEndorsement(t *testing.T) {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	assert.RequireNoError(t, errors.Join(s.install(s.keeperA, s.path), s.install(s.tally, s.path)))
	s.startIncomingKeeper()
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	var violation error
	if path, err := s.proposeNewTally(); err == nil && s.install(s.keeperA, path) == nil {
		violation = errors.New("keeper-a has dropped a successor that the tally has installed")
	}
	knownissue.ExpectFailure(t, "new-tally-drops-partly-endorsed-successor", violation)
}
