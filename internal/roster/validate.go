package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/unicode/norm"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/textfile"
)

// Limits of a roster.
const (
	MaxRelayCount = 300_000
	// MaxNameBytes applies to relay names and operators.
	MaxNameBytes = 128
	// MaxTotalWeight keeps every sum of weights exact in a float64.
	MaxTotalWeight = 1_000_000_000_000_000
)

// defect is an error of Relays[index]. If that conflicts with another relay, otherIndex differs from index.
type defect struct {
	kind              errorKind
	index, otherIndex int
	cause             error
}

// Validate checks the limits and the canonical form. It is safe on any decoded value.
func (r *Roster) Validate() error {
	if err := r.validateLength(); err != nil {
		return err
	}
	for first := range r.findDefects {
		return fmt.Errorf("relay at index %d: %w", first.index, first.cause)
	}
	return r.validateWeights()
}

func (r *Roster) validateLength() error {
	if r == nil || len(r.Relays) == 0 {
		return errors.New("roster lists no relay")
	}
	if len(r.Relays) > MaxRelayCount {
		return fmt.Errorf("roster lists %d relays, more than the limit of %d", len(r.Relays), MaxRelayCount)
	}
	return nil
}

// findDefects yields the defects of the relays in their order.
func (r *Roster) findDefects(yield func(defect) bool) {
	var keyIndexes []int
	var group sync.WaitGroup
	group.Go(func() {
		keyIndexes = indexEqualKeys(len(r.Relays), func(index int) identity.PublicKey { return r.Relays[index].PublicKey })
	})
	operatorIndexes := indexSpellings(len(r.Relays), func(index int) string { return r.Relays[index].Operator })
	group.Wait()
	isStopped := false
	for index := 0; index < len(r.Relays) && !isStopped; index++ {
		relay := &r.Relays[index]
		report := func(kind errorKind, otherIndex int, cause error) {
			isStopped = isStopped || !yield(defect{kind, index, otherIndex, cause})
		}
		relay.visitDefects(func(kind errorKind, cause error) { report(kind, index, cause) })
		if index > 0 && relay.Name != "" {
			if err := validateOrder(r.Relays[index-1].Name, relay.Name); err != nil {
				report(duplicateNames, index-1, err)
			}
		}
		if other := keyIndexes[index]; other != index {
			report(duplicateKeys, other, fmt.Errorf("duplicate public_key: %.128q has the key of %.128q", relay.Name, r.Relays[other].Name))
		}
		// Two spellings of one operator would understate the largest operator, and with it the noise.
		if spelling := r.Relays[operatorIndexes[index]].Operator; spelling != relay.Operator {
			report(respelledOperators, operatorIndexes[index], fmt.Errorf(
				"operator %.128q differs from %.128q only by letter case or spaces: use one spelling", relay.Operator, spelling))
		}
	}
}

func (r *Relay) visitDefects(visit func(errorKind, error)) {
	if err := validateName(r.Name); err != nil {
		visit(invalidNames, fmt.Errorf("name %w", err))
	}
	if err := validateName(r.Operator); err != nil {
		kind := invalidOperators
		if r.Operator == "" {
			kind = missingOperators
		}
		visit(kind, fmt.Errorf("operator %w", err))
	}
	if !r.Roles.isCanonical() {
		visit(invalidRoles, errInvalidRoles)
	}
	isRedundant := func(w RoleWeight) bool { return w.Role == Common || !r.HasRole(w.Role) || w.Weight == r.Weight }
	if !r.RoleWeights.isCanonical() || slices.ContainsFunc(r.RoleWeights, isRedundant) {
		visit(invalidWeights, errors.New("role weights are out of order, or one has no effect"))
	}
}

// isPlainName reports whether name is visible ASCII with single spaces between its words, which needs no further check.
func isPlainName(name string) bool {
	previous := byte(' ')
	for _, character := range []byte(name) {
		if character < ' ' || character > '~' || character == ' ' && previous == ' ' {
			return false
		}
		previous = character
	}
	return previous != ' ' && len(name) <= MaxNameBytes
}

func foldOperator(operator string) string {
	return strings.ReplaceAll(strings.ToLower(operator), " ", "")
}

func validateName(name string) error {
	if isPlainName(name) {
		return nil
	}
	if err := textfile.ValidateName(name, MaxNameBytes); err != nil {
		return err
	}
	isNormalized := norm.NFC.QuickSpanString(name) == len(name) || norm.NFC.IsNormalString(name)
	if !isNormalized || strings.Contains(name, "  ") {
		return fmt.Errorf("%q has repeated spaces or is not in Unicode normalization form C", name)
	}
	return nil
}

func validateOrder(previousName, name string) error {
	switch order := CompareNames(previousName, name); {
	case order == 0:
		return fmt.Errorf("duplicate name %.128q", name)
	case order > 0:
		return fmt.Errorf("name %.128q must precede %.128q", name, previousName)
	}
	return nil
}

func validateRoleCount(roleCount int) error {
	if roleCount > MaxRoleCount {
		return fmt.Errorf("roster has %d roles, more than the limit of %d", roleCount, MaxRoleCount)
	}
	return nil
}

// validateWeights requires a positive weight for each listed role, because coverage divides by it.
func (r *Roster) validateWeights() error {
	roles := r.listWeightedRoles()
	if err := validateRoleCount(len(roles) - 1); err != nil {
		return err
	}
	canonical := collectWeights(roles, func(role Role) uint64 {
		weight, _ := r.UnlistedWeights.FindWeight(role)
		return weight
	})
	if r.UnlistedWeights != nil && !slices.Equal(r.UnlistedWeights, canonical) {
		return errors.New("unlisted weights are not in canonical form")
	}
	for _, role := range roles {
		switch listed, _ := r.SumWeights(role); {
		case r.exceedsWeightLimit(role):
			return fmt.Errorf("total %s exceeds the limit of %d", role.FormatWeightHeading(), uint64(MaxTotalWeight))
		case listed > 0:
		case role == Common:
			return errors.New("every relay has weight 0")
		case slices.ContainsFunc(r.Relays, func(relay Relay) bool { return relay.HasRole(role) }):
			return fmt.Errorf("every relay with role %s has weight 0", role)
		}
	}
	return nil
}

// exceedsWeightLimit reports whether the weights of role in and outside the roster add up to more than MaxTotalWeight.
func (r *Roster) exceedsWeightLimit(role Role) bool {
	unlisted, _ := r.UnlistedWeights.FindWeight(role)
	// Unlike an integer, a float64 cannot overflow, and it is exact up to the limit.
	total := float64(unlisted)
	for index := range r.Relays {
		total += float64(r.Relays[index].GetWeight(role))
	}
	return total > MaxTotalWeight
}
