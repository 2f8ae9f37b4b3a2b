package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

// EnrollmentChain holds the digests of one relay's enrollments for one round, oldest first.
type EnrollmentChain []codec.Digest

// NewEnrollmentChain returns the chain that ends in the enrollment with the given header and digest.
func NewEnrollmentChain(header *EnrollmentHeader, digest codec.Digest) EnrollmentChain {
	return append(slices.Clip(header.Ancestors), digest)
}

// Merge returns the longer of two chains if the shorter is its prefix. Otherwise it returns c, and isHeld is false:
// the first chain wins.
func (c EnrollmentChain) Merge(offered EnrollmentChain) (merged EnrollmentChain, isHeld bool) {
	length := min(len(c), len(offered))
	switch {
	case !slices.Equal(c[:length], offered[:length]):
		return c, false
	case len(offered) > len(c):
		return offered, true
	}
	return c, true
}
