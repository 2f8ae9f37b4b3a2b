package transport

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/protocol"
)

// isBulkRequest reports whether request or its response can take long on a slow link. Between collectors such a request uses
// a second connection, because TCP would deliver no later frame before it.
func isBulkRequest(request protocol.Message) bool {
	switch request := request.(type) {
	case *protocol.FetchRequest, *protocol.FileRequest:
		return true
	case *protocol.ShardRequest:
		return request.Closes
	}
	return estimateSize(reflect.ValueOf(request), minUploadSize) >= minUploadSize
}

// estimateSize returns a lower bound of the encoded size of value in bytes. It stops counting at limit.
func estimateSize(value reflect.Value, limit int) (size int) {
	switch value.Kind() {
	case reflect.Pointer:
		return estimateSize(value.Elem(), limit)
	case reflect.Struct:
		for index := 0; index < value.NumField() && size < limit; index++ {
			size += estimateSize(value.Field(index), limit-size)
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Size() == 1 {
			return value.Len()
		}
		for index := 0; index < value.Len() && size < limit; index++ {
			size += max(estimateSize(value.Index(index), limit-size), 1)
		}
	default:
	}
	return size
}
