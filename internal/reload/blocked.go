package reload

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/privacy"
)

// addBlockedRelays reads blocked_relays from the present file of a tally. It refuses a list with which an approved roster
// could not meet the thresholds of the latest measurement.
func addBlockedRelays(settings *node.Settings, started *config.Config) error {
	if started.Role != config.Tally {
		return nil
	}
	cfg, err := config.Load(started.Path)
	if err != nil || len(cfg.BlockedRelays) == 0 {
		return err
	}
	compareKeys := func(a, b identity.PublicKey) int { return bytes.Compare(a[:], b[:]) }
	slices.SortFunc(cfg.BlockedRelays, compareKeys)
	settings.BlockedRelays = slices.Compact(cfg.BlockedRelays)
	if len(settings.Measurements) == 0 {
		return nil
	}
	latest := settings.Measurements[len(settings.Measurements)-1].Content
	for _, approved := range settings.Rosters {
		relays := approved.Content.Roster
		thresholds, err := privacy.ComputeThresholds(latest, relays)
		if err != nil {
			continue // No round uses these two files together.
		}
		isIncluded := make([]bool, len(relays.Relays))
		for index := range relays.Relays {
			isIncluded[index] = !slices.Contains(settings.BlockedRelays, relays.Relays[index].PublicKey)
		}
		if err := privacy.CheckIncluded(latest, relays, thresholds, isIncluded); err != nil {
			return fmt.Errorf("%s: blocked_relays makes the thresholds unreachable: %w", cfg.Path, err)
		}
	}
	return nil
}
