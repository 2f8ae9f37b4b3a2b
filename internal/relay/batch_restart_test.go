package relay_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestBatchThatEndsDuringADaemonRestartIsReportedOnce(t *testing.T) {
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
			if bye := findReply[tick.Bye](batch); !bye.Counted && !strings.Contains(bye.Reason, "only if a daemon connects") {
				t.Errorf("the bye is %+v, expected it to be counted or to name the condition", bye)
			}
		})
	}
}
