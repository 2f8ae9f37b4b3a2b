package config

import (
	"errors"
	"io/fs"
	"os"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

// loadRecord decodes a file of formatRecord. A corrupt file counts as missing.
func loadRecord(path string, value any) (isFound bool, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		data, err = storage.ParseRecord(data)
	}
	if err == nil {
		err = codec.Decode(data, value)
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return false, nil
	}
	return err == nil, err
}

// formatRecord returns an installed file that holds value with a checksum.
func formatRecord(path string, value any) File {
	return File{path, storage.AppendRecord(nil, codec.Encode(value)), true}
}
