package client

import (
	"testing"
	"time"
)

func TestHeldTicksAreClosedOnlyOnceTheyAreReleased(t *testing.T) {
	runScript(t, Options{Batch: true, MaxLag: 2 * time.Second}, func(s *script) {
		s.sendEvent("a", 100)
		s.client.HoldTicks(s.client.GetTick())
		s.forwardFor(time.Second)
		s.sendEvent("b", 101)
		s.forwardFor(2 * time.Second)
		s.expectLines()
		s.client.HoldTicks(102)
		s.expectLines(`["tick",100]`, "a", `["end",100]`, `["tick",101]`, "b", `["end",101]`)
		s.client.HoldTicks(0)
		s.expectLines(`["tick",102]`, `["end",102]`)
	})
}

func TestLossIncludesTheHeldTicksOfAnEarlierSourceID(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.sendEvent("a", 100)
		s.client.HoldTicks(100)
		s.forwardFor(3 * time.Second)
		s.client.HoldTicks(100)
		s.expectLines()
		s.client.ReportLoss()
		s.expectCounts(0, 0, 0, 1)
	})
}

func TestCloseLosesHeldTicks(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.sendEvent("a", 100)
		s.client.HoldTicks(100)
		s.startClose()
		s.expectLines("EOF")
		s.expectCounts(0, 0, 0, 1)
	})
}

func TestTimesInABacklogFileItsEvents(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(1500 * time.Millisecond)
		s.sendEvent("a", 100)
		s.client.AdvanceTick(time.Unix(101, 0))
		s.sendEvent("b", 101)
		s.client.AdvanceTick(time.Unix(500, 0))
		s.sendEvent("c", 101)
	})
}
