package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/unixsocket"
)

// Defaults and limits of Options.
const (
	DefaultRetention      = 15 * time.Minute
	DefaultBufferBytes    = 192 << 20
	DefaultConnectTimeout = 2 * time.Second
	// MinBufferBytes leaves room for a line of the largest size.
	MinBufferBytes = 128 << 10
)

// Options configures a Client. The zero value suits a daemon.
type Options struct {
	// Batch declares that the caller does not see events as they happen, as when it reads a file. Its events count, but
	// it covers no time: the relay needs a daemon beside it, or source_mode = "batch".
	Batch bool
	// MaxLag, if positive, makes the client a forwarder of events that another process writes: see Client.MarkCaughtUp.
	// It is off by default because a daemon that stalls has no events, so its ticks can follow the clock. See journal/log-files.md.
	MaxLag time.Duration
	// StopTimeout is the time that the caller needs from a signal to Close. A relay that is stopped at the same time waits that long.
	StopTimeout time.Duration
	// Retention is the longest time that an unacknowledged tick, empty or not, is kept. It must exceed
	// the relay's downtime during a restart. Default: DefaultRetention.
	Retention time.Duration
	// BufferBytes bounds the memory for unacknowledged events, which is allocated on demand. It
	// must exceed one second of events. Default: DefaultBufferBytes.
	BufferBytes int
	// BlockTimeout, if positive, selects blocking mode: when the buffer is full, Send waits up to
	// this long for an acknowledgment and does not discard the oldest tick. It lets a batch job
	// send any amount without loss. When the wait expires, the event is lost, and with it the round. It is off by default because it lets the relay stall the
	// caller, which a daemon must not allow. See journal/event-ticks.md.
	BlockTimeout time.Duration
	// ConnectTimeout bounds the wait in Open, and so does a quarter of MaxLag, because that wait is lag. Default: DefaultConnectTimeout.
	ConnectTimeout time.Duration
	// OnRejected is called once for each line that the relay rejects, in order. Calls do not overlap.
	// No acknowledgment is read until it returns, so it must not call Close or block.
	// Default: log each cause once with slog.Warn, in at most 32 entries together with the warnings.
	OnRejected func(Rejection)
	// OnWarning is called like OnRejected for the first event that lacks each field which the
	// measurement reads, or whose type is nearly one that it uses. Such events also count in
	// rejected_events. A field that is null gets no warning. Default: as for OnRejected.
	OnWarning func(Warning)
	// OnOutage is called with the reason when the client cannot connect to the relay, once per outage,
	// and with "" when it has connected again. Calls do not overlap, and must not call Close or block.
	// Default: log with slog.Warn and slog.Info.
	OnOutage func(reason string)
	// OnUncounted is called like OnRejected whenever the relay gives a new reason why acknowledged ticks are in no round
	// that it can report, and with "" when they are again. Default: log with slog.Warn and slog.Info.
	OnUncounted func(reason string)

	// Now reads the wall clock, which must advance at the rate of real time between steps. It must not
	// block or call the Client. Default: time.Now.
	Now func() time.Time
	// Dial connects to the relay. Default: a Unix stream socket.
	Dial func(ctx context.Context, socketPath string) (net.Conn, error)
}

// Rejection identifies a line that the relay rejected.
type Rejection struct {
	// Tick is the tick that Send returned for the line.
	Tick int64
	// EventIndex is the value of Status.SentCount before the line was sent, or -1 if its tick has
	// left the buffer.
	EventIndex int64
	// Cause is the relay's explanation.
	Cause string
}

// Warning identifies a line that the relay accepted, but that may have a misspelled field or type.
type Warning Rejection

func (o *Options) applyDefaults(log *defaultLog) error {
	o.Retention = cmp.Or(o.Retention, DefaultRetention)
	o.BufferBytes = cmp.Or(o.BufferBytes, DefaultBufferBytes)
	o.ConnectTimeout = cmp.Or(o.ConnectTimeout, DefaultConnectTimeout)
	if o.MaxLag > 0 {
		o.ConnectTimeout = min(o.ConnectTimeout, o.MaxLag/4)
	}
	if o.OnRejected == nil {
		o.OnRejected = log.logRejection
	}
	if o.OnWarning == nil {
		o.OnWarning = log.logWarning
	}
	if o.OnOutage == nil {
		o.OnOutage = log.logOutage
	}
	if o.OnUncounted == nil {
		o.OnUncounted = log.logUncounted
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Dial == nil {
		o.Dial = unixsocket.Dial
	}
	switch {
	case o.Retention < 2*time.Second:
		return fmt.Errorf("option Retention is %v, expected at least 2s", o.Retention)
	case o.BufferBytes < MinBufferBytes:
		return fmt.Errorf("option BufferBytes is %d, expected at least %d", o.BufferBytes, MinBufferBytes)
	case o.BlockTimeout < 0 || o.ConnectTimeout < 0 || o.MaxLag < 0:
		return fmt.Errorf("options BlockTimeout (%v), ConnectTimeout (%v) and MaxLag (%v) must not be negative", o.BlockTimeout, o.ConnectTimeout, o.MaxLag)
	case o.StopTimeout < 0:
		return fmt.Errorf("option StopTimeout is %v, expected no negative duration", o.StopTimeout)
	case o.BlockTimeout > 0 && o.MaxLag > 0:
		return errors.New("options BlockTimeout and MaxLag exclude each other: a forwarder that waits closes no tick")
	}
	return nil
}
