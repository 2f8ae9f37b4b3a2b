package erasure

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"net"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

var batchIDPattern = regexp.MustCompile(`"batch_id":"[^"]*([0-9a-f]{16})"`)

// commitBatch returns the digits of the RANDOM part of the ID of a confirmed, empty batch.
func (f *fixture) commitBatch(t *testing.T, r *relay) []byte {
	connection, err := net.Dial("unix", r.GetEventSocket())
	assert.RequireNoError(t, err)
	defer connection.Close()
	replies := bufio.NewReader(connection)
	var received []byte
	for _, line := range []string{`["hello",{"version":2,"batch":true,"batch_confirmation":true}]`, `["commit"]`, `["confirm"]`} {
		_, _ = connection.Write([]byte(line + "\n")) // The replies show a failure.
		reply, _ := replies.ReadBytes('\n')          // The relay answers the last line by closing the connection.
		received = append(received, reply...)
	}
	if !time.Now().Before(f.round.Times.GetEndTime()) {
		t.Skip("the round has ended before the last batch")
	}
	match := batchIDPattern.FindSubmatch(received)
	if match == nil || !bytes.Contains(received, []byte("committed")) {
		t.Fatalf("the replies are %s, expected a commit", received)
	}
	return match[1]
}

// The relay keeps each ID once, among random ones. Any further copy would tell it from those, and so give the number of batches.
func TestRelayKeepsNoSecondCopyOfABatchID(t *testing.T) {
	t.Parallel()
	repeatWhileSkipped(t, defaultRoundDuration, checkCopiesOfBatchIDs)
}

func checkCopiesOfBatchIDs(t *testing.T, roundDuration time.Duration) {
	// captureMemory takes two images.
	const batchCount, imageCount, erasureTimeout = 40, 2, 30 * time.Second
	f := startNetwork(t, harness.Options{RelayCount: relayCount, Measurement: measurementText, RoundDuration: roundDuration, PublishTimeout: longPublishTimeout})
	r := f.relays[0]
	r.getSource(t).closeFrame()
	// Without a source, the relay creates no further layer, after which it would collect its garbage too.
	assert.RequireNoError(t, r.source.connection.Close())
	var ids [][]byte
	for range batchCount {
		ids = append(ids, f.commitBatch(t, r))
	}
	var copiedCount, keptCount int
	err := harness.WaitUntil(erasureTimeout, "the erasure of the copies", func() bool {
		time.Sleep(time.Second)
		memory := captureMemory(t, r.Node)
		copiedCount, keptCount = 0, 0
		for _, digits := range ids {
			id, err := strconv.ParseUint(string(digits), 16, 64)
			assert.RequireNoError(t, err)
			copyCount := 0
			for _, region := range memory {
				copyCount += bytes.Count(region.data, digits) + bytes.Count(region.data, binary.NativeEndian.AppendUint64(nil, id))
			}
			keptCount += min(copyCount, 1)
			copiedCount += min(max(copyCount-imageCount, 0), 1)
		}
		return copiedCount <= batchCount/10
	})
	if err != nil || keptCount != batchCount {
		t.Errorf("%v: of %d IDs the relay has %d, and further copies of %d", err, batchCount, keptCount, copiedCount)
	}
}
