package failpoint

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
)

// holderSets tracks, on a tally node, the keepers that hold each relay's enrollment. A relay cannot tell when all do,
// because its confirmation needs only a majority.
type holderSets struct {
	mutex sync.Mutex
	// byRound holds one set per relay index.
	byRound map[protocol.RoundID][]holderSet
}

type holderSet struct {
	protocol.KeeperSet
	// forwardedAt is the time at which the first request with an answer was sent.
	forwardedAt time.Time
}

// observeTags reports the relays whose enrollment every keeper holds with this response.
func (i *Injector) observeTags(keeper identity.PublicKey, request *protocol.PartsRequest, response *protocol.PartsResponse, sentAt time.Time) {
	generation := i.settings.Generations.GetLatest()
	relays := i.settings.Rosters[0].Content
	var held []record.Confirmation
	keeperIndex := generation.FindKeeper(keeper)
	now := truetime.Now()
	i.holders.mutex.Lock()
	if i.holders.byRound[request.Round] == nil {
		i.holders.byRound[request.Round] = make([]holderSet, len(relays.Relays))
	}
	sets := i.holders.byRound[request.Round]
	for position, tag := range response.Tags {
		relayIndex := relays.Indexes[request.Parts[position].Header.Relay]
		if tag.IsConflict || tag.Refusal != "" || sets[relayIndex].Has(keeperIndex) {
			continue
		}
		set := &sets[relayIndex]
		if set.KeeperSet == 0 {
			set.forwardedAt = sentAt
		}
		if set.Add(keeperIndex); i.hasAllKeepers(set.KeeperSet) {
			held = append(held, record.Confirmation{Relay: relayIndex, Round: request.Round, IsHeldByAll: true, ForwardedAt: set.forwardedAt, Time: now})
		}
	}
	i.holders.mutex.Unlock()
	if len(held) > 0 {
		i.events.SendObservations(record.Observations{Confirmations: held})
	}
}

// observeDecisions reports the keeper's own vote and its release, if response has them.
func (i *Injector) observeDecisions(keeper identity.PublicKey, response *protocol.AdvanceResponse) {
	var decisions []record.Decision
	inventory := response.Inventory
	keeperIndex := i.settings.Generations.GetLatest().FindKeeper(keeper)
	if inventory.Votes.Has(keeperIndex) {
		decisions = append(decisions, record.Decision{Keeper: keeperIndex, Round: inventory.Times.ID, Digest: inventory.Proposal})
	}
	if response.Release != nil {
		decisions = append(decisions, record.Decision{Keeper: keeperIndex, Round: inventory.Times.ID, IsRelease: true, Digest: codec.HashBytes(response.Release.MaskSum)})
	}
	if len(decisions) > 0 {
		i.events.SendObservations(record.Observations{Decisions: decisions})
	}
}

func (i *Injector) hasAllKeepers(keepers protocol.KeeperSet) bool {
	return uint64(keepers) == 1<<len(i.settings.Generations.GetLatest().Keepers)-1
}
