package addresstable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

const (
	// MaxRangeCount bounds the entries of one table.
	MaxRangeCount = 1 << 20
	// MaxBinCount bounds the bins of one table, including the last, which takes the unlisted addresses.
	MaxBinCount = 1 << 16
	// maxBoundaryCount is reached if a gap follows each entry, and precedes the first of each family.
	maxBoundaryCount = 2*MaxRangeCount + 2
)

// Entry assigns a range to a bin.
type Entry struct {
	Range
	Bin int
}

// OverlapError names two ranges that are equal, or that overlap without one containing the other.
type OverlapError struct{ Range, Other Range }

func (e *OverlapError) Error() string {
	if e.Range == e.Other {
		return fmt.Sprintf("%s is listed twice", e.Range)
	}
	return fmt.Sprintf("%s overlaps %s, and neither contains the other", e.Range, e.Other)
}

// Encode returns the canonical encoding of a table: entries that give every address the same bin give the same bytes.
// Of nested ranges the narrowest wins, and any other overlap is an error. Unlisted addresses get the last bin. It sorts entries.
func Encode(entries []Entry, binCount int) ([]byte, error) {
	if len(entries) > MaxRangeCount || binCount > MaxBinCount {
		return nil, fmt.Errorf("%d address ranges in %d bins are more than the limit of %d in %d", len(entries), binCount, MaxRangeCount, MaxBinCount)
	}
	slices.SortFunc(entries, func(a, b Entry) int {
		if a.Low == b.Low {
			return b.High.Compare(a.High)
		}
		return a.Low.Compare(b.Low)
	})
	ipv4Count, _ := slices.BinarySearchFunc(entries, netip.IPv6Unspecified(), func(entry Entry, address netip.Addr) int { return entry.Low.Compare(address) })
	ipv4 := familyEncoder{next: netip.IPv4Unspecified()}
	ipv6 := familyEncoder{next: netip.IPv6Unspecified()}
	if err := cmp.Or(ipv4.addEntries(entries[:ipv4Count], binCount-1), ipv6.addEntries(entries[ipv4Count:], binCount-1)); err != nil {
		return nil, err
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, ipv4.boundaryCount), ipv6.boundaryCount)
	return slices.Concat(header, ipv4.data, ipv6.data), nil
}

// familyEncoder writes the boundaries of one address family: the addresses at which the bin changes.
type familyEncoder struct {
	data          []byte
	boundaryCount uint32
	// next is the first address without a bin. It is invalid once the family's last address has one.
	next netip.Addr
	// lastStart and lastBin are those of the latest boundary.
	lastStart []byte
	lastBin   int
}

// addEntries takes the family's entries, in which each precedes those that it encloses.
func (e *familyEncoder) addEntries(entries []Entry, otherBin int) error {
	enclosing := []Entry{{Range{e.next, findLastAddress(netip.PrefixFrom(e.next, 0))}, otherBin}}
	for index, entry := range entries {
		for enclosing[len(enclosing)-1].High.Less(entry.Low) {
			e.assignThrough(enclosing[len(enclosing)-1].High, enclosing[len(enclosing)-1].Bin)
			enclosing = enclosing[:len(enclosing)-1]
		}
		parent := enclosing[len(enclosing)-1]
		if index > 0 && entry.Range == parent.Range || parent.High.Less(entry.High) {
			return &OverlapError{entry.Range, parent.Range}
		}
		e.assignThrough(entry.Low.Prev(), parent.Bin)
		enclosing = append(enclosing, entry)
	}
	for _, entry := range slices.Backward(enclosing) {
		e.assignThrough(entry.High, entry.Bin)
	}
	return nil
}

// assignThrough gives bin to the addresses from e.next to last, if there are any.
func (e *familyEncoder) assignThrough(last netip.Addr, bin int) {
	if !e.next.IsValid() || last.Less(e.next) {
		return
	}
	start := e.next.AsSlice()
	e.next = last.Next()
	if e.boundaryCount > 0 && bin == e.lastBin {
		return
	}
	sharedLength := 0
	for sharedLength < len(e.lastStart) && start[sharedLength] == e.lastStart[sharedLength] {
		sharedLength++
	}
	octets := start[sharedLength:max(len(bytes.TrimRight(start, "\x00")), 1)]
	e.data = append(e.data, byte(sharedLength<<4|(len(octets)-1)))
	e.data = binary.AppendUvarint(append(e.data, octets...), uint64(bin))
	e.lastStart = start
	e.lastBin = bin
	e.boundaryCount++
}

var errMalformed = errors.New("address table is malformed")

// Decode returns the table that Encode has encoded. It is safe on any data.
func Decode(data []byte) (*Table, error) {
	const headerSize, minBoundarySize = 8, 3
	if len(data) < headerSize {
		return nil, errMalformed
	}
	ipv4Count := binary.BigEndian.Uint32(data)
	ipv6Count := binary.BigEndian.Uint32(data[4:])
	if int64(ipv4Count)+int64(ipv6Count) > int64(min(maxBoundaryCount, len(data)/minBoundarySize)) {
		return nil, errMalformed
	}
	t := &Table{ipv4Starts: make([]uint32, ipv4Count), ipv4Bins: make([]uint16, ipv4Count), ipv6Highs: make([]uint64, ipv6Count), ipv6Lows: make([]uint64, ipv6Count), ipv6Bins: make([]uint16, ipv6Count)}
	data, ipv4Err := decodeFamily(data[headerSize:], 4, t.ipv4Bins, func(index int, start uint128) { t.ipv4Starts[index] = uint32(start.high >> 32) })
	data, ipv6Err := decodeFamily(data, 16, t.ipv6Bins, func(index int, start uint128) {
		t.ipv6Highs[index] = start.high
		t.ipv6Lows[index] = start.low
	})
	if ipv4Err != nil || ipv6Err != nil || len(data) > 0 {
		return nil, errMalformed
	}
	t.ipv4Tree = newSearchTree(len(t.ipv4Starts), func(index int) uint32 { return t.ipv4Starts[index] })
	t.ipv6Tree = newSearchTree(len(t.ipv6Highs), func(index int) uint64 { return t.ipv6Highs[index] })
	return t, nil
}

// decodeFamily reads one boundary for each element of bins, and returns the remaining data. The starts, which it passes
// aligned to the highest bit, ascend from 0.
func decodeFamily(data []byte, addressSize int, bins []uint16, setStart func(index int, start uint128)) ([]byte, error) {
	if len(bins) == 0 {
		return nil, errMalformed
	}
	var octets [16]byte
	for index := range bins {
		if len(data) == 0 {
			return nil, errMalformed
		}
		sharedLength := int(data[0] >> 4)
		length := int(data[0]&15) + 1
		if sharedLength+length > addressSize || length >= len(data) {
			return nil, errMalformed
		}
		previous := newUint128(octets)
		clear(octets[sharedLength:])
		copy(octets[sharedLength:], data[1:][:length])
		start := newUint128(octets)
		bin, binSize := binary.Uvarint(data[1+length:])
		if binSize <= 0 || bin >= MaxBinCount || previous.isLess(start) != (index > 0) {
			return nil, errMalformed
		}
		setStart(index, start)
		bins[index] = uint16(bin)
		data = data[1+length+binSize:]
	}
	return data, nil
}
