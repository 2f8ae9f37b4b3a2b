package ledger

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The names in the store that operator commands read, also while the node is running.
const (
	RecordDirectory = recordDirectory
	ResultDirectory = resultDirectory
	MembershipsName = membershipsName
)

// DecodeMemberships decodes the content of MembershipsName.
func DecodeMemberships(data []byte) (map[identity.PublicKey]*network.Membership, error) {
	var records []protocol.CollectorMembership
	err := codec.Decode(data, &records)
	memberships := map[identity.PublicKey]*network.Membership{}
	for _, record := range records {
		memberships[record.Collector] = record.Membership
	}
	return memberships, err
}

// FindResultName returns the name of the result that a file in RecordDirectory refers to, or the empty string.
func FindResultName(data []byte) (string, error) {
	var stored record
	if err := codec.Decode(data, &stored); err != nil || stored.Summary == (codec.Digest{}) {
		return "", err
	}
	return formatName(resultDirectory, stored.Times.ID), nil
}
