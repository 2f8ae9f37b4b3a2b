package relay_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// Until second 65 the tally gets the same requests from this relay as from a healthy one that receives no answers.
func TestRelayWithoutAnswersSendsNoReportThatALateSourceRefutes(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	f.advanceTo(65)
	f.requireStoredReport()
	f.tally.nodes[0].dropsAnswers, f.isCutOff = false, true
	f.connectSource(formatLine(lateHello) + formatTicks(50, 50, 7) + goodbye)
	f.requireCounts(noReport)
}

// The snapshot is from second 50. The lost execution has reported at second 60, so a second vector would share its masks.
func TestRevertedRelayWithoutAnswersSendsNoVector(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.startDaemon()
	f.advanceTo(50)
	f.isFrozen = true
	f.advanceTo(62)
	f.isFrozen, f.tally.nodes[0].dropsAnswers = false, true
	f.advanceTo(80)
	f.requireStoredReport()
	for _, request := range f.tally.nodes[0].requests {
		if bytes.Contains(protocol.EncodeMessage(request), []byte("vector")) {
			t.Errorf("the relay has sent a vector in a %T", request)
		}
	}
}
