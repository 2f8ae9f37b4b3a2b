package mask

import (
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/vector"
)

// LayerRequest holds the public inputs of one mask layer.
type LayerRequest struct {
	// RoundStart is the start of the round in Unix seconds.
	RoundStart int64
	Context    Context
	// RoundKeys holds each keeper's public round key.
	RoundKeys [][]byte
	// Shape is that of a relay with Context.Roles.
	Shape vector.Shape
	// Slice is set for the first layer of a vector, which also carries the relay's noise.
	Slice *NoiseSlice
}

// NoiseSlice determines the distribution of one slice of noise.
type NoiseSlice struct {
	Measurement  *measurement.Measurement
	Parameters   privacy.Parameters
	AuditTargets []projection.Target
}

// CreateLayer overwrites output with the sum of one fresh mask per keeper and, if the request has a slice, the
// noise that noiseSeed determines. It returns the keepers' encapsulations, concatenated in keeper order.
func CreateLayer(request *LayerRequest, noiseSeed [32]byte, output vector.Vector) ([]byte, error) {
	output.Clear()
	if slice := request.Slice; slice != nil {
		slice.Parameters.WriteSlice(noiseSeed, slice.Measurement, request.Context.Roles, output)
		projection.WriteNoise(noiseSeed, slice.AuditTargets, output)
	}
	scratch := vector.New(vector.Shape{CounterCount: request.Shape.CounterCount})
	defer scratch.Clear()
	encapsulations := make([]byte, 0, len(request.RoundKeys)*EncapsulationSize)
	for keeperIndex, publicKey := range request.RoundKeys {
		encapsulation, seed, err := Encapsulate(publicKey, request.Context, keeperIndex)
		if err != nil {
			output.Clear()
			return nil, err
		}
		output.AddKeyStream(seed.NewKeyStream(), scratch)
		encapsulations = append(encapsulations, encapsulation...)
	}
	return encapsulations, nil
}
