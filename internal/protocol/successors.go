package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

// maxSuccessorsSize bounds what is decoded before any signature is checked. A generation of seven collectors takes 1.3 kB.
const maxSuccessorsSize = 1 << 20

// EncodeSuccessors returns Descriptor.Successors for the round id of generations.
func EncodeSuccessors(generations network.Generations, id RoundID) []byte {
	if index := slices.Index(generations, generations.FindByRoundStart(int64(id))); index > 0 {
		return codec.Encode(generations[1 : index+1])
	}
	return nil
}

// FollowSuccessors returns generations with the fully endorsed successors of an encoded descriptor, which need not be valid.
func FollowSuccessors(generations network.Generations, descriptor []byte) network.Generations {
	var header struct {
		Successors []byte `cbor:"successors"`
	}
	if codec.Decode(descriptor, &header) != nil || len(header.Successors) > maxSuccessorsSize {
		return generations
	}
	var successors []*network.Generation
	if codec.Decode(header.Successors, &successors) != nil {
		return generations
	}
	for _, successor := range successors {
		if successor == nil {
			break
		}
		if extended, err := generations.Append(successor); err == nil && extended.IsCommitted(len(generations)) {
			generations = extended
		}
	}
	return generations
}

// OmitsEndorsementsOf reports whether the round's Successors lacks the endorsements of a committed one of generations.
func (r *Round) OmitsEndorsementsOf(generations network.Generations) bool {
	for index := 1; index < len(generations) && generations[index].Start <= int64(r.ID); index++ {
		if generations.IsCommitted(index) && len(FollowSuccessors(generations[:index], r.Signed.Body)) == index {
			return true
		}
	}
	return false
}
