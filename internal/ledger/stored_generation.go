package ledger

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// SummaryDirectory has a file for each in ResultDirectory.
const SummaryDirectory = summaryDirectory

// IsRecordOfChain reports whether a file in RecordDirectory holds a descriptor that verifies with chain. The ledger keeps
// the record of a round that a later network file has assigned to other collectors.
func IsRecordOfChain(data []byte, chain network.Chain) bool {
	var stored record
	if codec.Decode(data, &stored) != nil || stored.Descriptor == nil {
		return false
	}
	_, err := protocol.VerifyDescriptor(chain, *stored.Descriptor)
	return err == nil
}
