package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

// maxSuccessorsSize bounds what is decoded before any signature is checked. A generation of seven collectors takes 1.3 kB.
const maxSuccessorsSize = 1 << 20

// EncodeSuccessors returns Descriptor.Successors for the round id of chain.
func EncodeSuccessors(chain network.Chain, id RoundID) []byte {
	if index := slices.Index(chain, chain.At(int64(id))); index > 0 {
		return codec.Encode(chain[1 : index+1])
	}
	return nil
}

// FollowSuccessors returns chain with the fully endorsed successors of an encoded descriptor, which need not be valid.
func FollowSuccessors(chain network.Chain, descriptor []byte) network.Chain {
	var header struct {
		Successors []byte `cbor:"successors"`
	}
	if codec.Decode(descriptor, &header) != nil || len(header.Successors) > maxSuccessorsSize {
		return chain
	}
	var successors []*network.Generation
	if codec.Decode(header.Successors, &successors) != nil {
		return chain
	}
	for _, successor := range successors {
		if successor == nil {
			break
		}
		if extended, err := chain.Append(successor); err == nil && extended.IsCommitted(len(chain)) {
			chain = extended
		}
	}
	return chain
}
