package erasure

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/dchest/siphash"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	// streamBytes is the size of every stream, and portCount the number of counters that streams reach.
	streamBytes = 91_736_482_519_037
	portCount   = 32
	clientCount = 1000
	// repetitionCount makes a frame long enough for the relay to be preempted while it counts.
	repetitionCount = 100
	ipv4Prefix      = "203.0.113."
	ipv6Prefix      = "2001:db8:9c5e:d3a7:b61f:e84d:75c9:"
)

// workload is one frame's events. All addresses share two prefixes, so a fragment of any of them is evidence.
type workload struct {
	lines []byte
	// increments holds the frame's true counts and the sketch bits that it touches.
	increments vector.Vector
	addresses  []netip.Addr
}

func (f *fixture) newWorkload(t *testing.T) *workload {
	w := &workload{increments: vector.New(f.round.Shape)}
	for index := range clientCount {
		text := fmt.Sprintf("%s%x", ipv6Prefix, 0x1000+index)
		if index%4 == 3 {
			text = fmt.Sprint(ipv4Prefix, index/4)
		}
		w.addresses = append(w.addresses, netip.MustParseAddr(text))
		if index%100 == 0 {
			text = strings.Replace(text, "2", `\u0032`, 1)
		}
		w.lines = fmt.Appendf(w.lines, `{"type":"exit_stream","port":%d,"bytes_read":%d}`+"\n", 1+index%portCount, streamBytes)
		w.lines = fmt.Appendf(w.lines, `{"type":"guard_connection","client":"%s"}`+"\n", text)
	}
	w.lines = bytes.Repeat(w.lines, repetitionCount)
	classifier := f.round.NewClassifier(measurement.AllRoles)
	for line := range bytes.Lines(w.lines) {
		assert.RequireNoError(t, classifier.CountEvent(line, w.increments.GetCounters(), w.increments.GetSketch(), nil))
	}
	classifier.CountRejected(w.increments.GetCounters())
	return w
}

// Every frame also has one line that the relay rejects. The test sends it in two parts, to find the first in memory.
const (
	rejectedLineStart = `{"type":"guard_connection","client":"` + ipv6Prefix + `1","peer":"` + ipv4Prefix + `1","size":91736482519037,`
	rejectedLineEnd   = "\n"
)

// listTextSecrets returns the text forms of the values in events.
func listTextSecrets() []secret {
	return []secret{
		newSecret("an IPv4 address as text", len(ipv4Prefix), 1, []byte(ipv4Prefix)),
		newSecret("an IPv6 address as text", wordSize, 1, []byte(ipv6Prefix[len("2001:"):])),
		newSecret("a stream's size as text", 10, 1, strconv.AppendUint(nil, streamBytes, 10)),
	}
}

// listAddressSecrets returns the binary forms of the addresses, and their hashes, whose key is public.
func (f *fixture) listAddressSecrets(w *workload) []secret {
	salt := f.round.Sketches[0].Salt
	var hashes [][]byte
	for _, address := range w.addresses {
		binaryForm := address.As16()
		hash := siphash.Hash(binary.LittleEndian.Uint64(salt[:]), binary.LittleEndian.Uint64(salt[8:]), append([]byte{0xff}, binaryForm[:]...))
		hashes = append(hashes, binary.LittleEndian.AppendUint64(nil, hash))
	}
	ipv6, ipv4 := w.addresses[0].As16(), w.addresses[3].As16()
	reversed := slices.Clone(ipv6[:14])
	slices.Reverse(reversed)
	return []secret{
		newSecret("an IPv6 address in binary", wordSize, 1, ipv6[:14], reversed),
		newSecret("an IPv4-mapped address", wordSize, 1, ipv4[7:15]),
		newRandomSecret("the hash of an address", hashes...),
	}
}

// buildCountSecret returns the true counts of the ports after 1 to frameCount frames, and the size of one stream.
func (w *workload) buildCountSecret(frameCount int) secret {
	result := secret{name: "a true count"}
	counts := []uint64{streamBytes}
	for _, increment := range w.increments.GetCounters()[:portCount] {
		for frames := range uint64(frameCount) {
			counts = append(counts, (frames+1)*increment)
		}
	}
	slices.Sort(counts)
	for _, count := range slices.Compact(counts) {
		result.fragments = append(result.fragments,
			binary.LittleEndian.AppendUint64(nil, count), binary.BigEndian.AppendUint64(nil, count), strconv.AppendUint(nil, count, 10))
	}
	return result
}

// buildBitSecret returns the runs of four sketch words that have too many set bits to match other memory by chance.
func buildBitSecret(name string, words []uint64) secret {
	const runLength, minBitCount = 4, 12
	result := secret{name: name}
	for run := range slices.Chunk(words, runLength) {
		var fragment []byte
		bitCount := 0
		for _, word := range run {
			fragment = binary.LittleEndian.AppendUint64(fragment, word)
			bitCount = bitCount + bits.OnesCount64(word)
		}
		if run[0] != 0 && bitCount >= minBitCount {
			result.fragments = append(result.fragments, fragment)
		}
	}
	return result
}
