package failpoint

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/record"
)

// holderSets tracks, on a tally node, the keepers that hold each relay's enrollment. A relay cannot tell when all do,
// because its confirmation needs only a majority.
type holderSets struct {
	mutex sync.Mutex
	// byRound holds one set per relay index.
	byRound map[protocol.RoundID][]protocol.KeeperSet
}

// observeTags reports the relays whose enrollment every keeper holds with this response.
func (i *Injector) observeTags(keeper identity.PublicKey, request *protocol.PartsRequest, response *protocol.PartsResponse) {
	generation, relays := i.settings.Chain.GetLatest(), i.settings.Rosters[0].Content
	var event control.Event
	keeperIndex, now := generation.FindKeeper(keeper), time.Now()
	i.holders.mutex.Lock()
	if i.holders.byRound[request.Round] == nil {
		i.holders.byRound[request.Round] = make([]protocol.KeeperSet, len(relays.Relays))
	}
	sets := i.holders.byRound[request.Round]
	for position, tag := range response.Tags {
		relayIndex := relays.Indexes[request.Parts[position].Header.Relay]
		if tag.IsConflict || tag.Refusal != "" || sets[relayIndex].Has(keeperIndex) {
			continue
		}
		if sets[relayIndex].Add(keeperIndex); i.hasAllKeepers(sets[relayIndex]) {
			event.Confirmations = append(event.Confirmations, record.Confirmation{Relay: relayIndex, Round: request.Round, IsHeldByAll: true, Time: now})
		}
	}
	i.holders.mutex.Unlock()
	if len(event.Confirmations) > 0 {
		i.events.Send(event)
	}
}

func (i *Injector) hasAllKeepers(keepers protocol.KeeperSet) bool {
	return uint64(keepers) == 1<<len(i.settings.Chain.GetLatest().Keepers)-1
}
