package admin

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// newPartlyEndorsedSuccession returns a network in which keeper-b runs and has not endorsed its removal. The other collectors
// have installed the file, and the tally has stopped.
func newPartlyEndorsedSuccession(t *testing.T) *succession {
	s := newSuccession(t)
	assert.RequireNoError(t, s.endorse(s.keeperA))
	assert.RequireNoError(t, errors.Join(s.install(s.keeperA, s.path), s.install(s.tally, s.path)))
	s.startIncomingKeeper()
	delete(runningNodes, configtest.NewChain()[0].Tally.Address)
	return s
}

func TestNewTallyDropsNoSuccessorThatWasInstalledAfterAnEndorsement(t *testing.T) {
	s := newPartlyEndorsedSuccession(t)
	_, err := s.proposeNewTally()
	assert.ExpectError(t, err, "propose the next change after that")
	s.now = proposalTime.AddDate(0, 0, 9)
	assert.RequireNoError(t, s.install(s.keeperA, s.expectProposedGeneration(3)))
}

func TestProposalOfAKeeperThatLacksAnInstalledSuccessorDoesNotDropIt(t *testing.T) {
	s := newPartlyEndorsedSuccession(t)
	var violation error
	if path, err := s.proposeNewTallyAt(s.keeperB); err == nil && s.install(s.keeperA, path) == nil {
		violation = errors.New("keeper-a has dropped a successor that the tally has installed")
	}
	knownissue.ExpectFailure(t, "new-tally-drops-partly-endorsed-successor", violation)
}
