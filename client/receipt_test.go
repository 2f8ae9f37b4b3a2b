package client

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

func TestReceivedEventsAreFreedAndStillAwaitTheirAcknowledgment(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		time.Sleep(time.Second)
		s.sendEvent("b", 101)
		s.expectLines(`["tick",100]`, "a", `["end",100]`)
		if s.writeReply(tick.Received(101)); s.client.bufferedBytes != chunkBytes {
			s.Errorf("bufferedBytes is %d, expected only the open tick", s.client.bufferedBytes)
		}
		s.stopRelay()
		time.Sleep(time.Second)
		s.startRelay()
		s.received = 100
		s.acceptHello(100, 99)
		s.expectLines(`["tick",101]`, "b", `["end",101]`)
		s.expectCounts(2, 0, 0, 0)
		s.writeReply(tick.Ack{Tick: 101, Counted: true})
		s.expectCounts(0, 2, 0, 0)
	})
}
