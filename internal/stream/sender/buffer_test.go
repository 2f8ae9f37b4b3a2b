package sender

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

// The model keeps every byte, and the offset of each byte that the connection has got and no receipt has covered.
func TestBufferMatchesItsModelAndZeroesWhatItDrops(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var buffer Buffer
	var all []byte
	var unreceivedOffsets []int
	var start, written int
	marks := map[int]*Mark{}
	buffer.Lock()
	defer buffer.Unlock()
	for range 2000 {
		size := []int{0, 1, chunkBytes, random.IntN(3 * chunkBytes)}[random.IntN(4)]
		chunks := slices.Clone(buffer.chunks)
		switch random.IntN(7) {
		case 0, 1:
			for range size {
				all = append(all, byte(1+random.IntN(255)))
			}
			marks[len(all)-size] = buffer.MarkEnd()
			buffer.Append(all[len(all)-size:])
			chunks = buffer.chunks
		case 2, 3:
			var connection bytes.Buffer
			buffer.Flush()
			assert.RequireNoError(t, buffer.writeBlock(&connection))
			if !bytes.Equal(connection.Bytes(), all[written:min(len(all), written+WriteBytes)]) {
				t.Fatalf("the write at offset %d has other bytes than were appended", written)
			}
			for range connection.Len() {
				unreceivedOffsets = append(unreceivedOffsets, written)
				written++
			}
		case 4:
			if size = min(size, len(unreceivedOffsets)); size > 0 {
				start = max(start, unreceivedOffsets[size-1]+1)
			}
			unreceivedOffsets = unreceivedOffsets[size:]
			buffer.DropReceived(int64(size))
		case 5:
			size = min(size, len(all)-start)
			start += size
			written = max(written, start)
			buffer.DiscardUntil(int64(size))
		case 6:
			written = start
			unreceivedOffsets = nil
			buffer.Rewind()
		}
		nonzeroCount := 0
		for _, chunk := range chunks {
			nonzeroCount += chunkBytes - bytes.Count(chunk[:], []byte{0})
		}
		if buffer.GetSize() != int64(len(all)-start) || nonzeroCount != len(all)-start {
			t.Fatalf("the buffer has %d bytes, of which %d are nonzero, expected %d", buffer.GetSize(), nonzeroCount, len(all)-start)
		}
		for offset, mark := range marks {
			if expected := int64(max(offset-start, -1)); mark.GetOffset() != expected {
				t.Fatalf("the mark of byte %d has the offset %d, expected %d", offset, mark.GetOffset(), expected)
			}
		}
	}
}

func TestInterruptedWriteGoesOnWithTheBytesThatRemain(t *testing.T) {
	for discardedSize, expected := range map[int64]string{1: "0123456789", 6: "0126789", 10: "012"} {
		var buffer Buffer
		buffer.Append([]byte("0123456789"))
		buffer.EndInput()
		connection, relay := net.Pipe()
		go func() {
			defer connection.Close()
			_ = buffer.WriteFlushed(t.Context(), connection) // The relay checks the bytes.
		}()
		start := make([]byte, 3)
		_, err := io.ReadFull(relay, start)
		assert.RequireNoError(t, err)
		buffer.Lock()
		buffer.DiscardUntil(discardedSize)
		for buffer.InterruptWrite(); buffer.isInterrupted; buffer.Lock() {
			buffer.Unlock()
			runtime.Gosched()
		}
		buffer.Unlock()
		if rest, err := io.ReadAll(relay); err != nil || string(start)+string(rest) != expected {
			t.Errorf("after %d discarded bytes, the relay has %s%s and the error %v, expected %s", discardedSize, start, rest, err, expected)
		}
		buffer.Lock()
		if buffer.DropReceived(int64(len(expected))); buffer.GetSize() != 0 || buffer.discardedBytes != 0 {
			t.Errorf("after a receipt of all, %d bytes are buffered and %d await one, expected none", buffer.GetSize(), buffer.discardedBytes)
		}
		buffer.Unlock()
	}
}

func TestVisitOfUnflushedBytesLeavesNothingInTheHeap(t *testing.T) {
	var buffer Buffer
	buffer.Append(make([]byte, 3*chunkBytes))
	size := 0
	visit := func() {
		size = 0
		buffer.VisitUnflushedBytes(func(segment []byte) { size += len(segment) })
	}
	if count := testing.AllocsPerRun(10, visit); count > 0 || size != 3*chunkBytes {
		t.Errorf("a visit of %d bytes makes %v allocations, expected %d bytes and none", size, count, 3*chunkBytes)
	}
}
