package traffic

import (
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/kalvane/kalcount/internal/roster"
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
	eventCount, portCounts, guardsByClient := 0, map[uint16]int{}, map[netip.Addr]map[int]bool{}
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
			if role := [...]roster.Role{roster.Exit, roster.Exit, roster.Guard, roster.Guard, 0}[event.Kind]; relay.Roles&role != role {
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
