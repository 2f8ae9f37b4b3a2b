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
