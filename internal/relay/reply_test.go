package relay_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestSessionWarnsOncePerTickAndOnlyOnRequest(t *testing.T) {
	const incompleteEvent = `{"type":"guard_connection","Client":"192.0.2.7"}` + "\n"
	for isRequested, expectedCount := range map[bool]int{false: 0, true: 2} {
		f := newDescribedFixture(t, relay.BatchMode)
		f.advanceTo(1)
		text := formatLine(tick.Hello{Version: tick.Version, Source: "a", Start: startTick, Acknowledged: startTick - 1, Warnings: isRequested})
		for offset := range int64(2) {
			text += formatLine(tick.Begin(startTick+offset)) + streamEvent + incompleteEvent + incompleteEvent + formatLine(tick.End(startTick+offset))
		}
		output := readOutput(f.connectSource(text + goodbye))
		if strings.Count(output, `["warning"`) != expectedCount || strings.Count(output, `"line":1,"cause":"guard_connection event: field \"client\"`) != expectedCount {
			t.Errorf("output is %q, expected %d warnings for line 1", output, expectedCount)
		}
		f.requireCounts(2, 0)
	}
}

func TestBatchIsUncountedIfNoDaemonIsRestarting(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount             int
		stopSecond, batchSecond float64
	}{
		"just after the last stop":           {1, 30, 30.6},
		"last stop in the previous round":    {1, 10, 60},
		"gap above max_source_gap":           {1, 10, 20},
		"no daemon in the previous round":    {1, 10, 120},
		"second daemon that never connected": {2, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			f.options.SourceCount = test.sourceCount
			f.restartCleanly()
			d := f.startDaemon()
			f.advanceTo(test.stopSecond)
			d.stop()
			f.advanceTo(test.batchSecond)
			batch := f.sendBatch(1)
			if f.advanceTo(test.batchSecond + 6); !batch.hasEnded || findReply[tick.Bye](batch).Counted {
				t.Errorf("the replies are %+v, expected an uncounted bye", batch.replies)
			}
		})
	}
}
