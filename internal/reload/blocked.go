package reload

import (
	"bytes"
	"slices"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
)

// addBlockedRelays reads blocked_relays from the present file of a tally. The list is nil only if the file omits the key.
func addBlockedRelays(settings *node.Settings, started *config.Config) error {
	if started.Role != config.Tally {
		return nil
	}
	cfg, err := config.Load(started.Path)
	if err != nil {
		return err
	}
	slices.SortFunc(cfg.BlockedRelays, func(a, b identity.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	settings.BlockedRelays = slices.Compact(cfg.BlockedRelays)
	return nil
}
