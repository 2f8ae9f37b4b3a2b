package relay

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// maskedVector is a vector with the list of its layers, which is not signed.
type maskedVector struct {
	vector     vector.Vector
	enrollment protocol.Enrollment
}

// drawLayer returns fresh masks, as the next layer of enrollment. The first layer carries the noise.
// It reads only fields of round that never change.
func (r *Relay) drawLayer(round *roundState, enrollment protocol.Enrollment) (maskedVector, error) {
	layer := maskedVector{vector.New(round.GetShape(round.Roles)), enrollment}
	header := &layer.enrollment.Header
	header.Descriptor = round.Digest
	header.Relay = r.env.Key.Public()
	header.Roles = round.Roles
	encapsulations, err := r.options.Masker.CreateLayer(round.NewLayerRequest(header, len(header.Layers) == 0), layer.vector)
	if err != nil {
		layer.vector.Clear()
		return maskedVector{}, fmt.Errorf("create a mask layer for round %s: %w", round.ID, err)
	}
	layer.enrollment.AddLayer(encapsulations)
	return layer, nil
}

// addLayer returns a new vector, base plus fresh masks, which the sum overwrites. base may be the zero value.
func (r *Relay) addLayer(round *roundState, base maskedVector) (maskedVector, error) {
	layered, err := r.drawLayer(round, base.enrollment)
	if err == nil && base.vector.IsAllocated() {
		layered.vector.Add(base.vector)
	}
	return layered, err
}

func (round *roundState) needsVector() bool {
	return round.enrollment == nil && round.Phase.awaitsKeepers()
}

// createVector is for a frame or a batch that cannot wait for createVectorAhead, and for a resume.
func (r *Relay) createVector(round *roundState, base maskedVector) error {
	layered, err := r.addLayer(round, base)
	r.installVector(round, layered, err)
	return err
}

// createVectorAhead computes without the mutex, so that the previous round's frames are not delayed.
func (r *Relay) createVectorAhead(round *roundState) {
	r.env.Go(func() {
		layered, err := r.addLayer(round, maskedVector{})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.installVector(round, layered, err)
		round.maskRetry.End(r.env, err, failover.ComputeRetryLimit(round.Round))
	})
}

// installVector signs the vector's enrollment as the next of the round's chain.
func (r *Relay) installVector(round *roundState, layered maskedVector, err error) {
	defer r.env.Wake()
	switch {
	case err != nil:
		r.env.Logger.Error("cannot mask the counters", "error", err)
	case r.isStopped || !round.needsVector():
	case r.lacksStoredChain(round):
		r.abandonRound(round, chainRefused, conflictReason)
	// The seal needs an enrollment too.
	case len(round.Chain)+2 > protocol.MaxEnrollmentCount:
		r.abandonRound(round, roundRejected, "the relay has reached the limit of %d enrollments", protocol.MaxEnrollmentCount)
	default:
		r.extendChain(round, &layered.enrollment)
		r.recordSignedEnrollment(round)
		if round.applyTransition(vectorCreated) {
			round.masked = layered.vector
		}
	}
}

// extendChain signs enrollment, and makes it the round's.
func (r *Relay) extendChain(round *roundState, enrollment *protocol.Enrollment) {
	round.enrollment = enrollment
	enrollment.Header.Ancestors = round.Chain
	round.Chain = protocol.NewEnrollmentChain(&enrollment.Header, round.SignEnrollment(r.env.Key, enrollment))
}

// pollSealLayer reports whether a round that is due for its seal has the layer of its report. An image of the relay's memory from
// before lacks that layer, so its difference from the report is no count.
func (r *Relay) pollSealLayer(round *roundState, alarm *node.Alarm) bool {
	if round.sealLayer == nil && round.maskRetry.Begin(alarm) {
		enrollment := *round.enrollment
		enrollment.Header.IsSeal = true
		r.env.Go(func() {
			layer, err := r.drawLayer(round, enrollment)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if err != nil {
				r.env.Logger.Error("cannot mask the counters", "error", err)
			} else if !round.sealAt.IsZero() {
				round.sealLayer = &layer
			}
			round.maskRetry.End(r.env, err, failover.ComputeRetryLimit(round.Round))
		})
	}
	return round.sealLayer != nil
}

// applySealLayer follows a successful pollSealLayer.
func (r *Relay) applySealLayer(round *roundState) {
	layer := round.sealLayer
	layer.vector.Add(round.masked)
	round.masked.Clear()
	round.masked, round.sealLayer = layer.vector, nil
	r.extendChain(round, &layer.enrollment)
}
