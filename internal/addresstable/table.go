// Package addresstable maps IP addresses to bins. docs/formats.md specifies the encoding of a table.
package addresstable

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"net/netip"
	"slices"
	"sort"
)

// Table partitions the addresses of each family into bins. It is immutable and safe for concurrent use.
type Table struct {
	// The starts of a family ascend from 0. The bin at the same index lasts until the next start.
	ipv4Starts []uint32
	// The halves of the IPv6 starts are apart, because few lookups read a low one.
	ipv6Highs, ipv6Lows []uint64
	ipv4Bins, ipv6Bins  []uint16
	ipv4Tree            searchTree[uint32]
	// ipv6Tree has only the high halves.
	ipv6Tree searchTree[uint64]
}

type uint128 struct{ high, low uint64 }

func newUint128(octets [16]byte) uint128 {
	return uint128{binary.BigEndian.Uint64(octets[:]), binary.BigEndian.Uint64(octets[8:])}
}

func (u uint128) isLess(other uint128) bool {
	_, borrow := bits.Sub64(u.low, other.low, 0)
	_, borrow = bits.Sub64(u.high, other.high, borrow)
	return borrow != 0
}

func (u uint128) countCommonBits(other uint128) int {
	if u.high != other.high {
		return bits.LeadingZeros64(u.high ^ other.high)
	}
	return 64 + bits.LeadingZeros64(u.low^other.low)
}

// FindBin returns the bin of an IPv6 or IPv4-mapped address. It does not allocate.
// It reads every start and bin of one block, so that their cache misses overlap.
func (t *Table) FindBin(address *[16]byte) (bin int) {
	key := newUint128(*address)
	if key.high == 0 && key.low>>32 == 0xffff {
		first := t.ipv4Tree.findBlock(uint32(key.low))
		for offset, start := range t.ipv4Starts[first:min(first+fanout, len(t.ipv4Starts))] {
			bin += (int(t.ipv4Bins[first+offset]) - bin) & -convertBool(start <= uint32(key.low))
		}
		return bin
	}
	first := t.ipv6Tree.findBlock(key.high)
	highs := t.ipv6Highs[first:min(first+fanout, len(t.ipv6Highs))]
	bins := t.ipv6Bins[first:][:len(highs)]
	index := first - 1
	for offset, high := range highs {
		isBefore := convertBool(high <= key.high)
		index += isBefore
		bin += (int(bins[offset]) - bin) & -isBefore
	}
	if t.ipv6Highs[index] == key.high {
		end := sort.Search(index+1, func(index int) bool { return key.isLess(uint128{t.ipv6Highs[index], t.ipv6Lows[index]}) })
		return int(t.ipv6Bins[end-1])
	}
	return bin
}

// ListEntries yields disjoint ranges that cover all addresses, in ascending order.
func (t *Table) ListEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		_ = yieldFamily(yield, t.ipv4Bins, func(index int) []byte { return binary.BigEndian.AppendUint32(nil, t.ipv4Starts[index]) }) &&
			yieldFamily(yield, t.ipv6Bins, func(index int) []byte {
				return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.ipv6Highs[index]), t.ipv6Lows[index])
			})
	}
}

func yieldFamily(yield func(Entry) bool, bins []uint16, getStart func(index int) []byte) bool {
	low, _ := netip.AddrFromSlice(getStart(0))
	for index, bin := range bins[:len(bins)-1] {
		next, _ := netip.AddrFromSlice(getStart(index + 1))
		if !yield(Entry{Range{low, next.Prev()}, int(bin)}) {
			return false
		}
		low = next
	}
	return yield(Entry{Range{low, findLastAddress(netip.PrefixFrom(low, 0))}, int(bins[len(bins)-1])})
}

// Intersect yields the entries of t, split where those of other end, each with its bin in other.
func (t *Table) Intersect(other *Table) iter.Seq2[Entry, int] {
	return func(yield func(Entry, int) bool) {
		readOther, stop := iter.Pull(other.ListEntries())
		defer stop()
		var overlapping Entry
		for entry := range t.ListEntries() {
			for low := entry.Low; low.IsValid() && !entry.High.Less(low); low = overlapping.High.Next() {
				if overlapping.High.Less(low) {
					overlapping, _ = readOther()
				}
				high := slices.MinFunc([]netip.Addr{entry.High, overlapping.High}, netip.Addr.Compare)
				if !yield(Entry{Range{low, high}, entry.Bin}, overlapping.Bin) {
					return
				}
			}
		}
	}
}
