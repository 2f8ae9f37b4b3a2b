package protocol

import (
	"bytes"

	"github.com/kalvane/kalcount/internal/codec"
)

// ProposalDelta is a proposal without the enrollments of a forecast, which are most of its bytes.
type ProposalDelta struct {
	// Forecast is the hash of the forecast.
	Forecast codec.Digest `cbor:"forecast"`
	// Rest has only the enrollments that the forecast lacks. Positions has the index of each in the whole list.
	Rest      Proposal `cbor:"rest"`
	Positions []int    `cbor:"positions,omitempty"`
}

// NewProposalDelta returns nil if proposal lacks an enrollment of forecast.
func NewProposalDelta(proposal *Proposal, forecast []byte) *ProposalDelta {
	delta := &ProposalDelta{Forecast: codec.HashBytes(forecast), Rest: *proposal}
	delta.Rest.Enrollments = nil
	for position, enrollment := range proposal.ListEnrollments() {
		var isForecast bool
		if forecast, isForecast = bytes.CutPrefix(forecast, enrollment[:]); !isForecast {
			delta.Rest.Enrollments = append(delta.Rest.Enrollments, enrollment[:]...)
			delta.Positions = append(delta.Positions, position)
		}
	}
	if len(forecast) > 0 {
		return nil
	}
	return delta
}

// Apply returns the proposal, which is not yet verified, or nil if d is malformed or belongs to another forecast.
func (d *ProposalDelta) Apply(forecast []byte) *Proposal {
	const digestSize = len(codec.Digest{})
	if codec.HashBytes(forecast) != d.Forecast || len(d.Rest.Enrollments) != len(d.Positions)*digestSize {
		return nil
	}
	enrollments := make([]byte, 0, len(forecast)+len(d.Rest.Enrollments))
	for index, position := range d.Positions {
		nextPosition := len(enrollments) / digestSize
		if position < nextPosition || position-nextPosition > len(forecast)/digestSize {
			return nil
		}
		size := (position - nextPosition) * digestSize
		enrollments = append(append(enrollments, forecast[:size]...), d.Rest.Enrollments[index*digestSize:][:digestSize]...)
		forecast = forecast[size:]
	}
	proposal := d.Rest
	proposal.Enrollments = append(enrollments, forecast...)
	return &proposal
}
