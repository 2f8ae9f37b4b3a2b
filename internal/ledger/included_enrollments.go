package ledger

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// LoadIncludedEnrollments returns the enrollment digest of each included relay, for a round whose entry has a result.
// isLoaded is false if the result must be fetched again.
func (l *Ledger) LoadIncludedEnrollments(id protocol.RoundID) (enrollments map[identity.PublicKey]codec.Digest, isLoaded bool) {
	data, found := l.loadOutcomeFile(resultDirectory, id)
	if !found {
		return nil, false
	}
	var result protocol.Result
	if err := codec.Decode(data, &result); err != nil {
		l.env.Exit(fmt.Errorf("stored result of round %s: %w", id, err))
	}
	digests := result.Proposal.ListEnrollments()
	enrollments = make(map[identity.PublicKey]codec.Digest, len(digests))
	for index, inclusion := range result.Proposal.Inclusions {
		if inclusion == protocol.Included {
			enrollments[result.Roster.Relays[index].PublicKey], digests = digests[0], digests[1:]
		}
	}
	return enrollments, true
}
