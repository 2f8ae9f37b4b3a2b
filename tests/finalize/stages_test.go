package finalize

import (
	"fmt"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stageNames says what the tally holds at each stage of a round's closing.
var stageNames = []string{"proposal", "first vote", "certificate", "result"}

type roundStage struct {
	round protocol.RoundID
	index int
}

// stageRecorder is the tally's runtime. It records when the first AdvanceRequest of each stage leaves.
type stageRecorder struct {
	node.Runtime
	// times maps a roundStage to a time.Time.
	times sync.Map
}

func (s *stageRecorder) wrapRuntime(runtime node.Runtime) node.Runtime {
	s.Runtime = runtime
	return s
}

func (s *stageRecorder) Call(peer network.Collector, message protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	if request, isAdvance := message.(*protocol.AdvanceRequest); isAdvance {
		inventory := request.Inventory
		for index, isReached := range []bool{inventory.HasProposal(), inventory.Votes != 0, inventory.Votes == 1<<keeperCount-1, inventory.HasResult()} {
			if isReached {
				s.times.LoadOrStore(roundStage{inventory.Times.ID, index}, time.Now())
			}
		}
	}
	s.Runtime.Call(peer, message, timeout, done)
}

// formatTimes returns the milliseconds from the deadline of round to each stage.
func (s *stageRecorder) formatTimes(round *protocol.Round) (text string) {
	for index, name := range stageNames {
		if reachedAt, isReached := s.times.Load(roundStage{round.ID, index}); isReached {
			text += fmt.Sprintf("%s %d, ", name, reachedAt.(time.Time).Sub(round.GetReportDeadline()).Milliseconds())
		}
	}
	return text
}
