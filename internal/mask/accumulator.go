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
	// partialSums holds *partialSum with arbitrary contents.
	partialSums sync.Pool

	mutex   sync.Mutex
	scope   Scope
	entries map[codec.Digest]*accumulatorEntry
	total   vector.Vector
}

type accumulatorEntry struct {
	enrollment codec.Digest
	seeds      []Seed
	residue    vector.Residue
}

// NewAccumulator returns an empty accumulator for key.
func NewAccumulator(key RoundKey) *Accumulator { return &Accumulator{key: key} }

// partialSum is a sum of masks that one goroutine forms without the mutex.
type partialSum struct{ masks, scratch vector.Vector }

// takePartialSum returns a sum of no masks. The caller puts it back in partialSums.
func (a *Accumulator) takePartialSum(shape vector.Shape) *partialSum {
	partial, found := a.partialSums.Get().(*partialSum)
	if !found || partial.masks.GetShape() != shape {
		partial = &partialSum{vector.New(shape), vector.New(shape)}
	}
	partial.masks.Clear()
	return partial
}

func (p *partialSum) addMasks(seeds []Seed) {
	for index := range seeds {
		p.masks.AddKeyStream(seeds[index].NewKeyStream(), p.scratch)
	}
}

// selectScope discards the state of any other scope, which belongs to a superseded revision of the descriptor.
func (a *Accumulator) selectScope(scope Scope) {
	if a.scope != scope || a.entries == nil {
		a.scope, a.entries, a.total = scope, map[codec.Digest]*accumulatorEntry{}, vector.New(scope.Shape)
	}
}

// Add recovers the masks of parts and returns one tag per part. Adding a part again changes nothing.
func (a *Accumulator) Add(scope Scope, parts []Part) []Tag {
	tags := make([]Tag, len(parts))
	parallel.ForRanges(len(parts), func(start, end int) { a.addRange(scope, parts[start:end], tags[start:end]) })
	return tags
}

// addRange expands the masks directly into a partial sum. Residues are linear, so a part's tag is the change that it
// causes in the residue of that sum.
func (a *Accumulator) addRange(scope Scope, parts []Part, tags []Tag) {
	partial := a.takePartialSum(scope.Shape)
	defer a.partialSums.Put(partial)
	var previous vector.Residue
	added := make([]accumulatorEntry, 0, len(parts))
	for index := range parts {
		if entry, found := a.findEntry(scope, parts[index].Enrollment); found {
			tags[index].Residue = entry.residue
			continue
		}
		seeds, err := a.recoverSeeds(&parts[index], scope.KeeperIndex)
		if err != nil {
			tags[index].Refusal = err.Error()
			continue
		}
		partial.addMasks(seeds)
		current := partial.masks.ComputeResidue()
		tags[index].Residue, previous = current.Subtract(previous), current
		added = append(added, accumulatorEntry{parts[index].Enrollment, seeds, tags[index].Residue})
	}
	a.commitEntries(scope, added, partial)
}

func (a *Accumulator) findEntry(scope Scope, enrollment codec.Digest) (*accumulatorEntry, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectScope(scope)
	entry, found := a.entries[enrollment]
	return entry, found
}

func (a *Accumulator) recoverSeeds(part *Part, keeperIndex int) ([]Seed, error) {
	if len(part.Contexts) == 0 || len(part.Encapsulations) != len(part.Contexts)*EncapsulationSize {
		return nil, fmt.Errorf("part has %d bytes for %d layers", len(part.Encapsulations), len(part.Contexts))
	}
	seeds := make([]Seed, len(part.Contexts))
	for layerIndex, context := range part.Contexts {
		var err error
		seeds[layerIndex], err = a.key.Decapsulate(part.Encapsulations[layerIndex*EncapsulationSize:][:EncapsulationSize], context, keeperIndex)
		if err != nil {
			return nil, fmt.Errorf("layer %d: %w", layerIndex, err)
		}
	}
	return seeds, nil
}

// commitEntries adds partial, the sum of the masks of added, to the total. An enrollment that added repeats, or that
// another goroutine has committed meanwhile, is subtracted again.
func (a *Accumulator) commitEntries(scope Scope, added []accumulatorEntry, partial *partialSum) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectScope(scope)
	var repeated []Seed
	for index, entry := range added {
		if a.entries[entry.enrollment] != nil {
			repeated = append(repeated, entry.seeds...)
		} else {
			a.entries[entry.enrollment] = &added[index]
		}
	}
	a.total.Add(partial.masks)
	a.subtractMasks(a.total, repeated)
}

func (a *Accumulator) subtractMasks(sum vector.Vector, seeds []Seed) {
	if len(seeds) == 0 {
		return
	}
	var sumMutex sync.Mutex
	parallel.ForRanges(len(seeds), func(start, end int) {
		partial := a.takePartialSum(sum.GetShape())
		defer a.partialSums.Put(partial)
		partial.addMasks(seeds[start:end])
		sumMutex.Lock()
		defer sumMutex.Unlock()
		sum.Subtract(partial.masks)
	})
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
	a.subtractMasks(sum, excluded)
	return Sum{Vector: sum.Bytes()}
}
