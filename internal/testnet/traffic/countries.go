package traffic

import (
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/testnet/countries"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// divideCountries sets the clients of each country and of the surge.
func (m *Model) divideCountries(plan *workload.Plan) {
	shares := countries.Counts[:plan.Network.CountryCount]
	var total, cumulative float64
	for _, share := range shares {
		total += share
	}
	for _, share := range shares {
		cumulative += share
		m.countryEnds = append(m.countryEnds, multiplyDivide(m.clientCount, uint64(cumulative), uint64(total)))
	}
	if plan.Surge != nil {
		m.surge = *plan.Surge
		m.surgeClientCount = uint64(math.Round((m.surge.Factor - 1) * shares[m.surge.Country-1] / total * float64(m.clientCount)))
	}
}

// CountClients returns the number of clients, with those of the surge.
func (m *Model) CountClients() uint64 { return m.clientCount + m.surgeClientCount }

// CountSurgeEvents returns the number of events that the surge adds to those of a relay in a round.
func (m *Model) CountSurgeEvents(relayIndex, round int) uint64 {
	if round < m.surge.Round {
		return 0
	}
	return m.relays[relayIndex].surgeVisitCount
}

// FindCountry returns the rank of a client's country, or 0 in a workload without countries.
func (m *Model) FindCountry(client uint32) uint8 {
	// A prime above every clientCount permutes the clients, so that each guard has some of every country.
	const primeMultiplier = 0x9e3779b1
	switch {
	case len(m.countryEnds) == 0:
		return 0
	case uint64(client) >= m.clientCount:
		return uint8(m.surge.Country)
	}
	index, _ := slices.BinarySearch(m.countryEnds, uint64(client)*primeMultiplier%m.clientCount+1)
	return uint8(index + 1)
}
