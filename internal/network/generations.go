package network

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
)

// Generations lists the generations of a network, oldest first. It is never empty.
type Generations []*Generation

// FindByRoundStart returns the generation that runs the round with the given start time.
func (c Generations) FindByRoundStart(roundStart int64) *Generation {
	index := len(c) - 1
	for index > 0 && c[index].Start > roundStart {
		index--
	}
	return c[index]
}

// IsIncoming reports whether rounds do not need the collector with key yet: the first generation that lists it, from that of the
// previous round on, starts over two rounds after now, and so cannot be described.
func (c Generations) IsIncoming(key identity.PublicKey, now time.Time, roundDuration time.Duration) bool {
	recent := c[slices.Index(c, c.FindByRoundStart(now.Add(-roundDuration).Unix())):]
	index := slices.IndexFunc(recent, func(generation *Generation) bool { return generation.HasCollector(key) })
	return index > 0 && recent[index].Start > now.Add(2*roundDuration).Unix()
}

// FindEntryGeneration returns the generation whose entry of key applies at a Unix time: the latest started one that lists
// key, or else the first one that does, or else nil.
func (c Generations) FindEntryGeneration(key identity.PublicKey, now int64) (found *Generation) {
	for _, generation := range c {
		if generation.HasCollector(key) && (generation.Start <= now || found == nil) {
			found = generation
		}
	}
	return found
}

// FindCollector returns the entry of key in the result of FindEntryGeneration, or the zero value.
func (c Generations) FindCollector(key identity.PublicKey, now int64) Collector {
	generation := c.FindEntryGeneration(key, now)
	if generation == nil {
		return Collector{}
	}
	if generation.Tally.PublicKey == key {
		return generation.Tally
	}
	return generation.Keepers[generation.FindKeeper(key)]
}

// WithEndorsed returns the generation list with each generation that is not fully endorsed replaced by its counterpart in other, if
// that is.
func (c Generations) WithEndorsed(other Generations) Generations {
	merged := c
	for index := 1; index < min(len(c), len(other)) && c[index].ComputeDigest() == other[index].ComputeDigest(); index++ {
		if c[index].VerifyEndorsements(c[index-1]) != nil && other[index].VerifyEndorsements(other[index-1]) == nil {
			merged = slices.Clone(merged)
			merged[index] = other[index]
		}
	}
	return merged
}

// GetLatest returns the last generation, which may not have started yet.
func (c Generations) GetLatest() *Generation { return c[len(c)-1] }

// Append returns a new list that ends in successor. It does not check endorsements: a file that the operator
// installed needs none, and a successor received from a peer must pass VerifyEndorsements first.
func (c Generations) Append(successor *Generation) (Generations, error) {
	if err := successor.Validate(); err != nil {
		return nil, err
	}
	if successor.Previous != c.GetLatest().ComputeDigest() {
		return nil, errors.New("successor does not continue the latest generation")
	}
	if successor.Start <= c.GetLatest().Start {
		return nil, fmt.Errorf("successor starts at %d, not after its predecessor at %d", successor.Start, c.GetLatest().Start)
	}
	return append(slices.Clone(c), successor), nil
}

// Validate checks a generation list that a peer has sent. It does not verify endorsements.
func (c Generations) Validate() error {
	if len(c) == 0 || slices.Contains(c, nil) {
		return errors.New("chain lacks a generation")
	}
	for index := 1; index < len(c); index++ {
		if _, err := c[index-1 : index].Append(c[index]); err != nil {
			return err
		}
		if count := len(c[index].Endorsements); count > len(c[index-1].ListCollectors()) {
			return fmt.Errorf("generation %d has %d endorsements, more than its predecessor has collectors", index+1, count)
		}
	}
	return c[0].Validate()
}

// CountCommonGenerations returns the length of the longest common prefix of two chains, ignoring addresses, collector names
// and endorsements.
func (c Generations) CountCommonGenerations(other Generations) int {
	count := 0
	for count < min(len(c), len(other)) && c[count].ComputeDigest() == other[count].ComputeDigest() {
		count++
	}
	return count
}

// IsCommitted reports whether the generation list has a successor at index, with every endorsement.
func (c Generations) IsCommitted(index int) bool {
	return index > 0 && index < len(c) && c[index].VerifyEndorsements(c[index-1]) == nil
}

// ListMissingEndorsers returns the names of the collectors without a valid endorsement of the latest generation.
func (c Generations) ListMissingEndorsers() (names []string) {
	if len(c) < 2 {
		return nil
	}
	previous := c[len(c)-2]
	for index, collector := range previous.ListCollectors() {
		if !c.GetLatest().HasEndorsement(previous, index) {
			names = append(names, collector.Name)
		}
	}
	return names
}
