package roster

import (
	"fmt"
	"math"

	"github.com/kalvane/kalcount/internal/identity"
)

// ChangeLimits bounds how a roster differs from a baseline. Each is a fraction from 0 to 1, and
// applies separately to all relays and to those of each role.
type ChangeLimits struct {
	// Added and Removed are fractions of the baseline's relays. A relay is its public key, so a new key is both, and a
	// relay that gains or loses a role is added to or removed from that role.
	Added, Removed float64
	// Changed is for the relays that have another name, operator or set of roles.
	Changed float64
	// NewOperators is for the operators that the baseline lacks, as a fraction of those that have such relays in it.
	NewOperators float64
	// MovedWeight is the share of the listed weight that has moved between relays, or into or out of the roster.
	// Without unlisted weight, it is the total variation distance.
	MovedWeight float64
}

// roundingTolerance lets a change that equals its limit pass despite floating-point error.
const roundingTolerance = 1e-9

// ListExcesses describes each change from baseline to proposed that exceeds its limit. Changes of names, roles and weights
// count from reference instead, which is baseline or a later roster. All must be valid.
func (l ChangeLimits) ListExcesses(baseline, reference, proposed *Roster) (excesses []string) {
	checkCount := func(count, total int, subject, key string, limit float64) {
		if allowed := int(limit*float64(total) + roundingTolerance); count > allowed {
			excesses = append(excesses, fmt.Sprintf("%s: %d, but %s allows %d", subject, count, key, allowed))
		}
	}
	knownOperators := baseline.collectOperators()
	for _, role := range ListComparedRoles(baseline, proposed) {
		group := role.FormatNoun() + "s"
		cumulative := ComputeChange(baseline, proposed, role)
		recent := ComputeChange(reference, proposed, role)
		checkCount(cumulative.AddedCount, cumulative.OldCount, "added "+group, "max_added_fraction", l.Added)
		checkCount(cumulative.RemovedCount, cumulative.OldCount, "removed "+group, "max_removed_fraction", l.Removed)
		checkCount(recent.ChangedCount, recent.OldCount, "changed "+group, "max_changed_fraction", l.Changed)
		// The largest operator sets the noise, so a signer must not split it step by step.
		checkCount(cumulative.ReassignedCount, cumulative.OldCount, group+" with another operator", "max_changed_fraction", l.Changed)
		if recent.MovedWeight > l.MovedWeight+roundingTolerance {
			excesses = append(excesses, fmt.Sprintf("moved weight of %s: %.4g, but max_moved_weight_fraction is %g", group, recent.MovedWeight, l.MovedWeight))
		}
		oldOperators, newOperators := baseline.collectRoleOperators(role), proposed.collectRoleOperators(role)
		for operator := range knownOperators {
			delete(newOperators, operator)
		}
		checkCount(len(newOperators), len(oldOperators), "new operators of "+group, "max_new_operator_fraction", l.NewOperators)
	}
	return excesses
}

// ListComparedRoles returns Common and each role of either roster.
func ListComparedRoles(before, after *Roster) []Role {
	return append([]Role{Common}, before.CollectRoles().Union(after.CollectRoles()).List()...)
}

func (r *Roster) countRole(role Role) (relayCount int) {
	for index := range r.Relays {
		if r.Relays[index].HasRole(role) {
			relayCount++
		}
	}
	return relayCount
}

func (r *Roster) collectOperators() map[string]bool { return r.collectRoleOperators(Common) }

func (r *Roster) collectRoleOperators(role Role) map[string]bool {
	operators := map[string]bool{}
	for _, relay := range r.Relays {
		if relay.HasRole(role) {
			operators[relay.Operator] = true
		}
	}
	return operators
}

// sumNetworkWeight returns the weight of role in and outside the roster, or at least 1, and the roster's share of it.
func (r *Roster) sumNetworkWeight(role Role) (total, listedShare float64) {
	listed, unlisted := r.SumWeights(role)
	total = float64(max(listed+unlisted, 1))
	return total, float64(listed) / total
}

// Change is how the relays of one role differ between two rosters. A relay is its public key.
type Change struct {
	OldCount, AddedCount, RemovedCount int
	// ChangedCount is for another name, operator or set of roles, and ReassignedCount for another operator.
	ChangedCount, ReassignedCount int
	// MovedWeight is as in ChangeLimits.
	MovedWeight float64
}

// ComputeChange compares the relays that have role.
func ComputeChange(before, after *Roster, role Role) Change {
	change := Change{OldCount: before.countRole(role), AddedCount: after.countRole(role)}
	change.RemovedCount = change.OldCount
	if change.OldCount+change.AddedCount == 0 {
		return change
	}
	indexes := indexEqualKeys(len(before.Relays)+len(after.Relays), func(index int) identity.PublicKey {
		if index < len(before.Relays) {
			return before.Relays[index].PublicKey
		}
		return after.Relays[index-len(before.Relays)].PublicKey
	})[len(before.Relays):]
	oldTotal, oldShare := before.sumNetworkWeight(role)
	newTotal, newShare := after.sumNetworkWeight(role)
	keptWeight := 0.0
	for position, relay := range after.Relays {
		index := indexes[position]
		if index >= len(before.Relays) || !relay.HasRole(role) || !before.Relays[index].HasRole(role) {
			continue
		}
		change.AddedCount--
		change.RemovedCount--
		old := before.Relays[index]
		if old.Name != relay.Name || old.Operator != relay.Operator || old.Roles != relay.Roles {
			change.ChangedCount++
		}
		if old.Operator != relay.Operator {
			change.ReassignedCount++
		}
		keptWeight += math.Min(float64(old.GetWeight(role))/oldTotal, float64(relay.GetWeight(role))/newTotal)
	}
	// Estimates are inversely proportional to the roster's share, so a fall from 10% to 5% counts like one from 100% to 50%.
	change.MovedWeight = max(0, 1-keptWeight/max(oldShare, newShare))
	return change
}
