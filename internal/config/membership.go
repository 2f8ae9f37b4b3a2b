package config

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/textfile"
)

// MembershipFileName is the default of Config.Membership.
const MembershipFileName = "membership.toml"

// AuditExportLogName is the file beside FileName that lists a collector's audit exports.
const AuditExportLogName = "audit-exports.log"

// membershipFile has one record at its top level.
type membershipFile struct {
	membershipTable
	// FormerAddresses has no effect. It is accepted so that a file of v0.3.0 loads.
	FormerAddresses [][]string        `toml:"former_addresses,omitempty"`
	Others          []membershipTable `toml:"other,omitempty"`
}

type membershipTable struct {
	Version uint64 `toml:"version" comment:"Written by kalcount node add and kalcount node replace. An edit invalidates the signature."`
	// Generation is nil for the first generation.
	Generation *codec.Digest `toml:"generation,omitempty"`
	Addresses  []string      `toml:"addresses"`
	Signature  string        `toml:"signature"`
}

// LoadMemberships reads a membership file, without verifying it. A missing file has no records.
func LoadMemberships(path string) (memberships network.Memberships, _ error) {
	var file membershipFile
	if err := textfile.DecodeTOML(path, &file); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, table := range append([]membershipTable{file.membershipTable}, file.Others...) {
		signature, err := hex.DecodeString(table.Signature)
		if err != nil {
			return nil, fmt.Errorf("%s: signature: %w", path, err)
		}
		memberships = append(memberships, &network.Membership{
			Version: table.Version, Generation: *cmp.Or(table.Generation, new(codec.Digest)), Addresses: table.Addresses, Signature: signature,
		})
	}
	return memberships, nil
}

// EncodeMemberships returns the text of a file with one or more records.
func EncodeMemberships(memberships network.Memberships) ([]byte, error) {
	var tables []membershipTable
	for _, membership := range memberships {
		if !utf8.ValidString(strings.Join(membership.Addresses, " ")) {
			return nil, fmt.Errorf("a membership file cannot hold the addresses %q", membership.Addresses)
		}
		table := membershipTable{Version: membership.Version, Addresses: membership.Addresses, Signature: hex.EncodeToString(membership.Signature)}
		if membership.Generation != (codec.Digest{}) {
			table.Generation = &membership.Generation
		}
		tables = append(tables, table)
	}
	return toml.Marshal(membershipFile{membershipTable: tables[0], Others: tables[1:]})
}

// GetMaxNodeCount returns the number of nodes that a collector of this role may have.
func (r Role) GetMaxNodeCount() int {
	if r == Keeper {
		return network.ReplicaCount
	}
	return network.MaxTallyNodeCount
}
