package results

import (
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func newResultView(round *protocol.Round, result *protocol.Result) *View {
	view := NewView(round, &result.Totals)
	view.Result = result
	return view
}

// FollowResultSuccessors returns generations with the fully endorsed successors that an encoded result lists.
func FollowResultSuccessors(generations network.Generations, data []byte) network.Generations {
	var header struct {
		Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	}
	_ = codec.Decode(data, &header) // protocol.VerifyResult reports malformed data.
	return protocol.FollowSuccessors(generations, header.Descriptor.Body)
}

// VerifyResult verifies an encoded result against generations and its fully endorsed successors, and returns its view.
func VerifyResult(generations network.Generations, data []byte) (*View, error) {
	round, result, err := protocol.VerifyResult(FollowResultSuccessors(generations, data), data)
	if err != nil {
		return nil, err
	}
	return newResultView(round, result), nil
}

// VerifySummary is VerifyResult for a summary. It also returns the digest of the round's result.
func VerifySummary(generations network.Generations, attested *protocol.AttestedSummary) (*View, codec.Digest, error) {
	var header struct {
		Descriptor []byte `cbor:"descriptor"`
	}
	_ = codec.Decode(attested.Body, &header) // protocol.VerifySummary reports malformed data.
	round, summary, err := protocol.VerifySummary(protocol.FollowSuccessors(generations, header.Descriptor), attested)
	if err != nil {
		return nil, codec.Digest{}, err
	}
	return NewView(round, &summary.Totals), summary.Result, nil
}

// ParseStoredResult returns the view of a result that this node has verified before, without checking signatures.
func ParseStoredResult(generations network.Generations, data []byte) (*View, error) {
	result := new(protocol.Result)
	if err := codec.Decode(data, result); err != nil {
		return nil, fmt.Errorf("stored result: %w", err)
	}
	round, err := protocol.ParseDescriptor(generations, result.Descriptor)
	if err != nil {
		return nil, err
	}
	if result.Roster == nil || result.Proposal == nil {
		return nil, errors.New("stored result lacks its roster or proposal")
	}
	return newResultView(round, result), nil
}
