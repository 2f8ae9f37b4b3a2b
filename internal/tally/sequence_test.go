package tally_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestTallyRefusesASequenceNumberBelowAnEarlierOne(t *testing.T) {
	f := newEnrolledFixture(t)
	createRequest := func(sequence uint32) *protocol.SequenceRequest {
		return &protocol.SequenceRequest{Round: roundID, Sequence: sequence}
	}
	for _, sequence := range []uint32{0, 3, 3} {
		nodetest.RequireAnswer[protocol.TimeResponse](t, f.sendFromRelay(0, createRequest(sequence)))
	}
	f.requireRefusalCode(f.sendFromRelay(0, createRequest(2)), protocol.Conflict)
	f.requireRefusalCode(f.sendFromRelay(0, &protocol.TimeRequest{Sequence: *createRequest(2)}), protocol.Conflict)
	nodetest.RequireAnswer[protocol.TimeResponse](t, f.sendFromRelay(0, &protocol.TimeRequest{Sequence: *createRequest(4)}))
	nodetest.RequireAnswer[protocol.TimeResponse](t, f.sendFromRelay(0, new(protocol.TimeRequest)))
	nodetest.RequireAnswer[protocol.TimeResponse](t, f.sendFromRelay(1, createRequest(0)))
}
