package ledger

import (
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
)

// LoadBlockedRelays returns the relays that the result of round id lists as blocked. isFound is false if that must be fetched again.
func (l *Ledger) LoadBlockedRelays(id protocol.RoundID) (keys []identity.PublicKey, isFound bool) {
	result := l.loadResult(id)
	if result == nil {
		return nil, false
	}
	for index, inclusion := range result.Proposal.Inclusions {
		if inclusion == protocol.Blocked {
			keys = append(keys, result.Roster.Relays[index].PublicKey)
		}
	}
	return keys, true
}
