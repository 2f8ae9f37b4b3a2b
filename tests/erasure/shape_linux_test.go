package erasure

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/harness"
)

var (
	roundID          = regexp.MustCompile(`\d{8}T\d{6}Z`)
	confirmationLine = regexp.MustCompile(`report confirmed`)
	// variableText matches what differs between any two relays: log times, names, keys and ports.
	variableText = regexp.MustCompile(`time=\S+|kalcount_start_timestamp_seconds \d+|relay-\d|[0-9a-f]{64}|127\.0\.0\.1:\d+`)
)

func (f *fixture) isAboutOtherRound(text string) bool {
	id := roundID.FindString(text)
	return id != "" && id != f.round.ID.String()
}

// listLines omits the lines about other rounds, in which the relays' sources started at different times.
func (f *fixture) listLines(text []byte) []string {
	return slices.DeleteFunc(strings.Split(variableText.ReplaceAllString(string(text), "*"), "\n"), f.isAboutOtherRound)
}

func (f *fixture) listLogLines(output snapshot) []string {
	return f.listLines(output.findRegion("log"))
}

// formatShape returns a relay's log, metrics and status, and the sizes of its files and messages.
func (f *fixture) formatShape(t *testing.T, r *relay) (lines []string) {
	for _, part := range f.captureOutput(t, r) {
		switch {
		case part.name == "log" || part.name == "metrics" || strings.HasPrefix(part.name, "status"):
			lines = append(lines, f.listLines(part.data)...)
		case strings.HasPrefix(part.name, "state/") && !f.isAboutOtherRound(part.name):
			lines = append(lines, fmt.Sprintf("%s has %d bytes", part.name, len(part.data)))
		}
	}
	// Whether a request is repeated, and how often the status is polled, depends on the tally's timing.
	var messages []string
	for _, frame := range r.traffic.captureTraffic() {
		message, err := protocol.DecodeMessage(frame.data[frameHeaderSize:])
		assert.RequireNoError(t, err)
		enrollment, isEnrollment := message.(*protocol.EnrollRequest)
		report, isReport := message.(*protocol.Report)
		if isEnrollment && enrollment.Round == f.round.ID || isReport && report.Round == f.round.ID {
			messages = append(messages, fmt.Sprintf("%T has %d bytes", message, len(frame.data)))
		} else if !isEnrollment && !isReport {
			messages = append(messages, fmt.Sprintf("%T", message))
		}
	}
	slices.Sort(messages)
	return append(lines, slices.DeleteFunc(slices.Compact(messages), func(line string) bool { return line == "*protocol.Refusal" })...)
}

// formatDifference returns, on one line, the lines that each of two unequal shapes has more often than the other.
func formatDifference(busyShape, idleShape []string) string {
	var onlyBusy []string
	onlyIdle := slices.Clone(idleShape)
	for _, line := range busyShape {
		if index := slices.Index(onlyIdle, line); index >= 0 {
			onlyIdle = slices.Delete(onlyIdle, index, index+1)
		} else {
			onlyBusy = append(onlyBusy, line)
		}
	}
	if len(onlyBusy)+len(onlyIdle) == 0 {
		return "the lines differ only in their order"
	}
	return fmt.Sprintf("only the busy relay has %q, only the idle relay has %q", onlyBusy, onlyIdle)
}

// compareWithIdleRelay gives idle as many empty frames as busy had full ones. Invariant 7 makes them look alike.
func (f *fixture) compareWithIdleRelay(t *testing.T, busy, idle *relay) {
	if slices.Equal(f.formatShape(t, busy), f.formatShape(t, idle)) {
		t.Error("positive control: a relay that has reported has the shape of one that has not")
	}
	s := idle.getSource(t)
	for range frameCount {
		s.closeFrame()
	}
	f.reportRound(t, idle)
	// The relays are observed one after the other while later rounds proceed, so they may differ for a moment.
	// A difference that results from the events would persist.
	var busyShape, idleShape []string
	err := harness.WaitUntil(waitTimeout/3, "the busy and the idle relay have the same shape", func() bool {
		busyShape, idleShape = f.formatShape(t, busy), f.formatShape(t, idle)
		return slices.Equal(busyShape, idleShape)
	})
	if err != nil {
		t.Errorf("%v: %s\nbusy relay:\n%s\nidle relay:\n%s", err, formatDifference(busyShape, idleShape), strings.Join(busyShape, "\n"), strings.Join(idleShape, "\n"))
	}
	// A relay writes its report once the round is overdue.
	report := []secret{newRandomSecret("the report", f.waitForReport(t, busy).Vector)}
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "positive control: the report is found in the files", func() bool {
		return len(captureDisk(t, busy.Node).findSecrets(report)) > 0
	}))
}

func TestDescribeDifference(t *testing.T) {
	for _, testCase := range []struct{ busy, idle, expected string }{
		{"a b c", "a d c", `only the busy relay has ["b"], only the idle relay has ["d"]`},
		{"a", "a a", `only the busy relay has [], only the idle relay has ["a"]`},
		{"a b", "b a", "the lines differ only in their order"},
	} {
		if actual := formatDifference(strings.Fields(testCase.busy), strings.Fields(testCase.idle)); actual != testCase.expected {
			t.Errorf("the difference of %q and %q is %q, expected %q", testCase.busy, testCase.idle, actual, testCase.expected)
		}
	}
}
