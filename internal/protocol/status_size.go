package protocol

import "github.com/kalvane/kalcount/internal/measurement"

const (
	// MaxStatusDescriptorBytes bounds the descriptors in one Status, unless it has only one.
	MaxStatusDescriptorBytes = 2 * measurement.MaxEncodedBytes
	// MaxRelayResponseSize bounds an answer to a relay: those descriptors or an address table, and the rest of the message.
	MaxRelayResponseSize = max(MaxStatusDescriptorBytes, measurement.MaxTableBytes) + 16<<20
)

// HasRoomFor reports whether descriptor fits in s. The relay gets the others with its next Status.
func (s *Status) HasRoomFor(descriptor SignedDescriptor) bool {
	size := len(descriptor.Body)
	for _, added := range s.Descriptors {
		size += len(added.Body)
	}
	return len(s.Descriptors) == 0 || size <= MaxStatusDescriptorBytes
}
