package lightrelay

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

const batchRetryInterval = 250 * time.Millisecond

// scheduleBatches gives each round in status the empty batch without which a relay does not report it, in the round's first quarter.
func (p *process) scheduleBatches(status *protocol.Status) {
	for _, signed := range status.Descriptors {
		round, err := verifyDescriptorOnce(p.Settings.Generations, signed)
		if err != nil {
			p.Exit(err)
		}
		if _, isScheduled := p.batchRounds.LoadOrStore(round.ID, true); !isScheduled && (p.LastRound == 0 || round.ID <= p.LastRound) {
			time.AfterFunc(time.Until(round.ID.Time())+rand.N(round.Measurement.Schedule.RoundDuration/4), func() { p.commitBatch(round) })
		}
	}
}

// commitBatch needs no outcome, because the relay does not restart.
func (p *process) commitBatch(round *protocol.Round) {
	if p.ctx.Err() != nil || !time.Now().Before(round.Times.GetEndTime()) {
		return
	}
	session := p.machine.OpenSession(func() {})
	defer session.Close()
	session.Consume(stream.Append(nil, stream.Hello{Version: stream.Version, Batch: true}))
	if welcome, _ := session.TakeOutput(nil); bytes.Contains(welcome, []byte(`"batch_id"`)) {
		session.Consume(stream.Append(nil, stream.Commit{}))
	} else {
		time.AfterFunc(batchRetryInterval, func() { p.commitBatch(round) })
	}
}
