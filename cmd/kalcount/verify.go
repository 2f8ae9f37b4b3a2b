package main

import (
	"fmt"
	"io"
	"math/bits"
	"os"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

const verifiedParts = `Verified  the descriptor, signed by the tally and all %[1]d keepers, and its noise against the privacy budget
          the included set, proposed by the tally, certified by all %[1]d keepers and large enough to publish
          the masks, released by all %[1]d keepers for that set, which cancel
          the totals, recomputed from the signed parts (counters: %[2]d, distinct counts: %[3]d)
SHA-256   %[4]s
`

const verifiedSummary = `Verified  a summary, signed by %d of %d keepers. Only the round's result proves the totals and names the relays.
          That result has the SHA-256 %s
`

const lateDisputeNotice = "Note      No file shows a dispute that came after its signature. kalcount results and the site do.\n"

func newVerifyCommand() *cobra.Command {
	var networkPath string
	command := &cobra.Command{
		Use:   "verify --network FILE RESULT_FILE",
		Short: "Verify a result or a summary offline",
		Long: `Verify every signature in a result against the collectors that the network file pins, or successors
that all of them have endorsed, and recompute its totals. Of a summary, verify the receipts of a
majority of the keepers. The exit status is 0 only if the file is valid.`,
		Example: `  curl -fo round.result https://tally.example.org/v1/rounds/20270106T000000Z/result
  kalcount verify --network network.toml round.result`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			generations, err := config.LoadNetwork(networkPath)
			if err != nil {
				return err
			}
			data, err := readResultFile(arguments[0])
			if err != nil {
				return err
			}
			description, err := verifyFile(generations, data)
			if err != nil {
				return fmt.Errorf("%s does not verify against %s: %w\n%s", arguments[0], networkPath, err, results.OutdatedNetworkHint)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%s is valid.\n%s%s", arguments[0], description, lateDisputeNotice)
			return err
		},
	}
	addNetworkFlag(command, &networkPath)
	return command
}

// verifyFile verifies a result or a summary, and describes it.
func verifyFile(generations network.Generations, data []byte) (string, error) {
	if attested := new(protocol.AttestedSummary); codec.Decode(data, attested) == nil && len(attested.Body) > 0 {
		view, resultDigest, err := results.VerifySummary(generations, attested)
		if err != nil {
			return "", err
		}
		receiptCount := bits.OnesCount32(uint32(protocol.CollectSigners(attested.Receipts)))
		return view.FormatRound() + fmt.Sprintf(verifiedSummary, receiptCount, len(view.Round.Network.Keepers), resultDigest), nil
	}
	view, err := results.VerifyResult(generations, data)
	if err != nil {
		return "", err
	}
	return view.FormatRound() + fmt.Sprintf(verifiedParts, len(view.Round.Network.Keepers), len(view.Totals.Counters), len(view.Round.Sketches), codec.HashBytes(data)), nil
}

func addNetworkFlag(command *cobra.Command, networkPath *string) {
	addRequiredFlag(command, networkPath, "network", "network `FILE` (TOML) that pins the collectors")
}

func readResultFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, protocol.MaxResultSize+1))
	if len(data) > protocol.MaxResultSize {
		return nil, fmt.Errorf("%s: file is larger than the limit of %d bytes for a result", path, protocol.MaxResultSize)
	}
	return data, err
}
