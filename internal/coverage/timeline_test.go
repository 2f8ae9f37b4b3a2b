package coverage

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

// The machine is suspended, rebooted and moved at random, and takes far more readings than a timeline keeps.
func TestBoundsContainTheTrueTime(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		trueTime := int64(1_800_000_000_000)
		now := Instant{Boot: "first"}
		trueTimes := map[Instant]int64{}
		tracker := new(Tracker)
		tracker.Timeline.Start(now, trueTime)
		run := func(limit int64) {
			elapsed := 1 + random.Int64N(limit)
			trueTime += elapsed
			now.Uptime += elapsed
			tracker.Timeline.Advance(now.Uptime, trueTime)
		}
		for step := range 1000 {
			run(5000)
			trueTimes[now] = trueTime
			run(5000)
			switch draw := random.IntN(100); {
			case draw < 3:
				trueTime += random.Int64N(60_000)
			case draw < 4:
				now = Instant{Boot: strconv.Itoa(step), Uptime: random.Int64N(30_000)}
				trueTime += now.Uptime + random.Int64N(60_000)
				now.Uptime += random.Int64N(2) * 1e9
				restored := new(Tracker)
				assert.RequireNoError(t, codec.Decode(codec.Encode(tracker), restored))
				tracker = restored
				tracker.Timeline.Start(now, trueTime)
			default:
				sentAt := now.Uptime
				run(300)
				collectorTime := trueTime
				run(300)
				tracker.AddReading(sentAt, collectorTime)
				if earliest := tracker.Timeline.ComputeEarliest(now, 60_000); trueTime-earliest > 300 {
					t.Fatalf("seed %d: just after a reading the lower bound is %d ms early, expected at most 300", seed, trueTime-earliest)
				}
			}
		}
		for instant, expected := range trueTimes {
			earliest := tracker.Timeline.ComputeEarliest(instant, 60_000)
			if latest, _ := tracker.Timeline.computeLatest(instant, 0); expected < earliest || expected > latest {
				t.Fatalf("seed %d: the bounds of %v are %d and %d, expected %d between them", seed, instant, earliest, latest, expected)
			}
		}
	}
}

func TestReadingsFromALaterUptimeOfTheSameBootAreForgotten(t *testing.T) {
	var tracker Tracker
	tracker.Timeline.Start(Instant{"boot", 50_000}, 1_000_000)
	tracker.AddReading(50_000, 1_000_000)
	tracker.Timeline.Start(Instant{"boot", 20_000}, 1_010_000)
	if latest, _ := tracker.Timeline.computeLatest(tracker.Timeline.GetNow(), 0); latest != Unbounded {
		t.Errorf("after a revert of the uptime the upper bound is %d, expected none", latest)
	}
}

func TestOnlyAPromptReadingSupersedesAnOldOne(t *testing.T) {
	const maxAge = 8000
	for name, test := range map[string]struct{ sentAt, receivedAt, expected int64 }{
		"prompt":              {6900, 7000, 1_002_000},
		"delayed":             {1000, 7000, 1_009_000},
		"delayed, much later": {1000, 8500, 1_000_500},
	} {
		var tracker Tracker
		tracker.Timeline.Start(Instant{"boot", 0}, 0)
		tracker.AddReading(0, 1_000_000)
		tracker.Timeline.Advance(test.receivedAt, 0)
		tracker.AddReading(test.sentAt, 1_000_000)
		if earliest := tracker.Timeline.ComputeEarliest(Instant{"boot", 9000}, maxAge); earliest != test.expected {
			t.Errorf("%s: earliest is %d, expected %d", name, earliest, test.expected)
		}
	}
}

// A prompt reading at the uptime 0 is followed only by one whose answer has taken 4 s.
func TestDelayedReadingLeavesAnOldOneThatAgreesWithIt(t *testing.T) {
	const maxAge, start, driftDeduction = 10_000, 1_000_000, 90
	var tracker Tracker
	tracker.Timeline.Start(Instant{"boot", 0}, start)
	tracker.AddReading(0, start)
	tracker.Timeline.Advance(100_000, start+100_000)
	tracker.AddReading(96_000, start+96_000)
	if earliest := tracker.Timeline.ComputeEarliest(Instant{"boot", 105_000}, maxAge); earliest != start+105_000-driftDeduction {
		t.Errorf("earliest is %d, expected %d", earliest, start+105_000-driftDeduction)
	}
}
