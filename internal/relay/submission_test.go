package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestRelayReportsExclusionOnlyIfTheTallyCannotHaveItsReport(t *testing.T) {
	rejection := protocol.Refuse(protocol.Rejected, "round is closed")
	for name, test := range map[string]struct {
		// answers are those to the successive reports. A nil answer is lost.
		answers  []protocol.Message
		expected string
	}{
		"first attempt":     {[]protocol.Message{rejection}, "excluded: "},
		"lost confirmation": {[]protocol.Message{nil, rejection}, "the result shows whether it is included: "},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, 0)
			f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
			f.advanceTo(59)
			answers := test.answers
			for range 20 {
				f.runtime.SetTime(f.runtime.Now().Add(time.Second))
				f.runtime.RunUntilIdle(f.relay, func(peer network.Collector, request protocol.Message) (answer protocol.Message) {
					if _, isReport := request.(*protocol.Report); !isReport {
						return f.answerAsTally(peer, request)
					}
					answer, answers = answers[0], answers[1:]
					return answer
				})
			}
			assert.ExpectText(t, f.relay.GetHealth().Rounds[0].Detail, test.expected, "round is closed")
		})
	}
}

func TestRelayResumedAfterTheEndDoesNotReportExclusion(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye)
	f.advanceTo(30)
	assert.RequireNoError(t, f.relay.Shutdown())
	f.startRelay(time.Unix(startTick+65, 0))
	f.runtime.RunUntilIdle(f.relay, func(peer network.Collector, request protocol.Message) protocol.Message {
		if _, isEnrollment := request.(*protocol.EnrollRequest); isEnrollment {
			return protocol.Refuse(protocol.Rejected, "outdated checkpoint")
		}
		return f.answerAsTally(peer, request)
	})
	assert.ExpectText(t, f.relay.GetHealth().Rounds[0].Detail, "the result shows whether it is included: ", "outdated checkpoint")
}
