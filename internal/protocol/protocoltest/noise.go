package protocoltest

import (
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// DrawSlice returns the noise that seed gives a relay with the given roles.
func DrawSlice(round *protocol.Round, roles roster.Role, seed [32]byte) vector.Vector {
	slice := vector.New(round.GetShape(roles))
	round.Noise.WriteSlice(seed, &round.Measurement, roles, slice)
	return slice
}
