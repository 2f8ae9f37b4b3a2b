package simulation

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// storedVectors has the fields of a relay's checkpoint and report files that hold vectors.
type storedVectors struct {
	Rounds []struct {
		Vector     []byte              `cbor:"vector"`
		Enrollment protocol.Enrollment `cbor:"enrollment"`
	} `cbor:"rounds"`
	Enrollment protocol.Enrollment `cbor:"enrollment"`
	Report     *protocol.Report    `cbor:"report"`
}

// checkMasks checks invariant 6 on the layers of a vector, and on the vector itself if it leaves the relay's memory.
func (p *process) checkMasks(layers []protocol.Layer, masked []byte, isCheckpoint bool) {
	o, digest := &p.world.observations, codec.HashValue(layers)
	if isCheckpoint {
		o.checkpointMasks[digest] = true
	} else {
		o.liveMasks[digest] = true
	}
	if o.checkpointMasks[digest] && o.liveMasks[digest] {
		p.world.reportViolation("fresh masks", "a checkpoint of %s shares its masks with a live vector", p.name)
	}
	if masked == nil {
		return
	}
	if earlier := o.vectors[digest]; earlier != nil && !bytes.Equal(earlier, masked) {
		p.world.reportViolation("fresh masks", "two vectors with the same masks leave %s", p.name)
	}
	o.vectors[digest] = bytes.Clone(masked)
}

func (p *process) observeRequest(request protocol.Message, encoded []byte) {
	switch request := request.(type) {
	case *protocol.EnrollRequest:
		header := request.Enrollment.Header
		p.world.observations.enrollments[header.Digest()] = header
		p.checkMasks(header.Layers, nil, false)
	case *protocol.Report:
		if round := p.world.observations.findRound(request.Round); round != nil {
			p.reported = append(p.reported, round.Times)
		}
		p.checkMasks(p.world.observations.enrollments[request.Enrollment].Layers, request.Vector, false)
	}
	p.recordEncoding("send", encoded[1:])
}

func (p *process) observeWrite(name string, data []byte) {
	p.recordEncoding(name, data)
	if name != "checkpoint" && !strings.HasPrefix(name, "reports/") {
		return
	}
	var stored storedVectors
	if err := codec.Decode(data, &stored); err != nil {
		p.Fail(err)
	}
	for _, round := range stored.Rounds {
		if len(round.Vector) > 0 {
			p.checkMasks(round.Enrollment.Header.Layers, round.Vector, true)
		}
	}
	if stored.Report != nil {
		p.checkMasks(stored.Enrollment.Header.Layers, stored.Report.Vector, false)
	}
}

// recordTrace adds a relay's output to the trace that invariant 7 compares.
func (p *process) recordTrace(subject string, value any) {
	if w := p.world; w.isTraced && p.role == relayRole {
		w.trace = append(w.trace, fmt.Sprintf("%s %s %s %v", w.now, p.name, subject, value))
	}
}

func (p *process) recordEncoding(subject string, data []byte) {
	if p.world.isTraced && p.role == relayRole {
		var decoded any
		if err := codec.Decode(data, &decoded); err != nil {
			p.Fail(err)
		}
		clearMaskedBytes(decoded)
		p.recordTrace(subject, []any{len(data), codec.HashValue(decoded)})
	}
}

// clearMaskedBytes zeroes each masked vector in a decoded value, and the signature that covers it.
func clearMaskedBytes(decoded any) {
	switch decoded := decoded.(type) {
	case []any:
		for _, element := range decoded {
			clearMaskedBytes(element)
		}
	case map[any]any:
		if masked, hasVector := decoded["vector"].([]byte); hasVector {
			signature, _ := decoded["signature"].([]byte)
			clear(masked)
			clear(signature)
		}
		for _, element := range decoded {
			clearMaskedBytes(element)
		}
	}
}

// compareTraces checks invariant 7 on two runs that differ in their events only.
func (w *world) compareTraces(other *world) {
	w.statistics["schedules repeated with other events"]++
	actual, expected := append(other.trace, "the end"), append(w.trace, "the end")
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			w.reportViolation("no side counts", "with other events, %q becomes %q", expected[index], actual[index])
			return
		}
	}
}
