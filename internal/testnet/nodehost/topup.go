package nodehost

import (
	"fmt"
	"os"
	"strconv"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func readWorkloadSeed() int64 {
	seed, err := strconv.ParseInt(os.Getenv(control.SeedVariable), 10, 64)
	if err != nil {
		panic(fmt.Sprintf("%s: %v", control.SeedVariable, err))
	}
	return seed
}

// deriveTallySeed gives the tally the seed from which the oracle draws the same top-up noise.
func deriveTallySeed(round protocol.RoundID) [32]byte {
	return workload.DeriveTopUpSeed(readWorkloadSeed(), int64(round), 0)
}

// seedTopUps is deriveTallySeed for a keeper, whose worker still draws the noise.
func seedTopUps(keys node.RoundKeys) node.RoundKeys { return seededRoundKeys{keys} }

type seededRoundKeys struct{ node.RoundKeys }

func (k seededRoundKeys) Sum(id node.KeyID, scope mask.Scope, proposal codec.Digest, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	if topUp != nil {
		topUp = new(*topUp)
		topUp.Seed = new(workload.DeriveTopUpSeed(readWorkloadSeed(), int64(id.Times.ID), 1+scope.KeeperIndex))
	}
	return k.RoundKeys.Sum(id, scope, proposal, enrollments, topUp)
}
