package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func (s *script) checkStallIsDated() error {
	if stall := s.buildNextHello().Stall; stall.IsUndated {
		return fmt.Errorf("the stall %+v costs the rounds on both sides of a boundary", stall)
	}
	return nil
}

func TestHeartbeatDatesNoStallAfterTheNextMark(t *testing.T) {
	runScript(t, Options{MaxLag: time.Minute}, func(s *script) {
		time.Sleep(1100 * time.Millisecond)
		s.client.AdvanceTick(time.UnixMilli(101_000))
		s.client.MarkCaughtUp()
		time.Sleep(1100 * time.Millisecond)
		s.client.MarkCaughtUp()
		if s.checkStallIsDated() == nil {
			s.Errorf("the stall into tick 102 is dated without a heartbeat of that tick")
		}
	})
}

func TestFutureHeartbeatDatesNoStall(t *testing.T) {
	runScript(t, Options{MaxLag: time.Minute}, func(s *script) {
		time.Sleep(1900 * time.Millisecond)
		s.client.AdvanceTick(time.UnixMilli(105_000))
		s.client.MarkCaughtUp()
		if s.checkStallIsDated() == nil {
			s.Errorf("the stall into tick 101 is dated by a heartbeat of tick 105")
		}
	})
}

func TestPauseThatIncludesTheDaemonIsDated(t *testing.T) {
	var violation error
	runScript(t, Options{MaxLag: 2 * time.Second}, func(s *script) {
		time.Sleep(1700 * time.Millisecond)
		s.client.AdvanceTick(time.UnixMilli(101_700))
		s.client.MarkCaughtUp()
		violation = s.checkStallIsDated()
	})
	knownissue.ExpectFailure(t, "pause-excludes-follower", violation)
}
