package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

// Only the nodes of one collector exchange these messages.
var settingsMessageTypes = []reflect.Type{
	reflect.TypeFor[*SettingsRequest](),
	reflect.TypeFor[*SettingsResponse](),
	reflect.TypeFor[*FileRequest](),
	reflect.TypeFor[*FileResponse](),
}

// SettingsRequest asks which files a node has installed.
type SettingsRequest struct{}

// SettingsResponse answers SettingsRequest.
type SettingsResponse struct {
	// Files has one element per kind of file.
	Files      map[string]InstalledFiles `cbor:"files"`
	Membership *network.Membership       `cbor:"membership,omitempty"`
}

// InstalledFiles describes a node's files of one kind.
type InstalledFiles struct {
	Revision int64 `cbor:"revision"`
	// Digests is in order of approval. The network file has the digest of its latest generation.
	Digests []codec.Digest `cbor:"digests"`
}

// FileRequest asks for the text of a file that a SettingsResponse lists.
type FileRequest struct {
	Kind   string       `cbor:"kind"`
	Digest codec.Digest `cbor:"digest"`
}

// FileResponse answers FileRequest.
type FileResponse struct {
	Text []byte `cbor:"text"`
}
