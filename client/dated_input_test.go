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
		if len(s.client.streams[0].stalls) > 0 {
			s.Error("a delay of 100 ms is declared")
		}
		s.client.AdvanceTick(time.Unix(101, 0))
		s.stall = tick.Stall{First: 100, Last: 103, Milliseconds: 2000, IsUndated: true}
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		if actual := s.client.getRecordingStream().buildHello().Stall; actual != s.stall {
			s.Errorf("the stall is %+v, expected %+v", actual, s.stall)
		}
	})
}

func TestStallIsDatedOnlyIfTheInputMarksTheStartOfEachSecond(t *testing.T) {
	for firstMilliseconds, isUndated := range map[int64]bool{100_000: false, 99_900: true} {
		runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
			s.client.AdvanceTick(time.UnixMilli(firstMilliseconds))
			s.client.MarkCaughtUp()
			time.Sleep(1900 * time.Millisecond)
			s.client.AdvanceTick(time.UnixMilli(101_900))
			s.client.MarkCaughtUp()
			s.stall = tick.Stall{First: 100, Last: 101, Milliseconds: 1900, IsUndated: isUndated}
			s.acceptHello(100, 99)
		})
	}
}

func TestSeparateStallsAreMergedOnlyBeyondTheLimitOfAHello(t *testing.T) {
	var s stream
	limit := int64(len(tick.StallList{}))
	for index := range limit + 2 {
		s.declareStall(10*index+1, 10*index+2, time.Second, true)
		s.declareStall(10*index+2, 10*index+3, time.Second, true)
	}
	hello := s.buildHello()
	for index, stall := range hello.EarlierStalls {
		if first := 10*int64(index) + 1; stall.First != first || stall.Last != first+2 {
			t.Errorf("stall %d is %+v, expected ticks %d to %d", index, stall, first, first+2)
		}
	}
	if hello.Stall.First != 10*limit+1 || hello.Stall.Last != 10*limit+13 {
		t.Errorf("the last stall is %+v, expected the last two", hello.Stall)
	}
}
