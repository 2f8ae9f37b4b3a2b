package protocol

import (
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// ComputeSumLayout returns the layout of the round's sums. Its shape is Shape without the audit's noise, which comes last.
func (r *Round) ComputeSumLayout() measurement.Layout {
	if !r.IsCurrentVersion() {
		return r.Measurement.ComputeUnsegmentedLayout()
	}
	layout := r.Measurement.ComputeLayout(measurement.AllRoles)
	if r.Version == uncheckedFormatVersion {
		layout.Shape = layout.Shape.OmitOverflowWords()
	}
	return layout
}

// GetShape returns the shape of the vector of a relay with the given roles.
func (r *Round) GetShape(roles roster.RoleSet) vector.Shape {
	return measurement.SelectSegments(r.Shape, roles)
}

// NewClassifier returns the classifier for the vector of a relay with the given roles.
func (r *Round) NewClassifier(roles roster.RoleSet) *event.Classifier {
	return event.NewClassifier(&r.Measurement, r.Sketches, roles)
}

// NewLayerRequest returns the request for the layer that follows those of header. A vector's first layer has noise.
func (r *Round) NewLayerRequest(header *EnrollmentHeader, hasNoise bool) *mask.LayerRequest {
	request := &mask.LayerRequest{RoundStart: int64(r.ID), Context: header.ComputeContext(len(header.Layers)), RoundKeys: r.RoundKeys, Shape: r.GetShape(header.Roles)}
	if hasNoise {
		request.Slice = new(r.getNoiseSlice())
	}
	return request
}

func (r *Round) getNoiseSlice() mask.NoiseSlice {
	return mask.NoiseSlice{Measurement: &r.Measurement, Parameters: r.Noise, AuditTargets: r.AuditTargets}
}

// AddTallyNoise adds the tally's top-up noise for inclusions, which have passed CheckInclusions, to sum, and clears its
// withheld segments. It calls drawSeed only if there is either to do.
func (r *Round) AddTallyNoise(relays *roster.Roster, inclusions []Inclusion, sum vector.Vector, drawSeed func(RoundID) [32]byte) {
	if topUp := r.newTopUp(relays, inclusions); topUp != nil {
		noise := topUp.DrawNoise(r.Shape, drawSeed(r.ID))
		defer noise.Clear()
		sum.Add(noise)
		measurement.WithholdSegments(sum, topUp.Withheld)
	}
}

// ComputeTopUp returns the noise that each keeper adds for proposal, which has passed CheckInclusions. It is nil if no
// segment needs a top-up or is withheld. The keeper must check that each enrollment of proposal is that of the relay at its position.
func (r *Round) ComputeTopUp(relays *roster.Roster, proposal *Proposal) *mask.TopUp {
	topUp := r.newTopUp(relays, proposal.Inclusions)
	if topUp != nil {
		topUp.Set = proposal.ComputeSetDigest()
		if proposal.Proof == nil {
			// A keeper's other nodes may have computed this sum under protocol 4.
			topUp.Set = proposal.ComputeDigest()
		}
	}
	return topUp
}

func (r *Round) newTopUp(relays *roster.Roster, inclusions []Inclusion) *mask.TopUp {
	sliceCounts := r.Noise.ComputeTopUp(countIncluded(relays, inclusions))
	withheld := r.SelectWithheldRoles(relays, inclusions)
	if len(sliceCounts) == 0 && withheld == "" {
		return nil
	}
	return &mask.TopUp{Slice: r.getNoiseSlice(), SliceCounts: sliceCounts, Withheld: withheld}
}
