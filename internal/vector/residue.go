package vector

import (
	"fmt"
	"math/bits"

	"github.com/fxamacker/cbor/v2"
)

// Residue is the difference between a vector's checksum words and the checksums of its contents. It is linear
// in the vector and zero for an unmasked one, so the residue of a report is the sum of its masks' residues.
type Residue struct {
	Counters uint64
	Sketch   uint64
	Overflow uint64
}

// MarshalCBOR returns the array of the fields. It omits an Overflow of zero, as the stored residues of format 2 do.
func (r Residue) MarshalCBOR() ([]byte, error) {
	return cbor.Marshal([]uint64{r.Counters, r.Sketch, r.Overflow}[:2+min(r.Overflow, 1)])
}

// UnmarshalCBOR is the inverse of MarshalCBOR.
func (r *Residue) UnmarshalCBOR(data []byte) error {
	fields := make([]uint64, 0, 3)
	if err := cbor.Unmarshal(data, &fields); err != nil {
		return err
	}
	if len(fields) != 2 && len(fields) != 3 {
		return fmt.Errorf("residue has %d fields, expected 2 or 3", len(fields))
	}
	fields = append(fields, 0)
	*r = Residue{Counters: fields[0], Sketch: fields[1], Overflow: fields[2]}
	return nil
}

// Add returns the residue of the sum of two vectors with residues r and other.
func (r Residue) Add(other Residue) Residue {
	return Residue{Counters: r.Counters + other.Counters, Sketch: r.Sketch ^ other.Sketch, Overflow: AddOnesComplement(r.Overflow, other.Overflow)}
}

// Subtract returns the residue of the difference of two vectors with residues r and other.
func (r Residue) Subtract(other Residue) Residue {
	return Residue{Counters: r.Counters - other.Counters, Sketch: r.Sketch ^ other.Sketch, Overflow: subtractOnesComplement(r.Overflow, other.Overflow)}
}

// ComputeResidue returns the residue of v. The coefficients start anew in each segment, so that a relay's vector has
// the same residue by itself and within a sum.
//
// The coefficients must never change: a keeper discloses the residue of a mask, and a second linear function
// of the same mask would no longer be hidden by the mask's checksum word.
func (v Vector) ComputeResidue() Residue {
	residue := Residue{Counters: v.words[v.shape.CounterCount], Sketch: *v.getSketchChecksum()}
	if checksum := v.getOverflowChecksum(); len(checksum) > 0 {
		residue.Overflow = checksum[0]
	}
	for segment := range v.iterateSegments {
		residue.Counters -= computeCounterChecksum(segment.counters)
		residue.Overflow = subtractOnesComplement(residue.Overflow, computeOverflowChecksum(segment.overflowWords))
		if len(segment.sketch) > 0 {
			residue.Sketch ^= computeSketchChecksum(segment.sketch)
		}
	}
	return residue
}

// computeCounterChecksum multiplies each counter by an odd, hence invertible, coefficient: a change of one counter
// always changes the checksum.
func computeCounterChecksum(counters []uint64) (checksum uint64) {
	var product uint64
	for _, word := range counters {
		product += 0x9e3779b97f4a7c15
		checksum += word * (product ^ product>>32 | 1)
	}
	return checksum
}

// computeSketchChecksum returns the XOR of the words, each rotated left by its index. Words whose indexes are equal
// modulo 64 have the same rotation, so they are combined first, eight rows at a time.
func computeSketchChecksum(words []uint64) (checksum uint64) {
	var columns [64]uint64
	for ; len(words) >= 8*64; words = words[8*64:] {
		rows := (*[8 * 64]uint64)(words)
		for column := range columns {
			columns[column] ^= rows[column] ^ rows[64+column] ^ rows[2*64+column] ^ rows[3*64+column] ^
				rows[4*64+column] ^ rows[5*64+column] ^ rows[6*64+column] ^ rows[7*64+column]
		}
	}
	for index, word := range words {
		columns[index%64] ^= word
	}
	for index, word := range &columns {
		checksum ^= bits.RotateLeft64(word, index)
	}
	return checksum
}

// SetChecksums sets the overflow words, and then the checksum words so that the residue of v is zero. v is unmasked, and
// none of its counters has overflowed: it is one tick or one draw of noise.
func (v Vector) SetChecksums() {
	for _, checked := range v.iterateRanges() {
		*checked.overflowWord = SumSignedCounters(checked.counters)
	}
	v.ClearResidue()
}

// ClearResidue sets the checksum words so that the residue of v is zero.
func (v Vector) ClearResidue() {
	v.subtractFromChecksums(v.ComputeResidue())
}

// ClearSegment sets the words of a segment to zero, and keeps the residue of v. The checksum words then follow from that
// residue and the other segments, so they say nothing about the cleared words. It is linear in v.
func (v Vector) ClearSegment(name string) {
	residue := v.ComputeResidue()
	for segment := range v.iterateSegments {
		if segment.Name == name {
			clear(segment.counters)
			clear(segment.sketch)
			clear(segment.overflowWords)
		}
	}
	v.subtractFromChecksums(v.ComputeResidue().Subtract(residue))
}

func (v Vector) subtractFromChecksums(residue Residue) {
	v.words[v.shape.CounterCount] -= residue.Counters
	*v.getSketchChecksum() ^= residue.Sketch
	if checksum := v.getOverflowChecksum(); len(checksum) > 0 {
		checksum[0] = subtractOnesComplement(checksum[0], residue.Overflow)
	}
}
