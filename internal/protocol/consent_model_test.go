package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The model has two proposals with different commitments. Their tallies share no state and have no clocks, so it covers copies that
// run at once, and runs in sequence with any disks. Each honest relay is in any of the proposals, and consents to at most one,
// whether that includes it or not. Colluding relays consent to both, and each proposal includes any number of them.
const maxModelRelayCount = 8

// modelRelay is an honest relay. consent is the index of a proposal, or -1.
type modelRelay struct {
	isIncluded [2]bool
	consent    int
}

// consentRule has the signature of countMissingConsents.
type consentRule func(all privacy.Threshold, inclusions []protocol.Inclusion, hasConsented []bool) int

// countMissingConsents is the product's rule. One byte has the bits of maxModelRelayCount relays.
func countMissingConsents(all privacy.Threshold, inclusions []protocol.Inclusion, hasConsented []bool) int {
	var consentBits byte
	for index, isSet := range hasConsented {
		if isSet {
			consentBits |= 1 << index
		}
	}
	return protocol.CountMissingConsents(all, protocol.ListIncludedBits(inclusions), []byte{consentBits})
}

// visitHonestRelays calls visit for each multiset that extends relays by count of the kinds from firstKind on.
func visitHonestRelays(relays []modelRelay, count, firstKind int, visit func([]modelRelay)) {
	if count == 0 {
		visit(relays)
	}
	for kind := firstKind; kind < 12 && count > 0; kind++ {
		visitHonestRelays(append(relays, modelRelay{[2]bool{kind&1 != 0, kind&2 != 0}, kind/4 - 1}), count-1, kind, visit)
	}
}

// canSignProposal reports whether rule admits the proposal with some number of included colluding relays, and counts its consents.
func canSignProposal(rule consentRule, all privacy.Threshold, honest []modelRelay, proposalIndex int) (canSign bool, consentCount int) {
	inclusions, hasConsented := make([]protocol.Inclusion, all.ListedCount), slices.Repeat([]bool{true}, all.ListedCount)
	includedCount, consentCount := 0, all.ColludingCount
	for index, relay := range honest {
		if relay.isIncluded[proposalIndex] {
			inclusions[index] = protocol.Included
			includedCount = includedCount + 1
		}
		hasConsented[index] = relay.consent == proposalIndex
		if hasConsented[index] {
			consentCount++
		}
	}
	for index := len(honest); ; index, includedCount = index+1, includedCount+1 {
		if canSign = includedCount >= all.MinIncludedCount && rule(all, inclusions, hasConsented) == 0; canSign || index == all.ListedCount {
			return canSign, consentCount
		}
		inclusions[index] = protocol.Included
	}
}

// searchConsentModel returns an error if rule can sign both proposals, unless they share no honest relay, neither has a quorum, and
// two sets of the least size fit into the roster with only colluding relays in common.
func searchConsentModel(rule consentRule) (violation error) {
	for listedCount := 4; listedCount <= maxModelRelayCount; listedCount++ {
		for colludingCount := 1; colludingCount <= listedCount-3; colludingCount++ {
			for minIncludedCount := colludingCount + 3; minIncludedCount <= listedCount && violation == nil; minIncludedCount++ {
				all := privacy.Threshold{ListedCount: listedCount, ColludingCount: colludingCount, MinIncludedCount: minIncludedCount}
				visitHonestRelays(nil, listedCount-colludingCount, 0, func(honest []modelRelay) {
					canSignFirst, consentCount := canSignProposal(rule, all, honest, 0)
					if !canSignFirst {
						return
					}
					sharesRelay := slices.ContainsFunc(honest, func(relay modelRelay) bool { return relay.isIncluded[0] && relay.isIncluded[1] })
					isForbidden := sharesRelay || consentCount >= protocol.ComputeConsentQuorum(all) || 2*minIncludedCount > listedCount+colludingCount
					if canSignSecond, _ := canSignProposal(rule, all, honest, 1); canSignSecond && isForbidden {
						violation = fmt.Errorf("both drafts are signed with %+v and the honest relays %+v", all, honest)
					}
				})
			}
		}
	}
	return violation
}

func countConsents(hasConsented []bool) int {
	return len(slices.DeleteFunc(slices.Clone(hasConsented), func(value bool) bool { return !value }))
}

// acceptConsentCount returns the product's rule, which also signs with getCount consents.
func acceptConsentCount(getCount func(privacy.Threshold) int) consentRule {
	return func(all privacy.Threshold, inclusions []protocol.Inclusion, hasConsented []bool) int {
		return min(countMissingConsents(all, inclusions, hasConsented), max(getCount(all)-countConsents(hasConsented), 0))
	}
}

func TestConsentModelIsolatesNoRelay(t *testing.T) {
	if err := searchConsentModel(countMissingConsents); err != nil {
		t.Fatal(err)
	}
	for defect, rule := range map[string]consentRule{
		"no consent":                acceptConsentCount(func(privacy.Threshold) int { return 0 }),
		"consents of the threshold": acceptConsentCount(func(all privacy.Threshold) int { return all.MinIncludedCount }),
		"quorum is one less":        acceptConsentCount(func(all privacy.Threshold) int { return protocol.ComputeConsentQuorum(all) - 1 }),
		"quorum ignores small sets": acceptConsentCount(func(all privacy.Threshold) int { return (all.ListedCount+all.ColludingCount)/2 + 1 }),
		"one consent may be missing": func(all privacy.Threshold, inclusions []protocol.Inclusion, hasConsented []bool) int {
			return max(countMissingConsents(all, inclusions, hasConsented)-1, 0)
		},
	} {
		if searchConsentModel(rule) == nil {
			t.Errorf("the search finds no violation with the defect %q", defect)
		}
	}
}
