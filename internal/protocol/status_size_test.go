package protocol_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestStatusWithTheLargestDescriptorsFitsARelaysLimit(t *testing.T) {
	largest := protocol.SignedDescriptor{Body: make([]byte, measurement.MaxEncodedBytes+1<<20)}
	status := new(protocol.Status)
	for range protocol.MaxRoundsAhead + 1 {
		if status.HasRoomFor(largest) {
			status.Descriptors = append(status.Descriptors, largest)
		}
	}
	if size := len(protocol.EncodeMessage(status)); len(status.Descriptors) == 0 || size > protocol.MaxRelayResponseSize {
		t.Errorf("the status has %d descriptors and %d bytes, expected at least one and at most %d", len(status.Descriptors), size, protocol.MaxRelayResponseSize)
	}
}
