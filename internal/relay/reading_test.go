package relay_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

func TestStaleTimeOfTheTallyCostsNoRound(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"at the seal": {func(f *fixture, _ *daemon) {
			f.advanceTo(59)
			f.tally.timeOffset = -35 * time.Second
			f.advanceTo(62)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"after an answer that the pause has delayed": {func(f *fixture, _ *daemon) {
			f.advanceTo(59.7)
			f.tally.nodes[0].isUnresponsive = true
			f.advanceTo(63.7)
			f.tally.nodes[0].isUnresponsive = false
			f.tally.timeOffset = -4 * time.Second
			f.advanceTo(65)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"in a status": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.tally.timeOffset = -35 * time.Second
			f.tally.nodes[0].restart()
			f.advanceTo(32)
			f.tally.timeOffset = 0
		}, []int64{60, 60}},
		"time that is behind until after the deadline, and may be stale": {func(f *fixture, _ *daemon) {
			f.advanceTo(30)
			f.tally.timeOffset, f.tally.news.MayBeStale = -35*time.Second, true
			f.requireCounts(noReport)
			f.advanceTo(94)
			f.tally.timeOffset, f.tally.news.MayBeStale = 0, false
			f.advanceTo(97)
		}, []int64{60}},
		"time that is behind from an outage until after the deadline": {func(f *fixture, _ *daemon) {
			f.advanceTo(59)
			f.isCutOff = true
			f.advanceTo(62)
			f.isCutOff, f.tally.timeOffset = false, -35*time.Second
			f.requireCounts(noReport)
			f.advanceTo(71)
			f.tally.timeOffset = 0
			f.advanceTo(74)
		}, []int64{60}},
	})
}

// A tally that resumes from a pause of its machine can answer once with a time before the boundary.
func TestStaleTimeAroundTheStartCostsNoRound(t *testing.T) {
	answerStale := func(f *fixture, second float64, offset time.Duration) {
		f.advanceTo(second)
		f.tally.timeOffset = offset
		f.tally.nodes[0].restart()
		f.advanceTo(second + 1.5)
		f.isCutOff = true
		f.advanceTo(max(second+2, 1))
		f.isCutOff, f.tally.timeOffset = false, 0
		f.advanceTo(max(second+4, 3))
	}
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	answerStale(f, -3, -35*time.Second)
	f.requireCounts(60)

	f = newDescribedFixture(t, batchOnly)
	answerStale(f, 20, -35*time.Second)
	f.sendBatch(3).requireOutcome(stream.Committed)
	f.requireCounts(3)
}

func TestStaleTimeReopensNoRoundForBatches(t *testing.T) {
	f := newFixture(t, batchOnly).setAllowance(14 * time.Second)
	f.tally.areKeepersDown = true
	f.stopRelayBetween(50, 61)
	f.advanceTo(61.2)
	f.tally.timeOffset = -10 * time.Second
	f.tally.nodes[0].restart()
	f.advanceTo(63)
	f.sendBatch(3).requireRefusal("has ended")
}

// The relay's clock and its first readings are 8 s ahead, as at a site with one wrong source of time.
func TestLaterReadingsRefuteAnEarlyStart(t *testing.T) {
	for _, sourceCount := range []int{batchOnly, oneSource} {
		f := newFixture(t, sourceCount)
		f.tally.timeOffset = 8 * time.Second
		f.stepClock(8 * time.Second)
		f.startRelay()
		f.announceRounds()
		if sourceCount == oneSource {
			f.startDaemon()
		}
		f.advanceTo(-7)
		// A batch would exclude the relay by itself.
		if sourceCount == batchOnly {
			f.sendBatch(100).requireOutcome(stream.Committed)
		}
		f.advanceTo(45)
		f.tally.timeOffset = 0
		f.requireCounts(noReport)
	}
}

// runWithRightReadingsBetween returns a relay whose clock is wrong by offset, as is the tally's time outside the given seconds.
func runWithRightReadingsBetween(t *testing.T, sourceCount int, offset time.Duration, from, until float64) *fixture {
	f := newFixture(t, sourceCount)
	f.tally.timeOffset = offset
	f.stepClock(offset)
	f.startRelay()
	f.announceRounds()
	if sourceCount == oneSource {
		f.startDaemon()
	}
	if f.advanceTo(1 - offset.Seconds()); sourceCount == batchOnly {
		f.sendBatch(100).requireOutcome(stream.Committed)
	}
	f.advanceTo(from)
	f.tally.timeOffset = 0
	f.tally.nodes[0].restart()
	f.advanceTo(until)
	f.tally.timeOffset = offset
	f.tally.nodes[0].restart()
	f.advanceTo(75)
	return f
}

func TestSustainedReadingsRefuteThoseAtBothBoundaries(t *testing.T) {
	for _, sourceCount := range []int{batchOnly, oneSource} {
		for _, offset := range []time.Duration{8 * time.Second, -8 * time.Second} {
			t.Run(fmt.Sprintf("%d sources, offset %s", sourceCount, offset), func(t *testing.T) {
				t.Parallel()
				runWithRightReadingsBetween(t, sourceCount, offset, 15, 40).requireCounts(noReport)
			})
		}
	}
}

// No pause explains these times, because recent votes confirm them for longer than two sync timeouts.
func TestSustainedWrongTimeInsideARoundCostsIt(t *testing.T) {
	offsetTime := func(from, until float64, offset time.Duration) scenario {
		return scenario{func(f *fixture, _ *daemon) {
			f.advanceTo(from)
			f.tally.timeOffset = offset
			f.announceRounds()
			f.advanceTo(until)
			f.tally.timeOffset = 0
			f.advanceTo(97)
		}, []int64{noReport}}
	}
	runScenarios(t, map[string]scenario{
		"ahead for two intervals":         offsetTime(5, 25, 20*time.Second),
		"behind until after the deadline": offsetTime(30, 94, -35*time.Second),
	})
}

func TestClockReasonLeavesOpenWhoseClockIsWrong(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(10)
	f.tally.timeOffset = 6 * time.Second
	f.tally.nodes[0].restart()
	f.advanceTo(15)
	f.requireHealth("tell the collectors' operators", node.ClockSkew)
}

// The first reading for the seal leaves the round's end open by 4 s.
func TestSlowReadingIsRepeated(t *testing.T) {
	for gain, expected := range map[time.Duration]int64{0: 60, 3 * time.Second: noReport} {
		f := newDescribedFixture(t, oneSource)
		f.startDaemon()
		f.advanceTo(-9)
		f.clockOffset += gain
		f.advanceTo(56)
		f.tally.nodes[0].latency = 4 * time.Second
		f.advanceTo(65)
		f.tally.nodes[0].latency = 0
		f.requireCounts(expected)
		if count := countRequests[protocol.TimeRequest](f.tally.nodes...); gain == 0 && count != 2 {
			t.Errorf("the relay read the time %d times, expected 2", count)
		}
	}
}

func TestOverloadIsNotBlamedOnTheClock(t *testing.T) {
	for name, overload := range map[string]func(*mockNode){
		"slow requests": func(n *mockNode) { n.latency = 2500 * time.Millisecond },
		"slow answers":  func(n *mockNode) { n.latency, n.answerDelay = 2500*time.Millisecond, 2500*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, oneSource)
			overload(f.tally.nodes[0])
			f.announceRounds()
			f.startDaemon()
			f.requireCounts(noReport)
			if health := fmt.Sprint(f.relay.GetHealth()); !strings.Contains(health, "answers have taken too long") || strings.Contains(health, "clock") {
				t.Errorf("health is %s, expected slow answers as the only cause", health)
			}
			*f.tally.nodes[0] = mockNode{address: f.tally.nodes[0].address, sequences: f.tally.nodes[0].sequences}
			if f.advanceTo(189); !f.readReport(2).IsAllocated() {
				t.Error("the round after the overload has no report")
			}
		})
	}
}

func TestRelayThatReceivesNothingAfterTheEndReportsOnlyAfterAnAnswer(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	f.requireCounts(noReport)
	if round := fmt.Sprint(f.relay.GetHealth().Rounds[0]); !strings.Contains(round, "waiting for the collectors' time") {
		t.Errorf("the round's status is %s, expected the missing time", round)
	}
	f.tally.nodes[0].dropsAnswers = false
	f.requireCounts(60, 60)
}

// The tally's machine is paused for 20 s while no keeper runs, so its time stays stale. Its first answers still rest on recent votes.
func TestTimeThatMayBeStaleOverrulesNoReading(t *testing.T) {
	for name, vouchedDuration := range map[string]time.Duration{"keepers down before the pause": 0, "down since the pause": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, batchOnly)
			f.advanceTo(1)
			f.sendBatch(3)
			f.advanceTo(10)
			f.tally.timeOffset, f.tally.nodes[0].uptimeOffset, f.tally.news.MayBeStale = -20*time.Second, -20*time.Second, vouchedDuration == 0
			f.announceRounds()
			f.advanceTo(10 + vouchedDuration.Seconds())
			f.tally.news.MayBeStale = true
			f.advanceTo(30)
			f.sendBatch(4).requireOutcome(stream.Committed)
			f.advanceTo(90)
			f.sendBatch(5).requireOutcome(stream.Committed)
			f.advanceTo(100)
			f.tally.timeOffset, f.tally.news.MayBeStale = 0, false
			f.announceRounds()
			f.requireCounts(7, 5)
		})
	}
}
