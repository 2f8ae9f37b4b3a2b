package migrate

import (
	"slices"

	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

// The sizes of the payloads after a share. v0.2.0 has no epoch, and no placement up to v0.3.0 has the grants.
const (
	epochSize           = 5
	legacyPlacementSize = 1 + 3*8
	grantsSize          = 3 * (8 + 32)
)

// ImportRoundKeys converts the shares, and moves the part logs beside them. It is no step of Run, because a keeper may have
// to wait for the volume of its keys.
func ImportRoundKeys(store node.Store, keys *keystore.RoundKeys) error {
	if err := keys.ConvertTrailers(convertTrailer); err != nil {
		return err
	}
	return MovePartLogs(store, keys)
}

// convertTrailer returns nil for a trailer that is converted already, or is corrupt before its last placement.
func convertTrailer(trailer []byte) []byte {
	epoch := make([]byte, epochSize)
	epochEnd := min(storage.RecordHeaderSize+epochSize, len(trailer))
	if stored, err := storage.ParseRecord(trailer[:epochEnd]); err == nil {
		epoch = stored
		trailer = trailer[epochEnd:]
	}
	var placement []byte
	records := slices.Collect(slices.Chunk(trailer, storage.RecordHeaderSize+legacyPlacementSize))
	for index, record := range records {
		if payload, err := storage.ParseRecord(record); err == nil && len(payload) == legacyPlacementSize {
			placement = payload
		} else if index < len(records)-1 {
			return nil
		}
	}
	if placement == nil {
		return nil
	}
	return storage.AppendRecord(storage.AppendRecord(nil, epoch), slices.Concat(placement, make([]byte, grantsSize)))
}
