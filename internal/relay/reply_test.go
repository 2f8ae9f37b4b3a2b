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

func TestBatchThatEndsDuringADaemonRestartIsCounted(t *testing.T) {
	for name, test := range map[string]struct {
		stopSecond float64
		interrupt  func(*machine)
		expected   []int64
	}{
		"within a round":         {30, func(*machine) {}, []int64{159}},
		"with a relay restart":   {30, (*machine).restartCleanly, []int64{159}},
		"across the round's end": {59.7, func(*machine) {}, []int64{60, 159}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			f.useTimedDaemons()
			d := f.startDaemon()
			f.advanceTo(test.stopSecond)
			d.stop()
			test.interrupt(f.machine)
			f.advanceTo(test.stopSecond + 0.6)
			batch := f.sendBatch(100)
			f.advanceTo(test.stopSecond + 1)
			f.startDaemon()
			f.requireCounts(test.expected...)
			if bye := findReply[tick.Bye](batch); !bye.Counted || !strings.Contains(bye.Reason, "only if a daemon connects") {
				t.Errorf("the bye is %+v, expected it to be counted and to name the condition", bye)
			}
		})
	}
}

func TestBatchIsUncountedIfNoDaemonIsRestarting(t *testing.T) {
	for name, test := range map[string]struct {
		sourceCount             int
		stopSecond, batchSecond float64
	}{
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
