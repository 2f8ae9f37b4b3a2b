package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

type idleMachine struct{}

func (idleMachine) Step() time.Time { return time.Time{} }

func TestRequestQuorumCallsBackOnce(t *testing.T) {
	for _, test := range []struct {
		peers       string
		neededCount int
		isReached   bool
	}{
		{"", 0, true}, {"", 1, false}, {"up up", 1, true}, {"down up", 1, true}, {"down up", 2, false}, {"invalid down", 1, false}, {"invalid up up", 2, true},
	} {
		var peers []network.Collector
		for name := range strings.FieldsSeq(test.peers) {
			peers = append(peers, network.Collector{Name: name})
		}
		check := func(peerIndex int, _ *protocol.TimeResponse) error {
			if peers[peerIndex].Name == "invalid" {
				return errors.New("invalid response")
			}
			return nil
		}
		runtime := new(nodetest.Runtime)
		outcomes := []bool{}
		node.RequestQuorum(runtime, peers, &protocol.TimeRequest{}, time.Second, test.neededCount, check, func(_ []*protocol.TimeResponse, err error) {
			outcomes = append(outcomes, err == nil)
		})
		runtime.RunUntilIdle(idleMachine{}, func(peer network.Collector, _ protocol.Message) protocol.Message {
			if peer.Name == "down" {
				return nil
			}
			return &protocol.TimeResponse{}
		})
		if len(outcomes) != 1 || outcomes[0] != test.isReached {
			t.Errorf("%+v: outcomes are %v", test, outcomes)
		}
	}
}
