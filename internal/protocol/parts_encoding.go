package protocol

import "github.com/kalvane/kalcount/internal/codec"

var encodedTrue = codec.Encode(true)

// appendTo appends the bytes of codec.Encode(r) without reflection, which the tally would pay once per relay and
// keeper. TestPartsRequestEncodingEqualsCodec fails if a field is missing here. See journal/tally-cpu.md.
func (r *PartsRequest) appendTo(data []byte) []byte {
	data = codec.AppendMapHead(data, 3)
	data = codec.AppendArrayHead(codec.AppendText(data, "parts"), len(r.Parts))
	for index := range r.Parts {
		part := &r.Parts[index]
		data = part.Header.appendTo(codec.AppendText(codec.AppendMapHead(data, 4), "header"))
		data = appendDigests(codec.AppendText(data, "digests"), part.Digests)
		data = codec.AppendBytes(codec.AppendText(data, "signature"), part.Signature)
		data = codec.AppendBytes(codec.AppendText(data, "encapsulations"), part.Encapsulations)
	}
	data = codec.AppendInt(codec.AppendText(data, "round"), int64(r.Round))
	return codec.AppendBytes(codec.AppendText(data, "descriptor"), r.Descriptor[:])
}

func (h *EnrollmentHeader) appendTo(data []byte) []byte {
	fieldCount := 3 + min(len(h.Roles), 1) + min(len(h.Ancestors), 1)
	if h.IsSeal {
		fieldCount++
	}
	data = codec.AppendMapHead(data, fieldCount)
	data = codec.AppendBytes(codec.AppendText(data, "relay"), h.Relay[:])
	if h.Roles != "" {
		data = h.Roles.AppendCBOR(codec.AppendText(data, "roles"))
	}
	data = appendDigests(codec.AppendText(data, "roots"), h.Layers)
	if h.IsSeal {
		data = append(codec.AppendText(data, "is_seal"), encodedTrue...)
	}
	if len(h.Ancestors) > 0 {
		data = appendDigests(codec.AppendText(data, "ancestors"), h.Ancestors)
	}
	return codec.AppendBytes(codec.AppendText(data, "descriptor"), h.Descriptor[:])
}

func appendDigests(data []byte, digests []codec.Digest) []byte {
	data = codec.AppendArrayHead(data, len(digests))
	for index := range digests {
		data = codec.AppendBytes(data, digests[index][:])
	}
	return data
}
