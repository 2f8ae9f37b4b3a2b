package protocol_test

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// fillValue sets every exported field under value from number, and gives every slice the given length.
func fillValue(value reflect.Value, number *int64, length int) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			if field.CanSet() {
				fillValue(field, number, length)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), length, length))
		}
		for index := range value.Len() {
			fillValue(value.Index(index), number, min(length, 3))
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString("text")
	default:
		value.Set(reflect.ValueOf(*number).Convert(value.Type()))
		*number++
	}
}

func TestPartsRequestEncodingEqualsCodec(t *testing.T) {
	for _, length := range []int{0, 1, 23, 24, 256} {
		for _, number := range []int64{math.MinInt64, -257, -25, -24, -1, 0, 23, 24, 255, 256, 1<<16 - 1, 1 << 16, 1<<32 - 1, 1 << 32, math.MaxInt64} {
			request := new(protocol.PartsRequest)
			fillValue(reflect.ValueOf(request).Elem(), new(number), length)
			if !bytes.Equal(protocol.EncodeMessage(request)[1:], codec.Encode(request)) {
				t.Errorf("the encodings differ for length %d and number %d", length, number)
			}
		}
	}
}

func BenchmarkEncodePartsRequest(b *testing.B) {
	part := protocol.Enrollment{Signature: make([]byte, 64), Encapsulations: make([]byte, 1136)}
	part.Header.Layers, part.Digests = make([]codec.Digest, 1), make([]codec.Digest, 3)
	request := &protocol.PartsRequest{}
	for range 256 {
		request.Parts = append(request.Parts, part)
	}
	for name, encode := range map[string]func(*bytes.Buffer){
		"reflection": func(buffer *bytes.Buffer) { codec.EncodeTo(buffer, request) },
		"append":     func(buffer *bytes.Buffer) { protocol.EncodeMessageTo(buffer, request) },
	} {
		b.Run(name, func(b *testing.B) {
			var buffer bytes.Buffer
			for b.Loop() {
				buffer.Reset()
				encode(&buffer)
			}
		})
	}
}
