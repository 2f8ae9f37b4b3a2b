package daemon

import (
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// siblingPollTimeout exceeds the ledger's own, which a stalled disk stops, and is below that of the status socket.
const siblingPollTimeout = 2500 * time.Millisecond

// pollSiblings precedes the answer to kalcount status, since an operator stops the next node once that is clean.
func pollSiblings(evidence *ledger.Ledger) []node.Problem {
	outcome := make(chan error, 1)
	go evidence.PollSiblings(func(err error) { outcome <- err })
	select {
	case err := <-outcome:
		if err == nil {
			return nil
		}
	case <-time.After(siblingPollTimeout):
		// The role reports the stall.
		return nil
	}
	return []node.Problem{{
		Kind:        node.RedundancyLost,
		Description: "Another node of this collector has not answered the poll for this status within 2 s.",
		Action:      "Run kalcount status again. Until it shows no problem, stop no other node.",
	}}
}
