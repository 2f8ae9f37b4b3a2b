package protocol

import (
	"errors"
	"fmt"
	"weak"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

// firstWithholdingFormat is the first format in which a role below its threshold does not prevent the result.
const firstWithholdingFormat = 4

// cachedThresholds is the result of privacy.ComputeThresholds for a round's measurement and relays.
type cachedThresholds struct {
	// relays is weak, because the Round of an aborted round outlives its roster.
	relays     weak.Pointer[roster.Roster]
	thresholds []privacy.Threshold
	err        error
}

// GetThresholds is privacy.ComputeThresholds, computed once for repeated calls with the same immutable relays.
func (r *Round) GetThresholds(relays *roster.Roster) ([]privacy.Threshold, error) {
	cached := r.thresholds.Load()
	if cached == nil || cached.relays.Value() != relays {
		cached = &cachedThresholds{relays: weak.Make(relays)}
		cached.thresholds, cached.err = privacy.ComputeThresholdsOfFormat(r.GetFormatVersion(), &r.Measurement, relays)
		r.thresholds.Store(cached)
	}
	return cached.thresholds, cached.err
}

// CheckAllThresholds checks that each segment has enough included relays.
func (r *Round) CheckAllThresholds(relays *roster.Roster, inclusions []Inclusion) error {
	if len(inclusions) != len(relays.Relays) {
		return fmt.Errorf("proposal covers %d relays, but the roster has %d", len(inclusions), len(relays.Relays))
	}
	thresholds, err := r.GetThresholds(relays)
	if err != nil {
		return err
	}
	included := make([]bool, len(inclusions))
	for index, inclusion := range inclusions {
		included[index] = inclusion == Included
	}
	return privacy.CheckIncluded(&r.Measurement, relays, thresholds, included)
}

// CheckInclusions checks that inclusions give a result: the common segment has enough relays, and not every statistic and
// distinct count is withheld.
func (r *Round) CheckInclusions(relays *roster.Roster, inclusions []Inclusion) error {
	err := r.CheckAllThresholds(relays, inclusions)
	if errors.Is(err, privacy.ErrTooFewIncluded) && r.SelectWithheldRoles(relays, inclusions) != "" {
		return nil
	}
	return err
}

// SelectWithheldRoles returns the roles whose totals would cover too few relays, or none if inclusions give no result.
// inclusions has one element per relay.
func (r *Round) SelectWithheldRoles(relays *roster.Roster, inclusions []Inclusion) roster.RoleSet {
	if r.Version < firstWithholdingFormat {
		return ""
	}
	// A roster without thresholds gives no result.
	thresholds, _ := r.GetThresholds(relays)
	included := privacy.CountRoleSets(relays, func(relayIndex int) bool { return inclusions[relayIndex] == Included })
	withheld, _ := privacy.SelectWithheldRoles(&r.Measurement, thresholds, included.CountByRole(), included)
	return withheld
}

func countIncluded(relays *roster.Roster, inclusions []Inclusion) privacy.SliceCounts {
	return privacy.CountIncluded(relays, func(relayIndex int) bool { return inclusions[relayIndex] == Included })
}
