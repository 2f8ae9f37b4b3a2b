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
