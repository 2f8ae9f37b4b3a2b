package client

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

func TestStallOfADatedInputIsNotUndated(t *testing.T) {
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(1700 * time.Millisecond)
		s.client.AdvanceTick(time.Unix(101, 0))
		s.client.MarkCaughtUp()
		s.stall = tick.Stall{First: 100, Last: 101, Milliseconds: 1700}
		s.acceptHello(100, 99)
	})
}

func TestInputThatArrivesInALaterTickIsAnUndatedStall(t *testing.T) {
	runScript(t, Options{MaxLag: time.Minute}, func(s *script) {
		s.forwardFor(3 * time.Second)
		s.client.AdvanceTick(time.UnixMilli(102_900))
		if s.client.streams[0].stall.IsUndated {
			s.Error("a delay of 100 ms is declared")
		}
		s.client.AdvanceTick(time.Unix(101, 0))
		s.stall = tick.Stall{First: 100, Last: 103, Milliseconds: 2000, IsUndated: true}
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		if actual := s.client.getRecordingStream().stall; actual != s.stall {
			s.Errorf("the stall is %+v, expected %+v", actual, s.stall)
		}
	})
}
