package harness

import (
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
)

// WaitUntil polls isSatisfied, and returns an error that quotes condition after timeout.
func WaitUntil(timeout time.Duration, condition string, isSatisfied func() bool) error {
	deadline := time.Now().Add(timeout)
	for interval := 5 * time.Millisecond; !isSatisfied(); interval = min(2*interval, 500*time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %s waiting until %s", timeout, condition)
		}
		time.Sleep(interval)
	}
	return nil
}

// WaitUntilListening waits until a relay accepts a connection on its event socket, or a collector on
// its HTTP port.
func (n *Node) WaitUntilListening(timeout time.Duration) error {
	_, address := n.getListenAddress()
	return WaitUntil(timeout, n.Name+" listens on "+address, n.isListening)
}

func (n *Node) getListenAddress() (network, address string) {
	if n.URL != "" {
		return "tcp", n.getHTTPAddress()
	}
	return "unix", n.GetEventSocket()
}

func (n *Node) isListening() bool {
	network, address := n.getListenAddress()
	connection, err := net.Dial(network, address)
	return err == nil && connection.Close() == nil
}

// WaitForRound returns the oldest round that the collector lists and that isMatch accepts.
func (n *Node) WaitForRound(timeout time.Duration, condition string, isMatch func(api.Round) bool) (api.Round, error) {
	var match api.Round
	err := WaitUntil(timeout, n.Name+" lists "+condition, func() bool {
		rounds, _ := api.FetchRounds(n.URL)
		index := slices.IndexFunc(rounds, isMatch)
		if index >= 0 {
			match = rounds[index]
		}
		return index >= 0
	})
	return match, err
}

// WaitForRoundState waits until the collector lists the round roundID in one of states.
func (n *Node) WaitForRoundState(timeout time.Duration, roundID string, states ...string) (api.Round, error) {
	return n.WaitForRound(timeout, fmt.Sprintf("round %s as one of %q", roundID, states), func(round api.Round) bool {
		return round.ID == roundID && slices.Contains(states, round.State)
	})
}
