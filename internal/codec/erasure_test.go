package codec

import (
	"bytes"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/kalvane/kalcount/internal/assert"
)

// capacityRecorder copies the whole capacity of each slice that is written to it.
type capacityRecorder struct{ data []byte }

func (r *capacityRecorder) Write(data []byte) (int, error) {
	r.data = append(r.data, data[:cap(data)]...)
	return len(data), nil
}

func TestEncodeLeavesNoCopyInAPool(t *testing.T) {
	word := []byte("a masked word")
	for range 10 {
		// The first encoding grows a buffer, and the second fits into it.
		Encode(bytes.Repeat(word, 100))
		Encode(bytes.Repeat(word, 50))
		var recorder capacityRecorder
		assert.RequireNoError(t, cbor.NewEncoder(&recorder).Encode(0))
		if bytes.Contains(recorder.data, word) {
			t.Fatal("the library's pool has a copy of the encoding")
		}
		if unused := encodeBuffers.Get().(*bytes.Buffer).AvailableBuffer(); bytes.Contains(unused[:cap(unused)], word) {
			t.Fatal("encodeBuffers has a copy of the encoding")
		}
	}
}
