package tally_test

import (
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// consentLatency is the time that the relays take to consent.
const consentLatency = 20 * time.Millisecond

// consentAsRelays makes each relay that is responsive turn to the first node that answers it. It sends nothing before the
// report deadline, so that it leaves the relays' polling flags to the tests.
func (f *fixture) consentAsRelays(listNodes func(relayIndex int) []*tally.Tally) (hasNewConsent bool) {
	if f.round == nil || f.runtime.Now().Before(f.round.GetReportDeadline()) {
		return false
	}
	previous := f.consents
	for relayIndex := range f.consents {
		for _, asked := range listNodes(relayIndex) {
			if f.unresponsiveRelays>>relayIndex&1 != 0 || f.consentAt(asked, relayIndex) {
				break
			}
		}
	}
	if f.consents != previous {
		f.runtime.SetTime(f.runtime.Now().Add(consentLatency))
	}
	return f.consents != previous
}

// consentAt shows a relay's consent to a node, after giving it if the relay has none.
func (f *fixture) consentAt(asked *tally.Tally, relayIndex int) (isAnswered bool) {
	consent := &f.consents[relayIndex]
	var status *protocol.Status
	request := &protocol.StatusRequest{Rounds: []protocol.HeldRound{{Round: roundID, Descriptor: f.round.Digest, Consent: *consent}}}
	request.Rounds[0].ConsentSignature = protocol.SignConsent(nodetest.GetRelayKey(relayIndex), roundID, *consent)
	asked.Handle(nodetest.GetRelayKey(relayIndex).Public(), request, func(answer protocol.Message) { status, _ = answer.(*protocol.Status) })
	if status == nil {
		return false
	}
	if shown := status.Rounds[0].Commitment; *consent == (protocol.Commitment{}) && shown != *consent {
		*consent = shown
		return f.consentAt(asked, relayIndex)
	}
	return true
}
