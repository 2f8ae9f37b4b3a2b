package roster

import (
	"errors"
	"fmt"
	"strings"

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

// relayError is a defect of Relays[index]. If it conflicts with another relay, otherIndex differs from index.
type relayError struct {
	index, otherIndex int
	cause             error
}

func (e *relayError) Error() string { return fmt.Sprintf("relay at index %d: %v", e.index, e.cause) }

// Validate checks the limits and the canonical form. It is safe on any decoded value.
func (r *Roster) Validate() error {
	if r == nil || len(r.Relays) == 0 {
		return errors.New("roster lists no relay")
	}
	if len(r.Relays) > MaxRelayCount {
		return fmt.Errorf("roster lists %d relays, more than the limit of %d", len(r.Relays), MaxRelayCount)
	}
	indexByKey := make(map[identity.PublicKey]int32, len(r.Relays))
	indexByOperator := make(map[string]int32, len(r.Relays)/2)
	for index := range r.Relays {
		relay := &r.Relays[index]
		if err := relay.validate(); err != nil {
			return &relayError{index, index, err}
		}
		if index > 0 {
			if err := validateOrder(r.Relays[index-1].Name, relay.Name); err != nil {
				return &relayError{index, index - 1, err}
			}
		}
		if other, isListed := indexByKey[relay.PublicKey]; isListed {
			return &relayError{index, int(other), fmt.Errorf("duplicate public_key: %q has the key of %q", relay.Name, r.Relays[other].Name)}
		}
		indexByKey[relay.PublicKey] = int32(index)

		// Two spellings of one operator would understate the largest operator, and with it the noise.
		operator := foldOperator(relay.Operator)
		if other, isListed := indexByOperator[operator]; !isListed {
			indexByOperator[operator] = int32(index)
		} else if spelling := r.Relays[other].Operator; spelling != relay.Operator {
			return &relayError{index, int(other), fmt.Errorf(
				"operator %q differs from %q only by letter case or spaces: use one spelling", relay.Operator, spelling)}
		}
	}
	return r.validateWeights()
}

func (r *Relay) validate() error {
	if err := validateName(r.Name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	if err := validateName(r.Operator); err != nil {
		return fmt.Errorf("operator %w", err)
	}
	if r.Roles&^(Guard|Exit) != 0 {
		return fmt.Errorf("roles has unknown bits: %#x", uint8(r.Roles))
	}
	return nil
}

// isPlainName reports whether name is visible ASCII without capitals, which needs no further check or folding.
func isPlainName(name string) bool {
	for index := range len(name) {
		if character := name[index]; character <= ' ' || character > '~' || character != toLower(character) {
			return false
		}
	}
	return name != "" && len(name) <= MaxNameBytes
}

func foldOperator(operator string) string {
	if isPlainName(operator) {
		return operator
	}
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
		return fmt.Errorf("duplicate name %q", name)
	case order > 0:
		return fmt.Errorf("name %q must precede %q", name, previousName)
	}
	return nil
}

// validateWeights requires a positive weight for each listed role, because coverage divides by it.
func (r *Roster) validateWeights() error {
	var totalWeight uint64
	var listedRoles, weightedRoles Role
	for index := range r.Relays {
		relay := &r.Relays[index]
		if relay.Weight > MaxTotalWeight-totalWeight {
			return fmt.Errorf("total weight exceeds the limit of %d", uint64(MaxTotalWeight))
		}
		totalWeight += relay.Weight
		listedRoles |= relay.Roles
		if relay.Weight > 0 {
			weightedRoles |= relay.Roles
		}
	}
	if totalWeight == 0 {
		return errors.New("every relay has weight 0")
	}
	if roles := listedRoles &^ weightedRoles; roles != 0 {
		return fmt.Errorf("every relay with role %s has weight 0", roles)
	}
	return nil
}
