package mask

import (
	"slices"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// maxRoleSumCount bounds the memory of a partialSum, because every relay can have another set of roles.
const maxRoleSumCount = 16

// partialSum is a sum of masks that one goroutine forms without the accumulator's mutex. It has a vector for each set
// of roles, so that a mask and its residue cost only the segments of its relay.
type partialSum struct {
	shape   vector.Shape
	byRoles map[roster.RoleSet]*roleSum
	// evicted holds the masks of the sums that have left byRoles, if any have.
	evicted vector.Vector
	scratch vector.Vector
}

type roleSum struct {
	// masks has arbitrary contents unless isUsed is set.
	masks  vector.Vector
	isUsed bool
	// residue is that of masks after the latest addMasksWithResidue.
	residue vector.Residue
	// share is that of masks after the latest computeAddedShare.
	share []uint64
}

func newPartialSum(shape vector.Shape) *partialSum {
	return &partialSum{shape: shape, byRoles: map[roster.RoleSet]*roleSum{}, scratch: vector.New(vector.Shape{CounterCount: shape.CounterCount})}
}

func (p *partialSum) clear() {
	for _, sum := range p.byRoles {
		*sum = roleSum{masks: sum.masks}
	}
	p.evicted = vector.Vector{}
}

// evictSums moves the masks of byRoles to evicted.
func (p *partialSum) evictSums() {
	evicted := vector.New(p.shape)
	p.applyTo(evicted.Add)
	p.evicted = evicted
	clear(p.byRoles)
}

func (p *partialSum) addMasks(roles roster.RoleSet, seeds []Seed) *roleSum {
	sum := p.byRoles[roles]
	if sum == nil {
		if len(p.byRoles) == maxRoleSumCount {
			p.evictSums()
		}
		sum = &roleSum{masks: vector.New(measurement.SelectSegments(p.shape, roles))}
		p.byRoles[roles] = sum
	} else if !sum.isUsed {
		sum.masks.Clear()
	}
	sum.isUsed = true
	for index := range seeds {
		sum.masks.AddKeyStream(seeds[index].NewKeyStream(), p.scratch)
	}
	return sum
}

// addMasksWithResidue returns the residue of the added masks. Residues are linear, so that is the change in the residue
// of the sum. It must not follow an addMasks on the same sum.
func (p *partialSum) addMasksWithResidue(roles roster.RoleSet, seeds []Seed) vector.Residue {
	sum := p.addMasks(roles, seeds)
	previous := sum.residue
	sum.residue = sum.masks.ComputeResidue()
	return sum.residue.Subtract(previous)
}

// computeAddedShare returns the audit's share of the masks of the latest addMasksWithResidue. Shares are linear too, so it
// must follow each of those calls.
func (p *partialSum) computeAddedShare(roles roster.RoleSet, audit *projection.Projection) []uint64 {
	sum := p.byRoles[roles]
	previous := sum.share
	sum.share = audit.ComputeShare(sum.masks)
	added := slices.Clone(sum.share)
	audit.SubtractShare(roles, added, previous)
	return added
}

// applyTo passes apply vectors that add up to the sum.
func (p *partialSum) applyTo(apply func(vector.Vector)) {
	if p.evicted.IsAllocated() {
		apply(p.evicted)
	}
	for _, sum := range p.byRoles {
		if sum.isUsed {
			apply(sum.masks)
		}
	}
}
