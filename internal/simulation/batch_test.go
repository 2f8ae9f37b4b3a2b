package simulation

import (
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

// batch is the transaction of a job.
type batch struct {
	id string
	// hasSentCommit is set once a commit for id may have reached a relay.
	hasSentCommit bool
	outcome       stream.BatchState
	// sentAt is the true time of the first commit for id, and decidedAt that of its outcome or never.
	sentAt, decidedAt time.Duration
}

// mayCountIn reports whether the batch's sender must expect it in the round.
func (b *batch) mayCountIn(round *observedRound) bool {
	return b.hasSentCommit && strings.Contains(b.id, round.ID.String())
}

// mayHaveCommittedIn reports whether the true time of the commit can be within max_source_gap of the round.
func (b *batch) mayHaveCommittedIn(round *observedRound) bool {
	start, end, _ := round.getTimes()
	gap := round.Measurement.Schedule.GetMaxSourceGap()
	return b.sentAt < end+gap && b.decidedAt >= start-gap
}

// startBatch makes the job poll until it has an ID, and then handle events for a few seconds.
func (d *daemon) startBatch() {
	d.batch = new(batch)
	d.output.handleReply = d.handleBatchReply
	d.output.buildHello = func() stream.Hello {
		hello := stream.Hello{Version: stream.Version, Batch: true}
		if d.batch.hasSentCommit {
			hello.BatchID = d.batch.id
		}
		return hello
	}
}

func (d *daemon) handleBatchReply(message stream.Message) {
	s := d.host.simulator
	r := d.host.identity
	switch message := message.(type) {
	case stream.Welcome:
		d.batch.id = message.BatchID
		switch {
		case message.BatchID == "" && d.host.areDaemonsRetired:
			d.kill()
		case message.BatchID == "":
		case d.isStopping:
			d.commitBatch()
		case !d.isHandling:
			d.isHandling = true
			s.runAfter(s.drawDuration(0, 4*time.Second), d.stop)
		}
	case stream.Outcome:
		d.output.writeLog("has the outcome %+v for %s", message, d.batch.id)
		d.batch.outcome = message.State
		if message.State == stream.Committed {
			d.batch.decidedAt = s.now
			r.commits = append(r.commits, d.batch)
		}
		if message.State == stream.Absent {
			d.batch.hasSentCommit = false
		} else {
			d.kill()
		}
	}
}

// commitBatch sends the commit if the job has an ID on its connection. A job that is retired without one gives up.
func (d *daemon) commitBatch() {
	if c := d.output.connection; c != nil && c.isWelcomed {
		if !d.batch.hasSentCommit {
			d.batch.sentAt, d.batch.decidedAt = d.host.simulator.now, never
		}
		d.batch.hasSentCommit = true
		c.write(stream.Append(nil, stream.Commit{}))
	} else if d.host.areDaemonsRetired {
		d.kill()
	}
}
