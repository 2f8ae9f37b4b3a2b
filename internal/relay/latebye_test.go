package relay_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestLateByesOfTheNextRoundDoNotPostponeTheSeal(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(10)
	f.sendBatch(1)
	buildHello := func(name string, second int64) tick.Hello {
		start := startTick + second
		return tick.Hello{Version: tick.Version, Source: fmt.Sprint(name, second), Start: start, StartMilliseconds: start * 1000, Acknowledged: start - 1, Batch: true}
	}
	for second := int64(60); second < 70; second++ {
		// The relay withholds the job's bye until the recorded source has connected.
		f.advanceTo(float64(second))
		recorded := buildHello("recorded", second)
		assert.RequireNoError(t, directory.SaveRun(recorded))
		f.advanceTo(float64(second) + 0.75)
		f.connectSource(formatLine(buildHello("job", second)) + formatLine(tick.Begin(startTick+second)) + goodbye)
		f.connectSource(formatLine(recorded) + goodbye)
	}
	if !f.readReport(0).IsAllocated() {
		t.Error("the first round has no report 10 s after its end")
	}
}
