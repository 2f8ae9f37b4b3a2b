package ledger

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// StoreReader is the part of a node.Store that another process can use while the node runs.
type StoreReader interface {
	Read(name string) ([]byte, error)
	List(directory string) ([]string, error)
}

// readStored decodes a file into target. A missing or corrupt one leaves target unchanged.
func readStored(store StoreReader, name string, target any) error {
	data, err := store.Read(name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return nil
	} else if err != nil {
		return err
	}
	return codec.Decode(data, target)
}

// ReadMemberships returns the stored records of the collector with the given key.
func ReadMemberships(store StoreReader, key identity.PublicKey) (network.Memberships, error) {
	var records []protocol.CollectorMembership
	err := readStored(store, MembershipsName, &records)
	return selectMemberships(records, key), err
}

// ReadProgress summarizes the stored rounds whose signatures verify with generations.
func ReadProgress(store StoreReader, generations network.Generations) (progress succession.Progress, _ error) {
	names, err := store.List(RecordDirectory)
	for _, name := range slices.Backward(names) {
		var stored record
		if err := readStored(store, RecordDirectory+"/"+name, &stored); err != nil {
			return progress, err
		}
		if stored.belongsTo(generations) && stored.addToProgress(&progress) {
			break
		}
	}
	return progress, err
}

// addToProgress applies r, and reports whether it has a result, so that no earlier record changes progress.
func (r *record) addToProgress(progress *succession.Progress) (hasResult bool) {
	start := int64(r.Times.ID)
	hasResult = r.Summary != codec.Digest{}
	progress.Descriptor = max(progress.Descriptor, start)
	if hasResult || r.hasCertificate() {
		progress.Certificate = max(progress.Certificate, start)
	}
	if hasResult {
		progress.Result = start
	}
	return hasResult
}

// belongsTo verifies the descriptor or a receipt. A result that has neither yet counts for any generations.
func (r *record) belongsTo(generations network.Generations) bool {
	if r.Descriptor != nil {
		_, err := protocol.VerifyDescriptor(generations, *r.Descriptor)
		return err == nil
	}
	if index := slices.IndexFunc(r.Receipts, isSigned); index >= 0 {
		return protocol.NewScope(generations, r.Times.ID).VerifyReceipt(index, r.Summary, r.Receipts[index]) == nil
	}
	return r.Summary != codec.Digest{}
}

// FindResultName returns the name of the result that a file in RecordDirectory refers to, or the empty string.
func FindResultName(data []byte) (string, error) {
	var stored record
	if err := codec.Decode(data, &stored); err != nil || stored.Summary == (codec.Digest{}) {
		return "", err
	}
	return formatName(ResultDirectory, stored.Times.ID), nil
}
