package protocoltest

import (
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// DrawSlice returns the noise that seed gives a relay with the given roles.
func DrawSlice(round *protocol.Round, roles roster.RoleSet, seed [32]byte) vector.Vector {
	slice := vector.New(round.GetShape(roles))
	round.Noise.WriteSlice(seed, &round.Measurement, roles, slice)
	projection.WriteNoise(seed, round.AuditTargets, slice)
	return slice
}

// ConvertToVersion1 turns descriptor into a valid one of protocol 1. Its slices stay, so they exceed the required ones.
func ConvertToVersion1(descriptor *protocol.Descriptor) {
	descriptor.Version, descriptor.TallyNodeCount, descriptor.ShardCount = 0, 0, 0
	descriptor.Noise.Segments = privacy.Segments{Segment: privacy.Segment{HonestCount: descriptor.Noise.HonestCount}}
}
