package mask

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// Scope identifies the masks that belong in one sum.
type Scope struct {
	Descriptor  codec.Digest
	KeeperIndex int
	// Shape is that of the sum. The masks of a part have the segments of its contexts' roles.
	Shape vector.Shape
	// Audit, unless nil, makes Add compute shares. It follows from Descriptor.
	Audit *projection.Specification
}

// Equal reports whether s and other identify the same sum.
func (s Scope) Equal(other Scope) bool {
	return s.Descriptor == other.Descriptor && s.KeeperIndex == other.KeeperIndex && s.Shape.Equal(other.Shape)
}

// Part is one keeper's part of an enrollment.
type Part struct {
	_          struct{} `cbor:",toarray"`
	Enrollment codec.Digest
	// Contexts has one element per layer, and Encapsulations has EncapsulationSize bytes per layer.
	Contexts       []Context
	Encapsulations []byte
	// AuditShare is set by the Add that first recovers the masks, if its scope has an audit. It is encrypted with the
	// result of DeriveAuditPadKey, so it is erased with the round key unless that has been fetched.
	AuditShare []uint64 `cbor:"-"`
}

// Tag is a keeper's answer to a part: the residue of its masks, or the reason why it refuses the part.
type Tag struct {
	_       struct{} `cbor:",toarray"`
	Residue vector.Residue
	Refusal string
	// IsConflict is set with Refusal if the keeper holds another chain of the relay.
	IsConflict bool
	// MayConflict is set without Refusal if the keeper has lost records, which may have held another chain of the relay.
	MayConflict bool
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
	// rangeSlots limits Add to one partial sum per thread, because the pages of each further one have to be faulted in.
	rangeSlots chan struct{}

	mutex   sync.Mutex
	scope   Scope
	audit   *projection.Projection
	entries map[codec.Digest]*accumulatorEntry
	// total is the sum of the masks of the entries that are not excluded.
	total vector.Vector
	// selection lists exactly those entries, or is nil. selectionCount is the number of selections so far.
	selection      []codec.Digest
	selectionCount uint64
}

type accumulatorEntry struct {
	enrollment codec.Digest
	seeds      []Seed
	residue    vector.Residue
	// lastSelection is the selectionCount of the latest selection that listed the entry.
	lastSelection uint64
	isExcluded    bool
	roles         roster.RoleSet
}

// NewAccumulator returns an empty accumulator for key.
func NewAccumulator(key RoundKey) *Accumulator {
	return &Accumulator{key: key, rangeSlots: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// takePartialSum returns a sum of no masks. The caller puts it back in partialSums.
func (a *Accumulator) takePartialSum(shape vector.Shape) *partialSum {
	partial, found := a.partialSums.Get().(*partialSum)
	if !found || !partial.shape.Equal(shape) {
		partial = newPartialSum(shape)
	}
	partial.clear()
	return partial
}

// selectScope discards the state of any other scope, which belongs to a superseded revision of the descriptor.
func (a *Accumulator) selectScope(scope Scope) {
	if !a.scope.Equal(scope) || a.entries == nil {
		a.scope = scope
		a.entries = map[codec.Digest]*accumulatorEntry{}
		a.total = vector.New(scope.Shape)
		a.selection = nil
		a.audit = nil
	}
}

// Add recovers the masks of parts and returns one tag per part. Adding a part again changes nothing.
func (a *Accumulator) Add(scope Scope, parts []Part) []Tag {
	tags := make([]Tag, len(parts))
	parallel.ForRanges(len(parts), func(start, end int) { a.addRange(scope, parts[start:end], tags[start:end]) })
	return tags
}

func (a *Accumulator) addRange(scope Scope, parts []Part, tags []Tag) {
	a.rangeSlots <- struct{}{}
	defer func() { <-a.rangeSlots }()
	partial := a.takePartialSum(scope.Shape)
	defer a.partialSums.Put(partial)
	audit := a.getProjection(scope)
	padKey := a.DeriveAuditPadKey()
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
		roles := parts[index].Contexts[0].Roles
		tags[index].Residue = partial.addMasksWithResidue(roles, seeds)
		if audit != nil {
			parts[index].AuditShare = partial.computeAddedShare(roles, audit)
			projection.ApplyPad(padKey, parts[index].Enrollment, parts[index].AuditShare)
		}
		added = append(added, accumulatorEntry{enrollment: parts[index].Enrollment, seeds: seeds, residue: tags[index].Residue, roles: roles})
	}
	a.commitEntries(scope, added, partial)
}

func (a *Accumulator) getProjection(scope Scope) *projection.Projection {
	if scope.Audit == nil {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.selectScope(scope)
	if a.audit == nil {
		a.audit = projection.New(*scope.Audit)
	}
	return a.audit
}

// DeriveAuditPadKey returns the key that decrypts each Part.AuditShare.
func (a *Accumulator) DeriveAuditPadKey() []byte {
	return new(a.key.deriveSecret(auditPadLabel, codec.Digest{}))[:]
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
		if context.Roles != part.Contexts[0].Roles {
			return nil, fmt.Errorf("layer %d has the roles %q, but layer 0 has %q", layerIndex, context.Roles, part.Contexts[0].Roles)
		}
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
	var repeated []*accumulatorEntry
	for index, entry := range added {
		if a.entries[entry.enrollment] != nil {
			repeated = append(repeated, &added[index])
		} else {
			a.entries[entry.enrollment] = &added[index]
			a.selection = nil
		}
	}
	partial.applyTo(a.total.Add)
	a.applyMasks(repeated, a.total.Subtract)
}

// applyMasks passes apply, one at a time, partial sums that add up to the masks of entries.
func (a *Accumulator) applyMasks(entries []*accumulatorEntry, apply func(vector.Vector)) {
	if len(entries) == 0 {
		return
	}
	var sumMutex sync.Mutex
	parallel.ForRanges(len(entries), func(start, end int) {
		partial := a.takePartialSum(a.scope.Shape)
		defer a.partialSums.Put(partial)
		for _, entry := range entries[start:end] {
			partial.addMasks(entry.roles, entry.seeds)
		}
		sumMutex.Lock()
		defer sumMutex.Unlock()
		partial.applyTo(apply)
	})
}
