package mask

import (
	"fmt"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/vector"
)

// Scope identifies the masks that belong in one sum.
type Scope struct {
	Descriptor  codec.Digest
	KeeperIndex int
	Shape       vector.Shape
}

// Part is one keeper's part of an enrollment.
type Part struct {
	_          struct{} `cbor:",toarray"`
	Enrollment codec.Digest
	// Contexts has one element per layer, and Encapsulations has EncapsulationSize bytes per layer.
	Contexts       []Context
	Encapsulations []byte
}

// Tag is a keeper's answer to a part: the residue of its masks, or the reason why it refuses the part.
type Tag struct {
	_       struct{} `cbor:",toarray"`
	Residue vector.Residue
	Refusal string
}

// Sum is the sum of a keeper's masks over a set of enrollments.
type Sum struct {
	// Vector is empty if Missing is not.
	Vector []byte
	// Missing lists the enrollments of the set whose parts have not been added.
	Missing []codec.Digest
}

// Accumulator holds a round key and the seeds recovered with it. It keeps the sum of all masks as they arrive,
// so that the sum over a set costs one expansion per enrollment outside the set. It is safe for concurrent use.
type Accumulator struct {
	key RoundKey
	// scratch holds *vector.Vector with arbitrary contents.
	scratch sync.Pool

	mutex   sync.Mutex
	scope   Scope
	entries map[codec.Digest]accumulatorEntry
	total   vector.Vector
}

type accumulatorEntry struct {
	seeds   []Seed
	residue vector.Residue
}

// NewAccumulator returns an empty accumulator for key.
func NewAccumulator(key RoundKey) *Accumulator { return &Accumulator{key: key} }

func (a *Accumulator) takeScratch(shape vector.Shape) *vector.Vector {
	if scratch, found := a.scratch.Get().(*vector.Vector); found && scratch.GetShape() == shape {
		return scratch
	}
	return new(vector.New(shape))
}

// selectScope discards the state of any other scope, which belongs to a superseded revision of the descriptor.
func (a *Accumulator) selectScope(scope Scope) {
	if a.scope != scope || a.entries == nil {
		a.scope, a.entries, a.total = scope, map[codec.Digest]accumulatorEntry{}, vector.New(scope.Shape)
	}
}

// Add recovers the masks of parts and returns one tag per part. Adding a part again changes nothing.
func (a *Accumulator) Add(scope Scope, parts []Part) []Tag {
	tags := make([]Tag, len(parts))
	parallel.ForRanges(len(parts), func(start, end int) {
		masks, share := a.takeScratch(scope.Shape), a.takeScratch(scope.Shape)
		defer a.scratch.Put(masks)
		defer a.scratch.Put(share)
		for index := start; index < end; index++ {
			residue, err := a.addPart(scope, &parts[index], *masks, *share)
			tags[index].Residue = residue
			if err != nil {
				tags[index].Refusal = err.Error()
			}
		}
	})
	return tags
}

// addPart uses masks and share as scratch space.
func (a *Accumulator) addPart(scope Scope, part *Part, masks, share vector.Vector) (vector.Residue, error) {
	a.mutex.Lock()
	a.selectScope(scope)
	entry, found := a.entries[part.Enrollment]
	a.mutex.Unlock()
	if found {
		return entry.residue, nil
	}
	if len(part.Contexts) == 0 || len(part.Encapsulations) != len(part.Contexts)*EncapsulationSize {
		return vector.Residue{}, fmt.Errorf("part has %d bytes for %d layers", len(part.Encapsulations), len(part.Contexts))
	}
	for layerIndex, context := range part.Contexts {
		seed, err := a.key.Decapsulate(part.Encapsulations[layerIndex*EncapsulationSize:][:EncapsulationSize], context, scope.KeeperIndex)
		if err != nil {
			return vector.Residue{}, fmt.Errorf("layer %d: %w", layerIndex, err)
		}
		entry.seeds = append(entry.seeds, seed)
	}
	entry.seeds[0].Expand(masks)
	for _, seed := range entry.seeds[1:] {
		seed.Expand(share)
		masks.Add(share)
	}
	entry.residue = masks.ComputeResidue()

	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectScope(scope)
	if _, found := a.entries[part.Enrollment]; !found {
		a.entries[part.Enrollment] = entry
		a.total.Add(masks)
	}
	return entry.residue, nil
}

// Sum returns the sum of the masks of the given enrollments. An enrollment that is listed twice counts once.
func (a *Accumulator) Sum(scope Scope, enrollments []codec.Digest) Sum {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectScope(scope)
	var missing []codec.Digest
	included := make(map[codec.Digest]bool, len(enrollments))
	for _, digest := range enrollments {
		if _, found := a.entries[digest]; !found {
			missing = append(missing, digest)
		}
		included[digest] = true
	}
	if len(missing) > 0 {
		return Sum{Missing: missing}
	}
	var excluded []Seed
	for digest, entry := range a.entries {
		if !included[digest] {
			excluded = append(excluded, entry.seeds...)
		}
	}
	sum := vector.New(scope.Shape)
	sum.Add(a.total)
	var sumMutex sync.Mutex
	parallel.ForRanges(len(excluded), func(start, end int) {
		masks, share := a.takeScratch(scope.Shape), a.takeScratch(scope.Shape)
		defer a.scratch.Put(masks)
		defer a.scratch.Put(share)
		masks.Clear()
		for _, seed := range excluded[start:end] {
			seed.Expand(*share)
			masks.Add(*share)
		}
		sumMutex.Lock()
		defer sumMutex.Unlock()
		sum.Subtract(*masks)
	})
	return Sum{Vector: sum.Bytes()}
}
