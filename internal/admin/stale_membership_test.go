package admin

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// newSuccessionWithUnknownAddresses returns a proposal whose addresses for keeper-a are in no file of that keeper.
func newSuccessionWithUnknownAddresses(t *testing.T) (s *succession, proposed []string) {
	s = newSuccession(t)
	chain := s.loadChain(s.path)
	entry := &chain[1].Keepers[0]
	entry.OtherAddresses = []string{"proposed:1"}
	assert.RequireNoError(t, config.WriteNetwork(s.path, chain))
	assert.RequireNoError(t, s.keeperA.InstallMembership(network.SignMembership(configtest.NewKey(1), 2, []string{entry.Address, "installed:1"})))
	return s, entry.ListAddresses()
}

func TestRestoredKeeperEndorsesTheAddressesThatOtherCollectorsReport(t *testing.T) {
	s, proposed := newSuccessionWithUnknownAddresses(t)
	t.Cleanup(func() { knownMembership = nil })
	knownMembership = network.SignMembership(configtest.NewKey(2), 3, proposed)
	assert.ExpectError(t, s.endorse(s.keeperA), "would stay")
	knownMembership = network.SignMembership(configtest.NewKey(1), 3, proposed)
	assert.RequireNoError(t, s.endorse(s.keeperA))
}

// The proposal has the addresses of version 1, which v0.2.0 has replaced without recording them.
func TestNodeChangeBeforeTheUpgradeDoesNotPreventAnEndorsement(t *testing.T) {
	s, _ := newSuccessionWithUnknownAddresses(t)
	knownissue.ExpectFailure(t, "stale-membership-refuses-endorse", s.endorse(s.keeperA))
}
