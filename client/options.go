package client

import (
	"cmp"
	"context"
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
	// Retention is the longest time that an unacknowledged tick, empty or not, is kept. It must exceed
	// the relay's downtime during a restart plus its checkpoint_interval. Default: DefaultRetention.
	Retention time.Duration
	// BufferBytes bounds the memory for unacknowledged events, which is allocated on demand. It
	// must exceed one second of events. Default: DefaultBufferBytes.
	BufferBytes int
	// BlockTimeout, if positive, selects blocking mode: when the buffer is full, Send waits up to
	// this long for an acknowledgment and does not discard the oldest tick. It lets a batch job
	// send any amount without loss. It is off by default because it lets the relay stall the
	// caller, which a daemon must not allow. See journal/event-ticks.md.
	BlockTimeout time.Duration
	// ConnectTimeout bounds the wait in Open. Default: DefaultConnectTimeout.
	ConnectTimeout time.Duration
	// OnRejected is called once for each line that the relay rejects, in order, from one goroutine.
	// No acknowledgment is read until it returns, so it must not call Close or block.
	// Default: log each cause once with slog.Warn, in at most 32 entries together with the warnings.
	OnRejected func(Rejection)
	// OnWarning is called like OnRejected for the first event that lacks each field which the
	// measurement reads, or whose type is nearly one that it uses. Either can be a misspelling that
	// lowers a total. A field that is null gets no warning. Default: as for OnRejected.
	OnWarning func(Warning)
	// OnOutage is called with the reason when the client cannot connect to the relay, once per outage,
	// and with "" when it has connected again. Calls do not overlap, and must not call Close or block.
	// Default: log with slog.Warn and slog.Info.
	OnOutage func(reason string)

	// Now reads the clock, which must advance at the rate of real time between steps. It must not
	// call the Client. Default: time.Now.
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

func (o *Options) applyDefaults() error {
	o.Retention = cmp.Or(o.Retention, DefaultRetention)
	o.BufferBytes = cmp.Or(o.BufferBytes, DefaultBufferBytes)
	o.ConnectTimeout = cmp.Or(o.ConnectTimeout, DefaultConnectTimeout)
	loggedCauses := causeLog{}
	if o.OnRejected == nil {
		o.OnRejected = loggedCauses.logRejection
	}
	if o.OnWarning == nil {
		o.OnWarning = loggedCauses.logWarning
	}
	if o.OnOutage == nil {
		o.OnOutage = logOutage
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
	case o.BlockTimeout < 0 || o.ConnectTimeout < 0:
		return fmt.Errorf("options BlockTimeout (%v) and ConnectTimeout (%v) must not be negative", o.BlockTimeout, o.ConnectTimeout)
	}
	return nil
}
