package client

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// stepForwarderClock records a heartbeat at 101 s and steps the clock at 101.5 s, while the relay is down.
func (s *script) stepForwarderClock(step time.Duration) {
	s.stopRelay()
	s.forwardFor(time.Second)
	s.client.RecordHeartbeat()
	s.forwardFor(time.Second / 2)
	s.clockOffset.Add(int64(step))
	s.client.MarkCaughtUp()
}

func TestForwardStepOfAForwarderIsAnUndatedStall(t *testing.T) {
	for step, expected := range map[time.Duration]tick.Stall{
		15 * time.Second:       {First: 101, Last: 116, Milliseconds: 15_000, IsUndated: true},
		700 * time.Millisecond: {First: 101, Last: 102, Milliseconds: 700, IsUndated: true},
		500 * time.Millisecond: {},
		-15 * time.Second:      {},
	} {
		runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
			s.stepForwarderClock(step)
			s.client.mutex.Lock()
			defer s.client.mutex.Unlock()
			if actual := s.client.streams[0].buildHello().Stall; actual != expected {
				s.Errorf("step %v: the stall is %+v, expected %+v", step, actual, expected)
			}
		})
	}
}

func TestStallOfAForwardStepBeginsAtTheLastHeartbeat(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.stopRelay()
		s.forwardFor(time.Second)
		s.client.RecordHeartbeat()
		s.forwardFor(time.Second)
		s.clockOffset.Add(int64(3 * time.Second))
		s.client.MarkCaughtUp()
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		if stall := s.client.streams[0].buildHello().Stall; stall.First != 101 {
			s.Errorf("the stall is %+v, expected one from tick 101", stall)
		}
	})
}

func TestForwardStepExtendsAForwardersCoverageByOnlyItsSize(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		s.stepForwarderClock(3 * time.Second)
		s.startRelay()
		s.stepMilliseconds, s.steppedAt, s.stall = 3000, 104_500, tick.Stall{First: 101, Last: 104, Milliseconds: 3000, IsUndated: true}
		s.acceptHello(100, 99)
		s.stepMilliseconds, s.steppedAt, s.stall = 0, 0, tick.Stall{}
		s.acceptGoodbye(104, `["tick",100]`, `["end",100]`, `["tick",101]`, `["goodbye",{"at_ms":101000,"step_ms":3000,"stepped_at_ms":104000}]`)
		s.client.EndCoverage()
		s.isBatch = true
		s.acceptGoodbye(104, `["tick",104]`, `["goodbye",{"at_ms":104500}]`)
	})
}
