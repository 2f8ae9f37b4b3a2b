package roster

import (
	"fmt"
	"math"
)

// ChangeLimits bounds how a roster differs from a baseline. Each is a fraction from 0 to 1, and all but
// NewOperators apply separately to all relays, to the guards and to the exits.
type ChangeLimits struct {
	// Added and Removed are fractions of the baseline's relays. A relay is its public key, so a new key is both, and a
	// relay that gains or loses a role is added to or removed from that role.
	Added, Removed float64
	// Changed is for the relays that have another name, operator or set of roles.
	Changed float64
	// NewOperators is a fraction of the baseline's operators.
	NewOperators float64
	// MovedWeight is the share of the listed weight that has moved between relays, or into or out of the roster.
	// Without unlisted weight, it is the total variation distance.
	MovedWeight float64
}

// roundingTolerance lets a change that equals its limit pass despite floating-point error.
const roundingTolerance = 1e-9

// ListExcesses describes each change from baseline to proposed that exceeds its limit. Both must be valid.
func (l ChangeLimits) ListExcesses(baseline, proposed *Roster) (excesses []string) {
	checkCount := func(count, total int, subject, key string, limit float64) {
		if allowed := int(limit*float64(total) + roundingTolerance); count > allowed {
			excesses = append(excesses, fmt.Sprintf("%s: %d, but %s allows %d", subject, count, key, allowed))
		}
	}
	for _, group := range []struct {
		role Role
		name string
	}{{0, "relays"}, {Guard, "guards"}, {Exit, "exits"}} {
		before, after := baseline.selectRole(group.role), proposed.selectRole(group.role)
		keptCount, changedCount, movedWeight := compareRelays(before, after, group.role)
		total := len(before.Relays)
		checkCount(len(after.Relays)-keptCount, total, "added "+group.name, "max_added_fraction", l.Added)
		checkCount(total-keptCount, total, "removed "+group.name, "max_removed_fraction", l.Removed)
		checkCount(changedCount, total, "changed "+group.name, "max_changed_fraction", l.Changed)
		if movedWeight > l.MovedWeight+roundingTolerance {
			excesses = append(excesses, fmt.Sprintf("moved weight of %s: %.4g, but max_moved_weight_fraction is %g", group.name, movedWeight, l.MovedWeight))
		}
	}
	oldOperators, newOperators := baseline.collectOperators(), proposed.collectOperators()
	for operator := range oldOperators {
		delete(newOperators, operator)
	}
	checkCount(len(newOperators), len(oldOperators), "new operators", "max_new_operator_fraction", l.NewOperators)
	return excesses
}

// selectRole returns the relays that have role, or all for the empty set.
func (r *Roster) selectRole(role Role) *Roster {
	selected := &Roster{UnlistedWeights: r.UnlistedWeights}
	for _, relay := range r.Relays {
		if relay.Roles&role == role {
			selected.Relays = append(selected.Relays, relay)
		}
	}
	return selected
}

func (r *Roster) collectOperators() map[string]bool {
	operators := map[string]bool{}
	for _, relay := range r.Relays {
		operators[relay.Operator] = true
	}
	return operators
}

// sumNetworkWeight returns the weight of role in and outside the roster, or at least 1, and the roster's share of it.
func (r *Roster) sumNetworkWeight(role Role) (total, listedShare float64) {
	listed, unlisted := r.SumWeights(role)
	total = float64(max(listed+unlisted, 1))
	return total, float64(listed) / total
}

// compareRelays counts the relays that are in both rosters, and those of them that differ in more than their weight.
func compareRelays(before, after *Roster, role Role) (keptCount, changedCount int, movedWeight float64) {
	if len(before.Relays)+len(after.Relays) == 0 {
		return 0, 0, 0
	}
	indexes := before.IndexByKey()
	oldTotal, oldShare := before.sumNetworkWeight(role)
	newTotal, newShare := after.sumNetworkWeight(role)
	keptWeight := 0.0
	for _, relay := range after.Relays {
		index, isKept := indexes[relay.PublicKey]
		if !isKept {
			continue
		}
		keptCount++
		old := before.Relays[index]
		if old.Name != relay.Name || old.Operator != relay.Operator || old.Roles != relay.Roles {
			changedCount++
		}
		keptWeight += math.Min(float64(old.GetWeight(role))/oldTotal, float64(relay.GetWeight(role))/newTotal)
	}
	// Estimates are inversely proportional to the roster's share, so a fall from 10% to 5% counts like one from 100% to 50%.
	return keptCount, changedCount, 1 - keptWeight/max(oldShare, newShare)
}
