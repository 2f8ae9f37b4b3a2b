package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// leftVector is a vector that has left a relay's memory.
type leftVector struct {
	masked      []byte
	isResumable bool
}

// checkEnrolledMasks and checkVector check invariant 6. No event changes a vector's first word, so it identifies the masks.
func (p *process) checkEnrolledMasks(header *protocol.EnrollmentHeader) {
	o := &p.simulator.observations
	firstWord := uint64(0)
	for _, layer := range header.Layers {
		firstWord += o.layers[layer].firstWord
	}
	o.liveMasks[firstWord] = true
	if o.vectors[firstWord].isResumable {
		p.simulator.reportViolation("fresh masks", "%s enrolls the masks of a checkpoint", p.name)
	}
}

func (p *process) checkVector(masked []byte, isResumable bool) {
	o := &p.simulator.observations
	firstWord := binary.LittleEndian.Uint64(masked)
	if isResumable && o.liveMasks[firstWord] {
		p.simulator.reportViolation("fresh masks", "a checkpoint of %s has the masks of a live vector", p.name)
	}
	if earlier := o.vectors[firstWord].masked; earlier != nil && !bytes.Equal(earlier, masked) {
		p.simulator.reportViolation("fresh masks", "two vectors with the same masks leave %s", p.name)
	}
	o.vectors[firstWord] = leftVector{bytes.Clone(masked), isResumable}
}

// visitVectors calls visit for each masked vector in an encoded value, with the signature beside it or nil. It returns the value,
// with its commitments and seal digests cleared.
func (p *process) visitVectors(data []byte, visit func(masked, signature []byte)) (decoded any) {
	if err := codec.Decode(data, &decoded); err != nil {
		p.Exit(err)
	}
	var walk func(any)
	walk = func(value any) {
		switch value := value.(type) {
		case []any:
			for _, element := range value {
				walk(element)
			}
		case map[any]any:
			if masked, _ := value["vector"].([]byte); len(masked) > 0 {
				signature, _ := value["signature"].([]byte)
				visit(masked, signature)
				// A seal digest is a public function of the vector and the signature beside it.
				sealDigest, _ := value["seal_digest"].([]byte)
				clear(sealDigest)
			}
			// A commitment is a function of the masked vectors, and the signature beside it one of the commitment.
			if commitment, _ := value["consent"].([]byte); len(commitment) > 0 {
				clear(commitment)
				signature, _ := value["consent_signature"].([]byte)
				clear(signature)
			}
			for _, element := range value {
				walk(element)
			}
		}
	}
	walk(decoded)
	return decoded
}

func (p *process) checkStoredVectors(data []byte) {
	if bytes.Contains(data, []byte("vector")) {
		p.visitVectors(data, func(masked, signature []byte) { p.checkVector(masked, signature == nil) })
	}
}

// listReportsIn returns the reports whose masks occur in data. isSigned is set if the signature of one does.
func (s *simulator) listReportsIn(data []byte) (found []sentReport, isSigned bool) {
	const fingerprintSize = 8
	for _, report := range s.observations.reports {
		if len(data) >= len(report.Vector) && bytes.Contains(data, report.Vector[:fingerprintSize]) {
			found = append(found, report)
			isSigned = isSigned || bytes.Contains(data, report.Signature)
		}
	}
	return found, isSigned
}

// checkForwardedReports requires that a collector passes on no relay's signed report.
func (p *process) checkForwardedReports(encoded []byte) {
	if found, isSigned := p.simulator.listReportsIn(encoded); isSigned {
		p.simulator.reportViolation("no single report", "%s forwards the report of %s", p.name, found[0].relay.name)
	}
}

// checkStoredReports requires that a collector stores sums only. A segment of a shard's sum equals that of a report while no
// other relay with that segment is in it. Two such sums of one shard and segment on one disk would be two reports.
func (p *process) checkStoredReports(name string, content file) {
	s := p.simulator
	written, isSigned := s.listReportsIn(content[len(content)-1])
	if len(written) == 0 {
		return
	}
	if isSigned || p.role == keeperRole {
		s.reportViolation("no single report", "%s stores the report of %s in %s", p.name, written[0].relay.name, name)
	}
	var stored []sentReport
	for _, name := range p.disk.image.listNames("") {
		for _, record := range p.disk.image[name] {
			found, _ := s.listReportsIn(record)
			stored = append(stored, found...)
		}
	}
	for _, report := range written {
		round := s.observations.findRound(report.Round)
		if round == nil {
			continue // commandsProfile observes only published rounds.
		}
		isInSameSum := func(other sentReport) bool {
			return other.Round == report.Round && other.relay != report.relay && len(other.Vector) == len(report.Vector) &&
				round.FindShard(other.relay.key.Public()) == round.FindShard(report.relay.key.Public())
		}
		if index := slices.IndexFunc(stored, isInSameSum); index >= 0 {
			s.reportViolation("no single report", "%s stores the reports of %s and %s", p.name, report.relay.name, stored[index].relay.name)
		}
	}
}

// recordTrace adds a relay's output to the trace that invariant 7 compares.
func (p *process) recordTrace(subject string, value any) {
	if s := p.simulator; s.isTraced && p.role == relayRole {
		s.trace = append(s.trace, fmt.Sprintf("%s %s %s %v", s.now, p.name, subject, value))
	}
}

// recordEncoding traces an encoded value without its masked vectors and the signatures that cover them.
func (p *process) recordEncoding(subject string, data []byte) {
	if p.simulator.isTraced {
		decoded := p.visitVectors(data, func(masked, signature []byte) {
			clear(masked)
			clear(signature)
		})
		p.recordTrace(subject, []any{len(data), codec.HashValue(decoded)})
	}
}

// compareTraces checks invariant 7 on two runs that differ in their events only.
func (s *simulator) compareTraces(other *simulator) {
	s.statistics["schedules repeated with other events"]++
	if other.violation != "" {
		s.violation = other.violation + " with other events"
		s.statistics["wrong totals"] += other.statistics["wrong totals"]
	}
	actual, expected := append(other.trace, "the end"), append(s.trace, "the end")
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			s.reportViolation("no side counts", "with other events, %q becomes %q", expected[index], actual[index])
			return
		}
	}
}
