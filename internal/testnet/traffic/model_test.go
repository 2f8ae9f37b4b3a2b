package traffic

import (
	"encoding/json"
	"math"
	"net/netip"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/countries"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func newTestModel(t testing.TB) (*workload.Plan, *Model) {
	plan, err := workload.Parse("w.toml", []byte(`round_duration = "10s"
report_grace = "2s"
publish_timeout = "5s"
network = { relays = 40, guard_fraction = 0.5, exit_fraction = 0.3 }
traffic = { events_per_round = 60_001, clients = 5000 }`))
	if err != nil {
		t.Fatal(err)
	}
	return plan, NewModel(plan)
}

func TestTrafficMatchesWorkload(t *testing.T) {
	plan, model := newTestModel(t)
	eventCount := 0
	portCounts := map[uint16]int{}
	guardsByClient := map[netip.Addr]map[int]bool{}
	for relayIndex, relay := range plan.Relays {
		for index := range model.CountEvents(relayIndex) {
			eventCount++
			event := model.Generate(relayIndex, 1, index)
			var parsed struct {
				Type   string
				Port   uint16
				Client netip.Addr
			}
			if err := json.Unmarshal(event.AppendJSON(nil), &parsed); (err != nil) != (event.Kind == Malformed) || parsed.Type != event.Kind.String() {
				t.Fatalf("event %+v gave the line %s: %v", event, event.AppendJSON(nil), err)
			}
			if role := [...]roster.Role{roster.Exit, roster.Exit, roster.Guard, roster.Guard, workload.BridgeRole, roster.Common}[event.Kind]; !relay.HasRole(role) {
				t.Fatalf("%s with roles %q has an event %s", relay.Name, relay.Roles, event.Kind)
			}
			portCounts[parsed.Port]++
			if address := parsed.Client.Unmap(); address.IsValid() {
				if guardsByClient[address] == nil {
					guardsByClient[address] = map[int]bool{}
				}
				guardsByClient[address][relayIndex] = true
			}
		}
	}
	if eventCount != 60_001 || len(guardsByClient) != 5000 {
		t.Errorf("%d events of %d clients, expected 60001 of 5000", eventCount, len(guardsByClient))
	}
	for address, guards := range guardsByClient {
		if len(guards) != 3 {
			t.Fatalf("client %s uses %d guards, expected 3", address, len(guards))
		}
	}
	if portCounts[443] <= portCounts[80] || portCounts[80] <= portCounts[22] || len(portCounts) < 1000 {
		t.Errorf("ports 443, 80 and 22 have %d, %d and %d streams among %d ports, expected a descending order and a long tail",
			portCounts[443], portCounts[80], portCounts[22], len(portCounts))
	}
}

func TestAddressesFollowTheCountriesAndTheSurge(t *testing.T) {
	plan, err := workload.Parse("w.toml", []byte(`rounds = 2
round_duration = "10s"
report_grace = "2s"
publish_timeout = "5s"
network = { relays = 40, bridge_fraction = 0.25, countries = 250 }
traffic = { events_per_round = 70_000, clients = 20_000 }
surge = { round = 2, country = 20, factor = 200 }`))
	assert.RequireNoError(t, err)
	model := NewModel(plan)
	for round, factor := range map[int]float64{1: 1, 2: 200} {
		isSeen := map[netip.Addr]bool{}
		clientCounts := map[int]float64{}
		transports := map[string]bool{}
		for relayIndex, relay := range plan.Relays {
			for index := range model.CountEvents(relayIndex) + model.CountSurgeEvents(relayIndex, round) {
				event := model.Generate(relayIndex, round, index)
				if relay.HasRole(workload.BridgeRole) && event.Kind != Malformed {
					transports[event.Transport] = true
				}
				address := event.getAddress().Unmap()
				if event.Kind != GuardConnection || isSeen[address] {
					continue
				}
				isSeen[address] = true
				clientCounts[int(event.Country)]++
				if !slices.ContainsFunc(workload.ListCountryPrefixes(int(event.Country)), func(prefix string) bool { return netip.MustParsePrefix(prefix).Contains(address) }) {
					t.Fatalf("%s is outside country %d", address, event.Country)
				}
			}
		}
		clientCounts[20] /= factor
		for index, count := range countries.Counts {
			if math.Abs(clientCounts[index+1]-count/100) > 1.1 {
				t.Errorf("round %d: country %d has %.1f clients apart from the surge, expected %.1f", round, index+1, clientCounts[index+1], count/100)
			}
		}
		if len(transports) != len(workload.Transports) || transports[""] {
			t.Errorf("round %d: the bridges' events have the transports %v, expected %q", round, transports, workload.Transports)
		}
	}
}

func BenchmarkGenerateLine(b *testing.B) {
	plan, model := newTestModel(b)
	var line []byte
	for index := 0; b.Loop(); index++ {
		if relayIndex := index % len(plan.Relays); model.CountEvents(relayIndex) > 0 {
			event := model.Generate(relayIndex, 1, uint64(index)%model.CountEvents(relayIndex))
			line = event.AppendJSON(line[:0])
		}
	}
}
