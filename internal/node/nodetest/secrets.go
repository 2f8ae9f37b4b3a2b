package nodetest

import (
	"crypto/rand"

	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
)

// Masker is a node.Masker that runs in the calling process.
type Masker struct {
	// OmitNoise leaves out the noise slice, so that a test can compare totals exactly.
	OmitNoise bool
}

// CreateLayer implements node.Masker.
func (m Masker) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	effective := *request
	if m.OmitNoise {
		effective.Slice = nil
	}
	return mask.CreateLayer(&effective, drawSeed(), output)
}

func drawSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}
