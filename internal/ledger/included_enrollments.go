package ledger

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// loadResult returns the result of a round whose entry has one, or nil if that must be fetched again.
func (l *Ledger) loadResult(id protocol.RoundID) *protocol.Result {
	data, found := l.loadOutcomeFile(ResultDirectory, id)
	if !found {
		return nil
	}
	result := new(protocol.Result)
	if err := codec.Decode(data, result); err != nil {
		l.env.Exit(fmt.Errorf("stored result of round %s: %w", id, err))
	}
	return result
}

// IncludedRelay is a relay of a result, with its index in the roster.
type IncludedRelay struct {
	Index      int
	Enrollment codec.Digest
}

// IncludedSet holds the included relays of a result with the given descriptor.
type IncludedSet struct {
	Descriptor codec.Digest
	Relays     map[identity.PublicKey]IncludedRelay
}

// LoadIncludedSet returns the set of a round whose entry has a result, or nil if that must be fetched again.
func (l *Ledger) LoadIncludedSet(id protocol.RoundID) *IncludedSet {
	result := l.loadResult(id)
	if result == nil {
		return nil
	}
	digests := result.Proposal.ListEnrollments()
	relays := make(map[identity.PublicKey]IncludedRelay, len(digests))
	for index, inclusion := range result.Proposal.Inclusions {
		if inclusion == protocol.Included {
			relays[result.Roster.Relays[index].PublicKey] = IncludedRelay{index, digests[len(relays)]}
		}
	}
	return &IncludedSet{result.Proposal.Descriptor, relays}
}
