package register_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/register"
)

// BenchmarkCommit adds a group of reports to a shard that holds half of its relays. "full" keeps the records in the
// head, as a register without pages would. The time covers three nodes, with stores and a network in memory.
func BenchmarkCommit(b *testing.B) {
	const sumSize, recordSize, groupLength = 82_000, 37, 32
	sum, group := make([]byte, sumSize), make([]byte, groupLength*recordSize)
	for _, relayCount := range []int{2_000, 20_000, 100_000} {
		records := make([]byte, relayCount/2*recordSize)
		changes := map[string]register.Change{
			"full": func(register.Value) (register.Value, bool) {
				return register.Value{Head: slices.Concat(sum, records, group)}, true
			},
			"paged": func(current register.Value) (register.Value, bool) {
				next := current.Append(group)
				next.Head = slices.Clone(sum)
				return next, true
			},
		}
		for _, name := range []string{"full", "paged"} {
			b.Run(fmt.Sprintf("%s/%d", name, relayCount), func(b *testing.B) {
				c := newRunningCluster(b, 3, records)
				c.sentSize, c.nodes[0].writtenSize = 0, 0
				for b.Loop() {
					_, err := c.update(0, changes[name])
					assert.RequireNoError(b, err)
				}
				b.ReportMetric(float64(c.sentSize/b.N), "sent-B/op")
				b.ReportMetric(float64(c.nodes[0].writtenSize/b.N), "replaced-B/op")
			})
		}
	}
}
