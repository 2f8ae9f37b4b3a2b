package node

import (
	"errors"
	"path"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
)

// tableDirectory holds address tables, each named by its digest.
const tableDirectory = "tables"

// ReadCachedTable returns the encoding of an address table, or nil if it is missing or corrupt.
func (e *Environment) ReadCachedTable(digest codec.Digest) []byte {
	if data, err := e.Store.Read(path.Join(tableDirectory, digest.String())); err == nil && codec.HashBytes(data) == digest {
		return data
	}
	return nil
}

// CacheTable removes the stored address tables that are not in use, and stores data. It only logs a failure, because the
// caller has the table in memory and can obtain it again. It calls listInUse after it has listed the stored tables, so it removes
// none that a later call has stored meanwhile.
func (e *Environment) CacheTable(data []byte, listInUse func() []codec.Digest) {
	names, err := e.Store.List(tableDirectory)
	inUse := listInUse()
	for _, name := range names {
		if !slices.ContainsFunc(inUse, func(digest codec.Digest) bool { return digest.String() == name }) {
			err = errors.Join(err, e.Store.Remove(path.Join(tableDirectory, name)))
		}
	}
	if err := errors.Join(err, e.Store.Write(path.Join(tableDirectory, codec.HashBytes(data).String()), data)); err != nil {
		e.Logger.Warn("cannot cache an address table", "error", err)
	}
}
