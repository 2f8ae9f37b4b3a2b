package protocol

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
)

// A layer is identified by the root of a Merkle tree, so that a keeper can verify its part with a number of digests that
// is logarithmic in the keepers. Leaf i is SHA-256 of keeper i's encapsulation. The root of n > 1 leaves is SHA-256 of the
// roots of the first ceil(n/2) and of the rest. The number of keepers fixes the shape, so no node can pass for a leaf.

// HashLayer returns the root for the concatenated encapsulations that mask.CreateLayer returned.
func HashLayer(encapsulations []byte) codec.Digest { return computeRoot(hashLeaves(encapsulations)) }

func hashLeaves(encapsulations []byte) []codec.Digest {
	leaves := make([]codec.Digest, 0, len(encapsulations)/mask.EncapsulationSize)
	for encapsulation := range slices.Chunk(encapsulations, mask.EncapsulationSize) {
		leaves = append(leaves, codec.HashBytes(encapsulation))
	}
	return leaves
}

func hashPair(left, right codec.Digest) codec.Digest {
	return codec.HashBytes(append(append(make([]byte, 0, 2*len(left)), left[:]...), right[:]...))
}

func computeRoot(leaves []codec.Digest) codec.Digest {
	if len(leaves) == 1 {
		return leaves[0]
	}
	half := (len(leaves) + 1) / 2
	return hashPair(computeRoot(leaves[:half]), computeRoot(leaves[half:]))
}

// appendPath appends the roots of the subtrees beside the path to the leaf with the given index, from the top.
func appendPath(path, leaves []codec.Digest, index int) []codec.Digest {
	switch half := (len(leaves) + 1) / 2; {
	case len(leaves) == 1:
		return path
	case index < half:
		return appendPath(append(path, computeRoot(leaves[half:])), leaves[:half], index)
	default:
		return appendPath(append(path, computeRoot(leaves[:half])), leaves[half:], index-half)
	}
}

// countPathDigests returns the number of digests that appendPath appends.
func countPathDigests(index, leafCount int) int {
	switch half := (leafCount + 1) / 2; {
	case leafCount == 1:
		return 0
	case index < half:
		return 1 + countPathDigests(index, half)
	default:
		return 1 + countPathDigests(index-half, leafCount-half)
	}
}

// followPath returns the root that leaf and path imply. path has the length that countPathDigests returns.
func followPath(leaf codec.Digest, path []codec.Digest, index, leafCount int) codec.Digest {
	switch half := (leafCount + 1) / 2; {
	case leafCount == 1:
		return leaf
	case index < half:
		return hashPair(followPath(leaf, path[1:], index, half), path[0])
	default:
		return hashPair(path[0], followPath(leaf, path[1:], index-half, leafCount-half))
	}
}
