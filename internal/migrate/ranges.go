package migrate

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// importRanges converts the flag by which earlier releases said that a node had fetched the history. Such a node counts as
// older than every round, and is complete up to its latest result. Its first polls add the time since. No backup has the flag.
func importRanges(_ *config.Config, store node.Store) error {
	var filesInUse struct {
		LacksHistory bool `cbor:"lacks_history"`
	}
	if isFound, err := loadFile(store, "files-in-use", &filesInUse); !isFound || filesInUse.LacksHistory {
		return err
	}
	if isFound, err := loadFile(store, ledger.RangesName, new(protocol.History)); isFound || err != nil {
		return err
	}
	names, err := store.List(recordDirectory)
	if err != nil {
		return err
	}
	const createdAt = 1
	complete := protocol.NewRange(0, createdAt)
	for _, name := range slices.Backward(names) {
		var record roundRecord
		if _, err := loadFile(store, recordDirectory+"/"+name, &record); err != nil {
			return err
		}
		if record.Summary != (codec.Digest{}) {
			complete = protocol.NewRange(0, record.Times.End)
			break
		}
	}
	return store.Write(ledger.RangesName, codec.Encode(protocol.History{Complete: complete, Searched: complete, CreatedAt: createdAt}))
}
