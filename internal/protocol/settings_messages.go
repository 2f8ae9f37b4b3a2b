package protocol

import (
	"reflect"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// Only the nodes of one collector exchange these messages, except NetworkRequest and its response.
var settingsMessageTypes = []reflect.Type{
	reflect.TypeFor[*SettingsRequest](),
	reflect.TypeFor[*SettingsResponse](),
	reflect.TypeFor[*FileRequest](),
	reflect.TypeFor[*FileResponse](),
	reflect.TypeFor[*NetworkRequest](),
	reflect.TypeFor[*NetworkResponse](),
}

// SettingsRequest asks which files a node has installed.
type SettingsRequest struct{}

// SettingsResponse answers SettingsRequest.
type SettingsResponse struct {
	// Files has one element per kind of file.
	Files map[string]InstalledFile `cbor:"files"`
}

// InstalledFile describes the approvals of one kind.
type InstalledFile struct {
	// Digest is that of the latest generation, or of the latest approval.
	Digest codec.Digest `cbor:"digest"`
	// Offer is the hash of the list of approvals that a FileRequest returns.
	Offer codec.Digest `cbor:"offer"`
	// InUse is the digest of the file in use, or zero, and Pending holds those of the other approved files.
	InUse   codec.Digest   `cbor:"in_use"`
	Pending []codec.Digest `cbor:"pending"`
}

// FileRequest asks for the network file, or for the list of a kind's approvals, the text of one, or the baseline roster.
type FileRequest struct {
	Kind string `cbor:"kind"`
	// Version is that of an approval, or 0.
	Version    int64 `cbor:"version"`
	IsBaseline bool  `cbor:"baseline"`
	// IsInUse asks for the roster in use. The answer is empty if the node has none.
	IsInUse bool `cbor:"in_use"`
}

// FileResponse answers FileRequest.
type FileResponse struct {
	Text []byte `cbor:"text"`
}

// NetworkRequest asks a node of any collector which network file it has on disk.
type NetworkRequest struct{}

// NetworkResponse answers NetworkRequest.
type NetworkResponse struct {
	Slot int `cbor:"slot"`
	// Chain is the installed one, with each committed successor as it was endorsed.
	Chain    network.Chain       `cbor:"chain"`
	Decision succession.Decision `cbor:"decision"`
	Progress succession.Progress `cbor:"progress"`
	// Memberships holds the records of the requesting collector that the node knows.
	Memberships network.Memberships `cbor:"memberships"`
}
