package record

import (
	"fmt"
	"math"
	"time"
)

// The layout of the measurement. Every value is a multiple of Unit and user_bound is 1, so sigma is
// below 100 and one lost or repeated event moves a counter by over 10,000 sigma.
const (
	Unit = 1 << 20
	// TickStatistic sums the events of the tick protocol sources. Bin B belongs to relay B mod RelayCount.
	TickStatistic = "tick_sum"
	// BatchStatistic has one bin for each run of `kalcount send`.
	BatchStatistic = "batch_sum"
	// BatchEventCount is the number of events in a batch. Event I has the value Unit * 4^I, so the
	// base-4 digits of the bin tell how often each event was counted.
	BatchEventCount = 8
	// BatchInterval separates the starts of one relay's batches.
	BatchInterval = 3 * time.Second
	// BatchBinsPerRelay makes a bin recur after 192 s, which must exceed BatchTimeout plus a round.
	BatchBinsPerRelay = 64
	// BatchTimeout is the longest run of `kalcount send`.
	BatchTimeout = 100 * time.Second
	// ClientAddress is in every event, and must appear in no file or log.
	ClientAddress = "203.0.113.199"
	// ClientDistinct counts that one address.
	ClientDistinct = "clients"

	// Epsilon is the counters' privacy budget, together with Delta.
	Epsilon = 0.3
	// Delta is the budget's failure probability.
	Delta = 1e-11
	// MaxColludingFraction leaves room for many dropouts in a small network.
	MaxColludingFraction = 0.125
	// NoiseFraction is the default of noise_fraction.
	NoiseFraction = 0.93
)

// ComputeMinIncludedCount returns the least number of relays in a result, which is also the consent's quorum.
func ComputeMinIncludedCount(relayCount int) int {
	return (relayCount+int(math.Ceil(MaxColludingFraction*float64(relayCount))))/2 + 1
}

// FormatMeasurement returns the measurement file. It has the lowest possible threshold, and
// it names no role, so that no other threshold applies.
func FormatMeasurement(relayCount, tickBinsPerRelay int, maxSourceGap time.Duration) string {
	text := fmt.Sprintf(`[schedule]
max_source_gap = %q

[privacy]
epsilon = %v
delta = %v
min_included_fraction = 0.5
max_colluding_fraction = %v

[[distinct]]
name = %q
event = %q
field = "client"
epsilon = 1
bits = 4096
expected_total = 1000
`, maxSourceGap, Epsilon, Delta, MaxColludingFraction, ClientDistinct, TickStatistic)
	const statistic = `
[[statistic]]
name = %[1]q
event = %[1]q
sum = ["value"]
user_bound = 1
group_by = "bin"
value_ranges = ["0-%[2]d"]
`
	return text + fmt.Sprintf(statistic, TickStatistic, relayCount*tickBinsPerRelay-1) +
		fmt.Sprintf(statistic, BatchStatistic, relayCount*BatchBinsPerRelay-1)
}

// AppendEvent appends the line of an event that adds value to one bin of statistic.
func AppendEvent(lines []byte, statistic string, bin int, value int64) []byte {
	return fmt.Appendf(lines, `{"type":%q,"bin":%d,"value":%d,"client":%q}`+"\n", statistic, bin, value, ClientAddress)
}
