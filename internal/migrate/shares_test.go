package migrate

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/storage"
)

// tests/compatibility finishes rounds with the converted shares of each release.
func TestTrailerKeepsItsEpochAndItsLastIntactPlacement(t *testing.T) {
	buildRecord := func(value byte, size, zeroCount int) []byte {
		return storage.AppendRecord(nil, append(bytes.Repeat([]byte{value}, size), make([]byte, zeroCount)...))
	}
	epoch := buildRecord(7, epochSize, 0)
	first := buildRecord(1, legacyPlacementSize, 0)
	second := buildRecord(2, legacyPlacementSize, 0)
	converted := buildRecord(2, legacyPlacementSize, grantsSize)
	corrupt := make([]byte, len(first))
	for name, test := range map[string]struct{ trailer, expected []byte }{
		"v0.3.0":                    {slices.Concat(epoch, first, second), slices.Concat(epoch, converted)},
		"v0.2.0":                    {slices.Concat(first, second), slices.Concat(buildRecord(0, epochSize, 0), converted)},
		"torn last placement":       {slices.Concat(epoch, second, first[:20]), slices.Concat(epoch, converted)},
		"corrupt earlier placement": {slices.Concat(epoch, first, corrupt, second), nil},
		"torn only placement":       {slices.Concat(epoch, first[:20]), nil},
		"converted":                 {slices.Concat(epoch, converted), nil},
		"whole key":                 {nil, nil},
	} {
		if actual := convertTrailer(test.trailer); !bytes.Equal(actual, test.expected) {
			t.Errorf("%s: the trailer becomes %x, expected %x", name, actual, test.expected)
		}
	}
}
