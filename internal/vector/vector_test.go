package vector_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/vector"
)

var shapes = []vector.Shape{{}, {CounterCount: 3}, {SketchWordCount: 2}, {CounterCount: 70, SketchWordCount: 67}, {SketchWordCount: 1091}, segmentedShape, checkedShape}

func newRandomVector(shape vector.Shape, seed byte) vector.Vector {
	v := vector.New(shape)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(v.Bytes())
	return v
}

func TestAddAndSubtract(t *testing.T) {
	for _, shape := range shapes {
		first := newRandomVector(shape, 1)
		second := newRandomVector(shape, 2)
		sum := newRandomVector(shape, 1)
		sum.Add(second)
		for index, word := range sum.GetCounters() {
			if word != first.GetCounters()[index]+second.GetCounters()[index] {
				t.Errorf("%+v: counter %d is not the sum modulo 2^64", shape, index)
			}
		}
		for index, word := range sum.GetSketch() {
			if word != first.GetSketch()[index]^second.GetSketch()[index] {
				t.Errorf("%+v: sketch word %d is not the XOR", shape, index)
			}
		}
		if sum.ComputeResidue() != first.ComputeResidue().Add(second.ComputeResidue()) {
			t.Errorf("%+v: the residue is not linear", shape)
		}
		sum.Subtract(second)
		if !bytes.Equal(sum.Bytes(), first.Bytes()) {
			t.Errorf("%+v: Subtract does not invert Add", shape)
		}
	}
}

func newKeyStream(t testing.TB) cipher.Stream {
	block, err := aes.NewCipher(make([]byte, 32))
	assert.RequireNoError(t, err)
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

func TestAddKeyStreamEqualsAdd(t *testing.T) {
	for _, shape := range shapes {
		term, expected, actual := vector.New(shape), newRandomVector(shape, 1), newRandomVector(shape, 1)
		newKeyStream(t).XORKeyStream(term.Bytes(), term.Bytes())
		expected.Add(term)
		previous := actual.ComputeResidue()
		actual.AddKeyStream(newKeyStream(t), newRandomVector(shape, 2))
		if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Errorf("%+v: AddKeyStream differs from Add of the key stream", shape)
		}
		if actual.ComputeResidue().Subtract(previous) != term.ComputeResidue() {
			t.Errorf("%+v: the change of the residue is not the residue of the key stream", shape)
		}
	}
}

func TestResidueDetectsEveryBitFlip(t *testing.T) {
	for _, shape := range shapes {
		v := newRandomVector(shape, 1)
		v.SetChecksums()
		if v.ComputeResidue() != (vector.Residue{}) {
			t.Fatalf("%+v: the residue is not zero after SetChecksums", shape)
		}
		for bit := range 8 * shape.GetByteCount() {
			v.Bytes()[bit/8] ^= 1 << (bit % 8)
			if v.ComputeResidue() == (vector.Residue{}) {
				t.Fatalf("%+v: the residue is zero with bit %d flipped", shape, bit)
			}
			v.Bytes()[bit/8] ^= 1 << (bit % 8)
		}
	}
}

// The layout and the coefficients are part of the wire format.
func TestChecksumsAreStable(t *testing.T) {
	v := vector.New(vector.Shape{CounterCount: 1, SketchWordCount: 2})
	v.GetCounters()[0], v.GetSketch()[1] = 1, 1
	v.SetChecksums()
	const one, zero = "\x01\x00\x00\x00\x00\x00\x00\x00", "\x00\x00\x00\x00\x00\x00\x00\x00"
	if expected := one + "\xad\x05\x7d\xe1\xb9\x79\x37\x9e" + zero + one + "\x02" + zero[1:]; string(v.Bytes()) != expected {
		t.Errorf("encoding is %x, expected %x", v.Bytes(), expected)
	}
}

func TestFromBytesChecksLength(t *testing.T) {
	for length, isAccepted := range map[int]bool{0: false, 39: false, 40: true, 48: false} {
		if _, err := vector.FromBytes(vector.Shape{CounterCount: 3}, make([]byte, length)); (err == nil) != isAccepted {
			t.Errorf("length %d: FromBytes returned %v", length, err)
		}
	}
}
