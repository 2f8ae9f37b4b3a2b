package stream_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// vector is an element of testdata/vectors.json, whose CRCs are from zlib.
type vector struct {
	Name, Stream string
	Heartbeats   []string
	IsComplete   bool `json:"is_complete"`
	EventCount   int  `json:"event_count"`
}

func loadVectors(t testing.TB) (vectors []vector) {
	data, err := os.ReadFile("testdata/vectors.json")
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, json.Unmarshal(data, &vectors))
	return vectors
}

func classifyHeartbeats(data []byte) (classes []string) {
	var checksum uint32
	for line := range bytes.Lines(data) {
		if !stream.IsControl(line) {
			checksum = stream.UpdateChecksum(checksum, line)
			continue
		}
		switch _, isParsed, isValid := stream.ParseHeartbeat(line, checksum); {
		case isValid:
			classes = append(classes, "valid")
		case isParsed:
			classes = append(classes, "wrong_crc")
		default:
			classes = append(classes, "malformed")
			checksum = stream.UpdateChecksum(checksum, line)
			continue
		}
		checksum = 0
	}
	return classes
}

func TestPublishedVectors(t *testing.T) {
	for _, v := range loadVectors(t) {
		if classes := classifyHeartbeats([]byte(v.Stream)); !slices.Equal(classes, v.Heartbeats) {
			t.Errorf("%s: the heartbeats are %q, expected %q", v.Name, classes, v.Heartbeats)
		}
		record := streamtest.VerifyStream([]byte(v.Stream))
		isComplete := record.BreakCount == 0 && record.HasEnded()
		if isComplete != v.IsComplete || isComplete && len(record.Events) != v.EventCount {
			t.Errorf("%s: complete is %t with %d events, expected %t with %d", v.Name, isComplete, len(record.Events), v.IsComplete, v.EventCount)
		}
	}
}

func TestWriterReproducesTheFirstVector(t *testing.T) {
	expected := loadVectors(t)[0].Stream
	var writer stream.Writer
	var actual []byte
	for line := range bytes.Lines([]byte(expected[1:])) {
		if h, isParsed, _ := stream.ParseHeartbeat(line, 0); !isParsed {
			actual = writer.AppendEvent(actual, line)
		} else if h.Sequence == 0 {
			actual = writer.AppendStart(actual, stream.Run{Source: h.Source, ID: h.Run, Previous: h.Previous}, h.Stamp)
		} else {
			actual = writer.AppendHeartbeat(actual, h.Stamp)
		}
	}
	if string(actual) != expected {
		t.Errorf("the stream is %s, expected %s", actual, expected)
	}
}

func TestEveryChangedOrMissingByteBreaksTheChain(t *testing.T) {
	data := []byte(loadVectors(t)[0].Stream)
	for index := 1; index < len(data)-1; index++ {
		changed := slices.Clone(data)
		changed[index] ^= 1
		for _, corrupt := range [][]byte{changed, slices.Delete(slices.Clone(data), index, index+1)} {
			if record := streamtest.VerifyStream(corrupt); len(record.Heartbeats) == 3 {
				t.Errorf("all heartbeats are valid in %s", corrupt)
			}
		}
	}
}

func FuzzParseHeartbeat(f *testing.F) {
	for _, v := range loadVectors(f) {
		for line := range bytes.Lines([]byte(v.Stream)) {
			f.Add(line)
		}
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if h, isParsed, _ := stream.ParseHeartbeat(line, 0); isParsed {
			if again, _, isValid := stream.ParseHeartbeat(stream.AppendHeartbeat(nil, h, 7), 7); !isValid || !reflect.DeepEqual(again, h) {
				t.Errorf("%+v is %+v after encoding, isValid = %t", h, again, isValid)
			}
		}
	})
}
