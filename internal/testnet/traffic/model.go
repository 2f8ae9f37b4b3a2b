// Package traffic defines synthetic traffic as a pure function from relay, round and index to an event. A source
// therefore records only index ranges, and the oracle generates the same events again, on any machine.
package traffic

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Shares of a relay's events, in 1/65,536.
const (
	malformedShare       = 4
	exitCircuitShare     = 10_000
	guardConnectionShare = 8_000
)

// popularPorts are the most frequent ports, in descending order. The others follow from port 1 upward.
var popularPorts = []uint16{443, 80, 6881, 22, 51413, 993, 8080, 6697}

// Model generates the events of a workload. It is immutable.
type Model struct {
	seed        uint64
	clientCount uint64
	ports       zipf
	relays      []relayModel
	// countryEnds holds the cumulative clients of the countries. The clients of the surge follow the first clientCount.
	countryEnds      []uint64
	surge            workload.Surge
	surgeClientCount uint64
}

// relayModel describes one relay's events in a round. A visit is the first connection of one client to one of its
// guards. Visit v is by client v modulo the number of clients, and each guard has a range of visits.
type relayModel struct {
	roles                  roster.RoleSet
	eventCount             uint64
	firstVisit, visitCount uint64
	repeats                zipf
	// The visits of the surge's clients follow the first eventCount events.
	firstSurgeVisit, surgeVisitCount uint64
}

// NewModel returns the traffic of plan. Visits take precedence over other events, and relays without a role have
// no events.
func NewModel(plan *workload.Plan) *Model {
	settings := &plan.Traffic
	m := &Model{
		seed: uint64(plan.Seed), clientCount: uint64(settings.ClientCount),
		ports: newZipf(math.MaxUint16, settings.CounterSkew), relays: make([]relayModel, len(plan.Relays)),
	}
	visitCount := min(settings.ClientCount*settings.GuardsPerClient, settings.EventsPerRound)
	visitCounts := divideByWeight(uint64(visitCount), plan.Relays, roster.Guard)
	otherCounts := divideByWeight(uint64(settings.EventsPerRound-visitCount), plan.Relays, roster.NewRoleSet(roster.Guard, roster.Exit, workload.BridgeRole))
	m.divideCountries(plan)
	surgeCounts := divideByWeight(m.surgeClientCount*uint64(settings.GuardsPerClient), plan.Relays, roster.Guard)
	var firstVisit, firstSurgeVisit uint64
	for index, count := range visitCounts {
		m.relays[index] = relayModel{plan.Relays[index].Roles, count + otherCounts[index], firstVisit, count, newZipf(count, settings.ClientSkew), firstSurgeVisit, surgeCounts[index]}
		firstVisit += count
		firstSurgeVisit += surgeCounts[index]
	}
	return m
}

// divideByWeight splits total exactly between the relays that have any of roles.
func divideByWeight(total uint64, relays []roster.Relay, roles roster.RoleSet) []uint64 {
	var totalWeight, weight, assigned uint64
	for _, relay := range relays {
		if slices.ContainsFunc(roles.List(), relay.HasRole) {
			totalWeight += relay.Weight
		}
	}
	counts := make([]uint64, len(relays))
	for index, relay := range relays {
		if slices.ContainsFunc(roles.List(), relay.HasRole) {
			weight += relay.Weight
			cumulative := multiplyDivide(total, weight, totalWeight)
			counts[index], assigned = cumulative-assigned, cumulative
		}
	}
	return counts
}

// multiplyDivide returns floor(a * b / divisor), which must fit in 64 bits.
func multiplyDivide(a, b, divisor uint64) uint64 {
	high, low := bits.Mul64(a, b)
	quotient, _ := bits.Div64(high, low, divisor)
	return quotient
}

// CountEvents returns the number of events of a relay in each round.
func (m *Model) CountEvents(relayIndex int) uint64 { return m.relays[relayIndex].eventCount }

// Generate returns a relay's event with the given index, which is below the sum of CountEvents and CountSurgeEvents.
func (m *Model) Generate(relayIndex, round int, index uint64) Event {
	const oddMultiplier = 0x9e3779b97f4a7c15
	relay := &m.relays[relayIndex]
	if index >= relay.eventCount {
		return m.newConnection(m.clientCount+(relay.firstSurgeVisit+index-relay.eventCount)%m.surgeClientCount, false)
	}
	var random rand.PCG
	random.Seed((m.seed+uint64(relayIndex)<<20+uint64(round))*oddMultiplier, index*oddMultiplier)
	choice := random.Uint64()
	share := choice & 0xffff
	isMapped := choice>>16&0xf == 0
	prefersExit := choice>>20&1 == 0

	// Visits are spread evenly between the other events.
	visit := multiplyDivide(index, relay.visitCount, relay.eventCount)
	switch {
	case multiplyDivide(index+1, relay.visitCount, relay.eventCount) > visit:
	case share < malformedShare:
		return Event{Kind: Malformed}
	case relay.roles == workload.BridgeRole:
		return Event{Kind: BridgeConnection, Transport: workload.Transports[share%uint64(len(workload.Transports))]}
	case relay.roles == roster.Exit || relay.roles.Has(roster.Exit) && prefersExit:
		if share < exitCircuitShare {
			return Event{Kind: ExitCircuit}
		}
		return m.generateStream(&random)
	case share < guardConnectionShare && relay.visitCount > 0:
		visit = relay.repeats.drawRank(random.Uint64())
	default:
		return Event{Kind: GuardCircuit}
	}
	return m.newConnection((relay.firstVisit+visit)%m.clientCount, isMapped)
}

func (m *Model) newConnection(client uint64, isMapped bool) Event {
	return Event{Kind: GuardConnection, Client: uint32(client), IsMapped: isMapped, Country: m.FindCountry(uint32(client))}
}

// generateStream draws sizes whose logarithms are about uniform.
func (m *Model) generateStream(random *rand.PCG) Event {
	rank := m.ports.drawRank(random.Uint64())
	port := uint16(rank + 1 - uint64(len(popularPorts)))
	if rank < uint64(len(popularPorts)) {
		port = popularPorts[rank]
	}
	sizes := random.Uint64()
	bytesRead := sizes & (1<<21 - 1) >> (sizes >> 48 & 0xff % 16)
	bytesWritten := sizes >> 24 & (1<<17 - 1) >> (sizes >> 56 % 12)
	return Event{Kind: ExitStream, Port: port, BytesRead: bytesRead, BytesWritten: bytesWritten}
}

// zipf draws ranks by inverting the continuous distribution with density proportional to x^-exponent on
// [1, count+1). Unlike rand.Zipf it accepts exponents up to 1 and needs one random word per rank.
type zipf struct {
	count       uint64
	power, span float64
}

func newZipf(count uint64, exponent float64) zipf {
	power := 1 - exponent
	if math.Abs(power) < 1e-6 {
		power = 1e-6
	}
	return zipf{count, power, math.Pow(float64(count+1), power) - 1}
}

// drawRank returns a rank from 0 to count-1.
func (z zipf) drawRank(random uint64) uint64 {
	uniform := float64(random>>11) / (1 << 53)
	return min(uint64(math.Exp(math.Log1p(uniform*z.span)/z.power))-1, z.count-1)
}
