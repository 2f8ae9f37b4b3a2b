package probe

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	eventsPerTick = 10
	// lyingPooledValue is just below the largest value that a sum accepts.
	lyingPooledValue = 1 << 48 / record.PooledUnit * record.PooledUnit
)

// The values lie on both sides of each filter's limits, in the spellings that the manual allows.
var (
	ports = []*int{nil, new(79), new(80), new(443), new(443), new(6881), new(6999), new(7000), new(8000), new(8080), new(8081)}
	hosts = []*string{
		nil, new("example.org"), new("WWW.Example.ORG."), new("a.b.example.org:443"), new("example.org."),
		new("badexample.org"), new("example.org.example.net"), new("org"),
	}
	addressFormats = []string{"%s", "%s", "%s:9001", "::ffff:%s", "[::ffff:%s]:443"}
	// addressPools has a large, a small and a tiny group of clients. The range from 128 on has none.
	addressPools = []struct{ firstBlock, addressCount int }{{0, 4000}, {0, 4000}, {0, 4000}, {64, 300}, {64, 300}, {192, 30}}
)

func drawElement[T any](values []T) T { return values[rand.IntN(len(values))] }

// generateEvents returns the lines of the events of one second, and adds them to entry.
func generateEvents(relay Relay, binsPerRelay int, entry *record.Tick) (lines []byte) {
	entry.Relay = record.FormatRelayName(relay.Index)
	entry.SourceName = relay.SourceName
	entry.Bin = int(entry.Time.Unix())%binsPerRelay*relay.RelayCount + relay.Index
	for index := range eventsPerTick {
		// DrawRandom values keep a lost event from cancelling a repeated one.
		value := record.Unit * (1 + rand.Int64N(1<<20))
		entry.Sum += value
		if !relay.HasBreakdowns {
			lines = record.AppendEvent(lines, record.TickStatistic, entry.Bin, value)
			continue
		}
		event := record.Event{Value: value, Port: drawElement(ports), Host: drawElement(hosts), Address: drawAddress()}
		if relay.IsLying {
			event.Pooled = lyingPooledValue
		} else if index == 0 {
			event.Pooled = record.PooledUnit * (minPooledMultiple + rand.Int64N(record.MaxPooledMultiple-minPooledMultiple))
		}
		entry.Events = append(entry.Events, event)
		lines = appendBreakdownEvent(lines, relay.Index, entry.Bin, event)
	}
	return lines
}

// drawAddress returns no address that ends in 0, as those of the measurement's table do.
func drawAddress() string {
	const blockSize = 250
	pool := drawElement(addressPools)
	index := rand.IntN(pool.addressCount)
	return fmt.Sprintf(drawElement(addressFormats), fmt.Sprintf("%s%d.%d", record.AddressPrefix, pool.firstBlock+index/blockSize, 1+index%blockSize))
}

func appendBreakdownEvent(lines []byte, relayIndex, bin int, event record.Event) []byte {
	line, _ := json.Marshal(struct { // Strings and integers always have an encoding.
		Type   string `json:"type"`
		Bin    int    `json:"bin"`
		Relay  int    `json:"relay"`
		Client string `json:"client"`
		record.Event
	}{record.TickStatistic, bin, relayIndex, record.ClientAddress, event})
	return append(append(lines, line...), '\n')
}
