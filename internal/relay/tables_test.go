package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// newTableFixture returns a relay whose rounds need an address table of two chunks, which the tally does not serve yet.
func newTableFixture(t *testing.T, sourceCount int) (f *fixture, table []byte) {
	f = newFixtureWithStatistic(t, sourceCount, formatTableStatistic())
	f.announceRounds()
	return f, f.Measurement.Statistics[0].Table.GetData()
}

func formatTableStatistic() string {
	var items strings.Builder
	for index := range 15_000 {
		fmt.Fprintf(&items, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	return "group_by = 'address'\nmatch = 'cidr'\nclasses.listed = [" + items.String() + "]"
}

func (m *mockTally) answerTableRequest(node *mockNode, request *protocol.TableRequest) protocol.Message {
	if node.hangsAtTableRequest {
		node.isUnresponsive = true
		return nil
	}
	if m.table == nil || node.lacksTable {
		return protocol.Refuse(protocol.Unavailable, "no table")
	}
	return &protocol.TableResponse{Data: m.table[request.Offset:min(len(m.table), int(request.Offset)+protocol.TableChunkSize)]}
}

func (f *fixture) sendListedAndUnlistedAddress() {
	f.connectSource(`["hello",{"version":2,"batch":true}]` + "\n" +
		`{"type":"exit_stream","address":"10.9.9.1"}` + "\n" + `{"type":"exit_stream","address":"10.9.9.200"}` + "\n" + commitLine)
}

func TestTableIsFetchedOnceAndAgainOnlyIfItsCacheIsCorrupt(t *testing.T) {
	f, table := newTableFixture(t, batchOnly)
	f.tally.table = table
	for index, expectedCount := range []int{2, 2, 4} {
		f.advanceTo(float64(10 + 10*index))
		f.sendListedAndUnlistedAddress()
		if count := countRequests[protocol.TableRequest](f.tally.nodes...); count != expectedCount {
			t.Errorf("%d requests after %d restarts, expected %d", count, index, expectedCount)
		}
		f.advanceTo(float64(12 + 10*index))
		f.restartCleanly()
		f.corruptFile = "tables/" + f.Measurement.Statistics[0].Table.Digest.String()
	}
	f.requireCounts(3)
}

func TestRoundWithoutItsTableIsNotReportedAsZero(t *testing.T) {
	f, table := newTableFixture(t, batchOnly)
	f.tally.table = slices.Clone(table)
	f.tally.table[len(table)-1] ^= 1
	f.advanceTo(1)
	f.sendBatch(1).requireRefusal("address table")
	f.advanceTo(50)
	f.tally.table = table
	f.advanceTo(61)
	f.sendListedAndUnlistedAddress()
	f.requireCounts(noReport, 1)
}

func TestFramesWaitForALateTable(t *testing.T) {
	for arrival, isReported := range map[float64]bool{20: true, 40: false} {
		f, table := newTableFixture(t, oneSource)
		f.startDaemon()
		f.advanceTo(arrival)
		f.tally.table = table
		f.advanceTo(129)
		for index, isExpected := range []bool{isReported, true} {
			// The daemon's events have no address, so they count in the second bin.
			if report := f.readReport(index); report.IsAllocated() != isExpected || isExpected && report.GetCounters()[1] != 60 {
				t.Errorf("table at second %v: round %d has a report: %t, expected %t and 60 events", arrival, index, report.IsAllocated(), isExpected)
			}
		}
	}
}

func TestTableComesFromAnotherNodeIfTheFirstHangsOrLacksIt(t *testing.T) {
	for name, injectFault := range map[string]func(*mockNode){
		"hangs":    func(n *mockNode) { n.hangsAtTableRequest = true },
		"lacks it": func(n *mockNode) { n.lacksTable = true },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithStatistic(t, batchOnly, formatTableStatistic())
			nodes := f.replaceTallyWithCluster(3, 0)
			f.tally.table = f.Measurement.Statistics[0].Table.GetData()
			injectFault(nodes[0])
			f.announceRounds()
			f.advanceTo(10)
			f.sendListedAndUnlistedAddress()
			f.requireCounts(1)
			if count := countRequests[protocol.TableRequest](nodes[0]); count == 0 {
				t.Error("the faulty node got no request for the table, expected 1 or more")
			}
		})
	}
}
