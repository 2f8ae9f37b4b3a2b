package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
)

// frame is the time between two heartbeats of a run.
type frame struct {
	// second is the date of its opening heartbeat, which begins at offset in its sender's data.
	second   int64
	openedAt time.Duration
	offset   int
	// isCounted is set once the relay has acknowledged the frame as counted.
	isCounted bool
}

// framePosition names the heartbeat that closes a frame.
type framePosition struct {
	run      string
	sequence int64
}

// producer is the part of a daemon that follows docs/event-protocol.md.
type producer struct {
	writer stream.Writer
	// frames ends in the open one.
	frames []*frame
	// hasRunFile is false for a daemon with a wrong socket path.
	hasRunFile bool
}

func (p *producer) getOpenFrame() *frame { return p.frames[len(p.frames)-1] }

func (r *relayIdentity) formatSource(index int) string {
	key := r.key.Public()
	return stream.FormatSource(fmt.Sprint("daemon-", index+1), stream.FormatKey(key[:]))
}

func (d *daemon) startProducer(configure func(*daemon)) {
	h := d.host
	d.producer = &producer{hasRunFile: true}
	d.isHandling = true
	d.output.handleReply = func(message stream.Message) {
		latest := d.producer.writer.GetLatestHeartbeat()
		if ack, isAck := message.(stream.Ack); isAck && latest.IsLast && ack.Run == latest.Run && ack.Sequence == latest.Sequence {
			d.kill()
		}
	}
	if len(h.followers) > 0 {
		d.output = h.followers[d.index]
	}
	if configure != nil {
		configure(d)
	}
	if d.output.reachableAt < never && h.identity.host == h {
		h.identity.endSourceIntervals(d.index)
	}
	d.beginRun(h.runFiles[d.index])
	d.scheduleHeartbeat()
}

func (d *daemon) beginRun(previous string) {
	h := d.host
	h.simulator.runCount++
	run := stream.Run{ID: fmt.Sprintf("%016x", h.simulator.runCount), Previous: previous}
	if d.producer.hasRunFile {
		run.Source = h.identity.formatSource(d.index)
		h.runFiles[d.index] = run.ID
	}
	d.output.writeLog("begins the run %s after %q", run.ID, previous)
	stamp := d.readStamp()
	stamp.IsLast, stamp.IsUndated = false, false
	d.openFrame(d.producer.writer.AppendStart(nil, run, stamp))
}

func (d *daemon) readStamp() stream.Stamp {
	h := d.host
	return stream.Stamp{
		TimeMilliseconds: h.readClock().UnixMilli(), Boot: h.getBootID(), UptimeMilliseconds: h.readRawClock().Milliseconds(), IsLast: d.isStopping,
		IsUndated: h.identity.usesAdapter,
	}
}

func (d *daemon) openFrame(heartbeat []byte) {
	opened := &frame{second: d.host.readClock().Unix(), openedAt: d.host.simulator.now, offset: len(d.output.data)}
	d.producer.frames = append(d.producer.frames, opened)
	d.output.send(heartbeat)
}

func (d *daemon) writeHeartbeat() {
	p := d.producer
	if p.hasRunFile && d.host.runFiles[d.index] != p.writer.GetLatestHeartbeat().Run {
		if d.beginRun(""); !d.isStopping {
			return
		}
	}
	line := p.writer.AppendHeartbeat(nil, d.readStamp())
	latest := p.writer.GetLatestHeartbeat()
	d.host.frames[framePosition{latest.Run, latest.Sequence}] = p.getOpenFrame()
	d.openFrame(line)
}

func (d *daemon) writeDueHeartbeat() {
	if d.producer.writer.IsHeartbeatDue(d.host.readClock().UnixMilli()) {
		d.writeHeartbeat()
	}
}

// scheduleHeartbeat runs the timer, which fires at each second's start and at the end of a stall.
func (d *daemon) scheduleHeartbeat() {
	s := d.host.simulator
	delay := time.Second - time.Duration(d.host.readClock().Nanosecond())
	if s.now < d.stalledUntil {
		delay = d.stalledUntil - s.now
	}
	s.runAfter(delay+s.drawDuration(0, 5*time.Millisecond), func() {
		if d.isStopping {
			return
		}
		if s.now >= d.stalledUntil {
			d.writeDueHeartbeat()
		}
		d.scheduleHeartbeat()
	})
}

func (d *daemon) writeEvents(lines []byte) *frame {
	// The program of a stalled adapter goes on, and its events precede the late heartbeat.
	if d.host.simulator.now >= d.stalledUntil {
		d.writeDueHeartbeat()
	}
	d.producer.writer.AddEvents(lines)
	d.output.send(lines)
	return d.producer.getOpenFrame()
}

// findUnreceivedFrame returns the first frame that the relay has not received whole.
func (d *daemon) findUnreceivedFrame() *frame {
	for _, candidate := range slices.Backward(d.producer.frames) {
		if candidate.offset <= d.output.receivedSize {
			return candidate
		}
	}
	return d.producer.frames[0]
}

// recordExitLoss notes the frames that end with the daemon's process. The chain is then broken until the next run.
func (d *daemon) recordExitLoss() {
	first := d.producer.getOpenFrame()
	if !d.writesLog() {
		first = d.findUnreceivedFrame()
	}
	isDelivered := d.producer.writer.GetLatestHeartbeat().IsLast && first == d.producer.getOpenFrame()
	switch {
	case isDelivered || !d.producer.hasRunFile:
	case d.host.daemons[d.index] == d:
		d.addInterval(eventsLost, first.openedAt, never)
	default:
		d.addInterval(eventsLost, first.openedAt, d.host.simulator.now)
	}
}
