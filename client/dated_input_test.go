package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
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

func (s *script) buildNextHello() tick.Hello {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	return s.client.getRecordingStream().buildHello()
}

func TestStallIsDatedOnlyIfTheInputMarksTheStartOfEachSecond(t *testing.T) {
	for name, test := range map[string]struct {
		// The first heartbeat precedes the stall.
		heartbeatMilliseconds []int64
		// These belong to the last part of the stall.
		firstTick int64
		isUndated bool
	}{
		"each second":           {[]int64{100_000, 101_050, 102_050}, 100, false},
		"additional heartbeats": {[]int64{99_900, 101_000, 101_100, 101_900, 102_000, 102_900}, 100, false},
		"all late":              {[]int64{99_900, 101_900, 102_900}, 100, true},
		"first late":            {[]int64{100_000, 101_850, 102_050}, 100, true},
		"last late":             {[]int64{100_000, 101_050, 102_850}, 101, true},
		"first missing":         {[]int64{99_950, 100_950, 102_050}, 100, true},
		"at the limit":          {[]int64{100_000, 101_100, 102_101}, 101, true},
		"last missing":          {[]int64{100_000, 101_050, 101_100}, 101, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Options{MaxLag: time.Minute}, func(s *script) {
				s.client.AdvanceTick(time.UnixMilli(test.heartbeatMilliseconds[0]))
				s.client.MarkCaughtUp()
				time.Sleep(2900 * time.Millisecond)
				for _, milliseconds := range test.heartbeatMilliseconds[1:] {
					s.client.AdvanceTick(time.UnixMilli(milliseconds))
				}
				s.client.MarkCaughtUp()
				expected := tick.Stall{First: test.firstTick, Last: 102, Milliseconds: 2900, IsUndated: test.isUndated}
				var expectedEarlier tick.Stall
				if test.firstTick > 100 {
					expectedEarlier = tick.Stall{First: 100, Last: test.firstTick, Milliseconds: 2900}
				}
				if hello := s.buildNextHello(); hello.EarlierStalls[0] != expectedEarlier || hello.Stall != expected {
					s.Errorf("the stalls are %+v and %+v, expected %+v and %+v", hello.EarlierStalls[0], hello.Stall, expectedEarlier, expected)
				}
			})
		})
	}
}

func TestStallFilesAnEventBeforeAnEarlyHeartbeatUnderItsOwnTick(t *testing.T) {
	var violation error
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(1900 * time.Millisecond)
		actual, err := s.client.Send([]byte("a")) // It was written at 101.05 s.
		s.expectError(err, nil)
		s.client.AdvanceTick(time.UnixMilli(101_100))
		if !s.client.MarkCaughtUp() && actual != 101 && !s.buildNextHello().Stall.IsUndated {
			violation = fmt.Errorf("an event of tick 101 is in tick %d, without a loss", actual)
		}
	})
	knownissue.ExpectFailure(t, "stall-moves-events-before-heartbeat", violation)
}

func TestHeartbeatAfterABackwardStepIsNoStall(t *testing.T) {
	runScript(t, Options{MaxLag: time.Minute}, func(s *script) {
		s.forwardFor(3 * time.Second)
		s.clockOffset.Add(int64(-1500 * time.Millisecond))
		s.client.AdvanceTick(time.UnixMilli(101_500))
		if stall := s.buildNextHello().Stall; stall != (tick.Stall{}) {
			s.Errorf("the stall is %+v, expected none", stall)
		}
	})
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
