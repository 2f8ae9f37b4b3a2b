package network

import (
	"math/rand/v2"
	"slices"
)

// numberSpread keeps apart the numbers that two nodes derive from one revision.
const numberSpread = 1 << 20

// firstNumber exceeds the numbers of v0.2.0, which are Unix milliseconds.
const firstNumber = 1 << 50

// Revision identifies the command that has written a collector's network file, and those that it knew. A collector's nodes
// compare revisions by that knowledge, and never by a clock. See journal/bugs/stale-node-undoes-successor-withdrawal.md.
type Revision struct {
	// Number is 0 if no command has written the file.
	Number int64 `cbor:"number"`
	// Earlier holds the sorted numbers of the other known commands. A revision of v0.2.0 has none.
	Earlier []int64 `cbor:"earlier"`
}

// Includes reports whether r is the given command, or has known it. The commands of v0.2.0 have only their numbers as an order.
func (r Revision) Includes(number int64) bool {
	isIncludedBy := func(known int64) bool { return number == known || number < known && known < firstNumber }
	return number == 0 || isIncludedBy(r.Number) || slices.ContainsFunc(r.Earlier, isIncludedBy)
}

// IsMerge reports whether r stems from NewMerge, whose numbers are odd.
func (r Revision) IsMerge() bool { return r.Number > firstNumber && r.Number%2 == 1 }

// Join returns r with the knowledge of other added.
func (r Revision) Join(other Revision) Revision {
	earlier := slices.Concat(r.Earlier, other.Earlier, []int64{other.Number})
	slices.Sort(earlier)
	r.Earlier = slices.DeleteFunc(slices.Compact(earlier), func(number int64) bool { return number == r.Number || number == 0 })
	return r
}

func (r Revision) getGreatestNumber() int64 {
	return max(firstNumber, r.Number, slices.Max(append(slices.Clone(r.Earlier), 0)))
}

// NewCommand returns the revision of a command that follows r. unixMilliseconds only makes its number distinct.
func (r Revision) NewCommand(unixMilliseconds int64) Revision {
	number := firstNumber + unixMilliseconds
	if greatest := r.getGreatestNumber(); number <= greatest {
		number = greatest + 1 + rand.Int64N(numberSpread)
	}
	return Revision{Number: number + number%2}.Join(r)
}

// NewMerge returns the revision that follows r and other. Both nodes compute the same.
func (r Revision) NewMerge(other Revision) Revision {
	return Revision{Number: (max(r.getGreatestNumber(), other.getGreatestNumber()) + 1 + min(r.Number, other.Number)%numberSpread) | 1}.Join(r).Join(other)
}
