package relay_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

// recordedConnection delivers a fixed input, and counts the reads.
type recordedConnection struct {
	net.Conn
	input     io.Reader
	readCount int
}

func (c *recordedConnection) Read(buffer []byte) (int, error) {
	c.readCount++
	return c.input.Read(buffer)
}

func (*recordedConnection) Write(data []byte) (int, error) { return len(data), nil }

func (*recordedConnection) Close() error { return nil }

// The thread that reads and counts events also answers the tally, so a difference in its work is one in response time. The
// test counts the reads, because a measured time would not repeat.
func TestWorkPerBatchAtTwoEventRates(t *testing.T) {
	var readCounts [2]int
	for index, eventCount := range []int{0, 700} {
		f := newDescribedFixture(t, batchOnly)
		f.advanceTo(1)
		f.sendBatch(0)
		connection := &recordedConnection{input: strings.NewReader(batchHello + strings.Repeat(streamEvent, eventCount) + commitLine)}
		f.relay.ServeConnection(connection)
		f.requireCounts(int64(eventCount))
		readCounts[index] = connection.readCount
	}
	var violation error
	if readCounts[0] != readCounts[1] {
		violation = fmt.Errorf("an empty batch takes %d reads and one of 700 events %d, expected equal work", readCounts[0], readCounts[1])
	}
	knownissue.ExpectFailure(t, "response-time-shows-load", violation, "takes 1 reads and one of 700 events 2,")
}

// The Go runtime keeps the number of allocations since the process's start, which an image of the memory shows.
func TestAllocationsAtTwoNumbersOfRejectedLines(t *testing.T) {
	const lineCount = 1000
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(0)
	countAllocations := func(line string) float64 {
		input := batchHello + strings.Repeat(line, lineCount) + commitLine
		return testing.AllocsPerRun(5, func() { f.relay.ServeConnection(&recordedConnection{input: strings.NewReader(input)}) })
	}
	var violation error
	if excess := countAllocations("{\"type\":\n") - countAllocations(streamEvent); excess >= lineCount/2 {
		violation = fmt.Errorf("%d rejected lines add %.0f allocations, expected none", lineCount, excess)
	}
	knownissue.ExpectFailure(t, "allocation-counters-show-batches", violation, "rejected lines add")
}
