package erasure

import (
	"bytes"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

func TestRelayKeepsNoCopyOfACausePerRejectedLine(t *testing.T) {
	t.Parallel()
	// The runtime itself collects the garbage only after 2 minutes.
	const rejectedCount, erasureTimeout = 200, 30 * time.Second
	r := startFixture(t, 2*time.Minute, 1).relays[0]
	s := r.getSource(t)
	s.stream.WriteEvents(bytes.Repeat([]byte(`{"type":"exit_stream","port":1,"bytes_read":"12"}`+"\n"), rejectedCount))
	s.closeFrame()
	// Without a source, the relay creates no further layer, after which it would collect its garbage too.
	assert.RequireNoError(t, s.connection.Close())
	var copyCount int
	err := harness.WaitUntil(erasureTimeout, "the erasure of the causes", func() bool {
		time.Sleep(time.Second)
		copyCount = 0
		for _, region := range captureMemory(t, r.Node) {
			copyCount += bytes.Count(region.data, []byte(`exit_stream event: field`))
		}
		return copyCount < rejectedCount/20
	})
	if err != nil {
		t.Errorf("%v: the relay has %d copies after %d rejected lines", err, copyCount, rejectedCount)
	}
}
