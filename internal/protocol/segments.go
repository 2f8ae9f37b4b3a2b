package protocol

import (
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// GetShape returns the shape of the vector of a relay with the given roles.
func (r *Round) GetShape(roster.Role) vector.Shape { return r.Shape }

// NewClassifier returns the classifier for the vector of a relay with the given roles.
func (r *Round) NewClassifier(roster.Role) *event.Classifier {
	return event.NewClassifier(&r.Measurement, r.Sketches)
}

// NewLayerRequest returns the request for the layer that follows those of header. A vector's first layer has noise.
func (r *Round) NewLayerRequest(header *EnrollmentHeader, hasNoise bool) *mask.LayerRequest {
	request := &mask.LayerRequest{RoundStart: int64(r.ID), Context: header.ComputeContext(len(header.Layers)), RoundKeys: r.RoundKeys, Shape: r.GetShape(header.Roles)}
	if hasNoise {
		request.Slice = &mask.NoiseSlice{Measurement: &r.Measurement, Parameters: r.Noise}
	}
	return request
}

// AddTallyNoise adds the tally's top-up noise for inclusions to sum.
func (r *Round) AddTallyNoise(*roster.Roster, []Inclusion, vector.Vector, func(RoundID) [32]byte) {}

// ComputeTopUp returns the noise that each keeper adds to its sum for proposal.
func (r *Round) ComputeTopUp(_ *roster.Roster, proposal *Proposal) *mask.TopUp {
	return &mask.TopUp{Proposal: proposal.Digest()}
}
