package relay

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// maskedVector is a vector with the list of its layers, which is not signed.
type maskedVector struct {
	vector     vector.Vector
	enrollment protocol.Enrollment
}

// addLayer returns a new vector, base plus fresh masks. On the zero base the layer is the first, and carries the noise.
// The masks are overwritten in place by the sum. It reads only fields of round that never change.
func (r *Relay) addLayer(round *roundState, base maskedVector) (maskedVector, error) {
	layered := maskedVector{vector.New(round.GetShape(round.Roles)), base.enrollment}
	header := &layered.enrollment.Header
	header.Descriptor = round.Digest
	header.Relay = r.env.Key.Public()
	header.Roles = round.Roles
	encapsulations, err := r.options.Masker.CreateLayer(round.NewLayerRequest(header, !base.vector.IsAllocated()), layered.vector)
	if err != nil {
		layered.vector.Clear()
		return maskedVector{}, fmt.Errorf("create a mask layer for round %s: %w", round.ID, err)
	}
	if base.vector.IsAllocated() {
		layered.vector.Add(base.vector)
	}
	layered.enrollment.AddLayer(encapsulations)
	return layered, nil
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
	case len(round.Chain) >= protocol.MaxEnrollmentCount:
		r.abandonRound(round, roundRejected, "the relay has reached the limit of %d enrollments", protocol.MaxEnrollmentCount)
	default:
		round.enrollment = &layered.enrollment
		round.enrollment.Header.Ancestors = round.Chain
		round.Chain = protocol.NewEnrollmentChain(&round.enrollment.Header, round.SignEnrollment(r.env.Key, round.enrollment))
		r.recordSignedEnrollment(round)
		if round.applyTransition(vectorCreated) {
			round.masked = layered.vector
		}
	}
}
