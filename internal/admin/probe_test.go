package admin

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// runningNodes maps each address that answers to its node. The tests of this package open no connection.
var runningNodes = map[string]*config.Config{}

// knownMembership is what every running node knows of the requesting collector.
var knownMembership *network.Membership

// knownRound is the latest round of every running node.
var knownRound protocol.RoundID

func TestMain(m *testing.M) {
	callNode = func(_ identity.PrivateKey, endpoint network.Collector) (*protocol.NetworkResponse, error) {
		cfg := runningNodes[endpoint.Address]
		if cfg == nil {
			return nil, errors.New("connection refused")
		}
		response := DescribeInstalledNetwork(cfg)
		response.Membership, response.LatestRound = knownMembership, knownRound
		return response, nil
	}
	fetchFromNode = func(_ identity.PrivateKey, endpoint network.Collector, request *protocol.FileRequest, _ time.Duration) ([]byte, error) {
		if cfg := runningNodes[endpoint.Address]; cfg != nil {
			return ReadApprovalFile(cfg, request)
		}
		return nil, errors.New("connection refused")
	}
	os.Exit(m.Run())
}

// startNode makes cfg answer at address until the test ends.
func startNode(t *testing.T, cfg *config.Config, address string) {
	runningNodes[address] = cfg
	t.Cleanup(func() { delete(runningNodes, address) })
}
