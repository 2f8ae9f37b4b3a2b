package admin

import (
	"io"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/network"
)

func TestSuccessorIsRefusedIfItsNewAddressesWouldNotApply(t *testing.T) {
	one, two, three := []string{"a:1"}, []string{"a:1", "b:1"}, []string{"a:1", "b:1", "c:1"}
	for name, test := range map[string]struct {
		installed, signed, proposed []string
		isRefused                   bool
	}{
		"fewer addresses, new":        {two, nil, []string{"new:1"}, true},
		"fewer addresses, listed":     {three, nil, one, true},
		"as many addresses":           {two, nil, []string{"new:1", "new:2"}, false},
		"more addresses":              {two, nil, three, false},
		"membership, node 0 moves":    {one, three, []string{"new:1"}, true},
		"membership, node 1 moves":    {one, three, []string{"a:1", "new:1", "c:1"}, true},
		"membership, equal addresses": {one, three, three, false},
		"membership, no change":       {one, three, one, false},
	} {
		t.Run(name, func(t *testing.T) {
			cfg, chain := configtest.NewNode(t, config.Keeper, 1), configtest.NewChain()
			chain[0].Keepers[0].Address, chain[0].Keepers[0].OtherAddresses = test.installed[0], test.installed[1:]
			assert.RequireNoError(t, config.WriteNetwork(cfg.Network, chain))
			if test.signed != nil {
				assert.RequireNoError(t, cfg.InstallMembership(network.SignMembership(configtest.NewKey(1), 1, test.signed)))
			}
			entry := newKeeperEntry("keeper-a", 1)
			entry.Address, entry.OtherAddresses = test.proposed[0], test.proposed[1:]
			proposal := Proposal{Entries: []config.Entry{entry, newKeeperEntry("keeper-c", 3)}, RoundsAhead: MinRoundsAhead}
			proposalErr := ProposeSuccessor(t.Context(), io.Discard, cfg, t.TempDir()+"/next.toml", proposal, proposalTime)

			path := proposeReplacementOfKeeperB(t, cfg)
			chain, err := config.LoadNetwork(path)
			assert.RequireNoError(t, err)
			chain[1].Keepers[0] = entry.Collector
			assert.RequireNoError(t, config.WriteNetwork(path, chain))
			for _, err := range []error{proposalErr, EndorseSuccessor(t.Context(), io.Discard, cfg, path, proposalTime.AddDate(0, 0, -2))} {
				if test.isRefused {
					assert.ExpectError(t, err, "would stay")
				} else {
					assert.RequireNoError(t, err)
				}
			}
		})
	}
}
