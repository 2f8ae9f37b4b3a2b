package mask

import (
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// partialSum is a sum of masks that one goroutine forms without the accumulator's mutex. It has a vector for each set
// of roles, so that a mask and its residue cost only the segments of its relay.
type partialSum struct {
	shape   vector.Shape
	byRoles [measurement.AllRoles + 1]roleSum
	scratch vector.Vector
}

type roleSum struct {
	// masks has arbitrary contents unless isUsed is set.
	masks  vector.Vector
	isUsed bool
	// residue is that of masks after the latest addMasksWithResidue.
	residue vector.Residue
}

func newPartialSum(shape vector.Shape) *partialSum {
	return &partialSum{shape: shape, scratch: vector.New(vector.Shape{CounterCount: shape.CounterCount})}
}

func (p *partialSum) clear() {
	for roles := range p.byRoles {
		p.byRoles[roles] = roleSum{masks: p.byRoles[roles].masks}
	}
}

func (p *partialSum) addMasks(roles roster.Role, seeds []Seed) *roleSum {
	sum := &p.byRoles[roles&measurement.AllRoles]
	if !sum.masks.IsAllocated() {
		sum.masks = vector.New(measurement.SelectSegments(p.shape, roles))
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
func (p *partialSum) addMasksWithResidue(roles roster.Role, seeds []Seed) vector.Residue {
	sum := p.addMasks(roles, seeds)
	previous := sum.residue
	sum.residue = sum.masks.ComputeResidue()
	return sum.residue.Subtract(previous)
}

// applyTo passes apply vectors that add up to the sum.
func (p *partialSum) applyTo(apply func(vector.Vector)) {
	for _, sum := range p.byRoles {
		if sum.isUsed {
			apply(sum.masks)
		}
	}
}
