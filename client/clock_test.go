package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

func TestClockStepEndsTheSourceAtItsOldTime(t *testing.T) {
	for _, stepSeconds := range []int64{1, 7, 86_400, -1, -7, -90} {
		runScript(t, Options{}, func(s *script) {
			firstSource := s.client.streams[0].source
			time.Sleep(time.Second / 2)
			s.sendEvent("a", 100)
			s.clockOffset.Add(stepSeconds * int64(time.Second))
			s.sendEvent("b", 100+stepSeconds)
			goodbye := fmt.Sprintf(`["goodbye",{"at_ms":100500,"step_ms":%d,"stepped_at_ms":%d}]`, 1000*max(stepSeconds, -stepSeconds), 100_500+1000*max(stepSeconds, 0))
			if s.acceptGoodbye(100+stepSeconds, `["tick",100]`, "a", goodbye) == firstSource {
				s.Error("the source ID did not change")
			}
			time.Sleep(time.Second / 2)
			s.expectLines(fmt.Sprintf(`["tick",%d]`, 100+stepSeconds), "b", fmt.Sprintf(`["end",%d]`, 100+stepSeconds))
			s.expectCounts(1, 1, 0, 0)
		})
	}
}

func TestIdleSourceLeavesNoTickAheadAfterStepAndReturn(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		time.Sleep(time.Second / 2)
		s.clockOffset.Add(int64(24 * time.Hour))
		time.Sleep(time.Second)
		s.acceptGoodbye(86_501, `["tick",100]`, `["end",100]`, `["tick",101]`, `["goodbye",{"at_ms":101000,"step_ms":86400000,"stepped_at_ms":86501000}]`)
		s.clockOffset.Add(int64(-24 * time.Hour))
		time.Sleep(time.Second)
		s.acceptGoodbye(102, `["tick",86501]`, `["end",86501]`, `["tick",86502]`, `["goodbye",{"at_ms":86502000,"step_ms":86400000,"stepped_at_ms":86502000}]`)
	})
}

func TestSmallClockStepsAddUp(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		time.Sleep(time.Second / 2)
		s.clockOffset.Add(int64(600 * time.Millisecond))
		s.sendEvent("a", 101)
		s.expectLines(`["tick",100]`, `["end",100]`)
		s.clockOffset.Add(int64(900 * time.Millisecond))
		s.sendEvent("b", 102)
		s.acceptGoodbye(102, `["tick",101]`, "a", `["goodbye",{"at_ms":100500,"step_ms":1500,"stepped_at_ms":102000}]`)
	})
}

func TestStallIsEmptyTime(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.expectLines()
		s.client.mutex.Lock()
		// Both clocks advance, and no timer fires.
		s.client.clock.openedAt = s.client.clock.openedAt.Add(-time.Minute)
		s.clockOffset.Add(int64(time.Minute))
		s.client.mutex.Unlock()
		s.sendEvent("a", 160)
		s.expectLines(`["tick",100]`, `["end",159]`)
	})
}

func TestClockStepExpiresNoTick(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.stopRelay()
		s.sendEvent("a", 100)
		s.clockOffset.Add(int64(2 * DefaultRetention))
		time.Sleep(time.Second)
		s.startRelay()
		s.stepMilliseconds, s.steppedAt = (2 * DefaultRetention).Milliseconds(), 1_901_000
		s.acceptHello(100, 99)
		s.stepMilliseconds, s.steppedAt = 0, 0
		s.acceptGoodbye(1901, `["tick",100]`, "a", `["end",100]`, `["tick",101]`, `["goodbye",{"at_ms":101000,"step_ms":1800000,"stepped_at_ms":1901000}]`)
		s.writeReply(tick.Ack{Tick: 1900, Counted: true})
		s.expectCounts(0, 1, 0, 0)
	})
}

func TestStallBeyondTheRetentionExpiresNoOpenTick(t *testing.T) {
	runScript(t, Options{}, func(s *script) {
		s.sendEvent("a", 100)
		s.expectLines()
		s.client.mutex.Lock()
		s.client.clock.openedAt = s.client.clock.openedAt.Add(-time.Hour)
		s.clockOffset.Add(int64(time.Hour))
		s.client.mutex.Unlock()
		time.Sleep(time.Second)
		s.expectLines(`["tick",100]`, "a", `["end",3700]`)
		s.expectCounts(1, 0, 0, 0)
	})
}
