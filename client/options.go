package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
	"github.com/kalvane/kalcount/internal/stream/sender"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// Defaults and limits of Options.
const (
	DefaultRetention      = 15 * time.Minute
	DefaultBufferBytes    = 192 << 20
	DefaultConnectTimeout = 2 * time.Second
	DefaultStopTimeout    = time.Second
	// MinBufferBytes leaves room for a line of the largest size.
	MinBufferBytes = 128 << 10
)

// Options configures a Client. The zero value suits a daemon.
type Options struct {
	// Source is the daemon's name among the sources of the relay's configuration. Default: the first that no other
	// daemon is using.
	Source string
	// EventTypes lists the types of which the daemon misses no event. A round that measures another type then excludes
	// the relay, instead of counting zero. Default: every type.
	EventTypes []string
	// LogPath, if set, makes the client append its stream to this file or pipe, for `kalcount send --follow`. It never connects
	// to the relay. It continues in a new file that a rotation creates. After any other rotation, call Client.ReopenLog.
	LogPath string

	// Undated is for an adapter, which learns of another program's events only by polling it. The adapter calls
	// Client.WriteHeartbeat each second, in place of the client's timer.
	Undated bool
	// HasBacklog is for an adapter whose program queues events before Open. It reports whether one may be over 0.5 s old.
	// With it, Open does not wait for the relay.
	HasBacklog func() bool
	// AfterLoss declares that traffic may have been missed since the source's previous run. It costs the current round.
	AfterLoss bool

	// Batch sends the events as one transaction, which Close commits. They count in the round of the commit, or not at
	// all. The relay needs a running daemon too, or source_mode = "batch".
	Batch bool
	// BatchID repeats a batch after ErrUndecided, with the same events. It is that attempt's Status.BatchID. Without that
	// repeat, a batch that has committed costs its round, so that it can also be sent again as a new one.
	BatchID string
	// SaveBatchID is called before each commit, for a job that must be able to repeat the batch after a crash. An error
	// fails the batch. If attempts can overlap, it must replace a saved ID atomically, and only the one that this attempt knows.
	// The batch then costs no round if it is left undecided, and so must not be sent again without the ID.
	SaveBatchID func(id string) error
	// WrapConfirmation is called during Close, and must call confirm, which tells the relay that the batch will not be sent
	// again. If that succeeds, Close returns nil. A job can so exit without a delay in which it could be killed and repeated.
	// With it, a batch that is left undecided costs its round in spite of SaveBatchID, whose ID may therefore get lost.
	WrapConfirmation func(confirm func() (hasSucceeded bool))

	// StopTimeout is the time that the caller needs from a signal to Close. A relay that is stopped at the same time waits that long.
	// Default: DefaultStopTimeout.
	StopTimeout time.Duration
	// Retention is the longest time that a frame, empty or not, is kept for the relay. It must exceed the relay's
	// downtime during a restart. A batch fails if it is open for longer. Default: DefaultRetention.
	Retention time.Duration
	// BufferBytes bounds the memory for events that the relay has not received, which is allocated on demand. A larger
	// frame or batch is streamed, and is lost if its connection ends meanwhile; a batch also if its round does.
	// Default: DefaultBufferBytes.
	BufferBytes int
	// BlockTimeout, if positive, selects blocking mode: when the buffer is full, Send waits up to this long for the
	// relay, and does not discard the oldest frame. When the wait expires, the event is lost, and with it the round or
	// the batch. It is off by default because it lets the relay stall the caller, which a daemon must not allow. A batch
	// always waits. See journal/event-producers.md.
	BlockTimeout time.Duration
	// ConnectTimeout bounds the wait in Open. Default: DefaultConnectTimeout.
	ConnectTimeout time.Duration

	// OnRejected is called once for each line that the relay rejects, in order. Callbacks do not overlap.
	// No reply is read until it returns, so it must not call Close or block.
	// Default: log each cause once with slog.Warn, in at most 32 entries together with the warnings.
	OnRejected func(Rejection)
	// OnWarning is called like OnRejected for the first event that lacks each field which the
	// measurement reads, or whose type is nearly one that it uses. Such events also count in
	// rejected_events. A field that is null gets no warning. Default: as for OnRejected.
	OnWarning func(Warning)
	// OnOutage is called like OnRejected with the reason when the client cannot connect to the relay, once per outage,
	// and with "" when it has connected again. Default: log with slog.Warn and slog.Info.
	OnOutage func(reason string)
	// OnUncounted is called like OnRejected whenever the relay gives a new reason why acknowledged frames are in no round
	// that it can report, and with "" when they are again. Default: log with slog.Warn and slog.Info.
	OnUncounted func(reason string)

	// Now reads the wall clock. It must not block or call the Client. Default: time.Now.
	Now func() time.Time
	// ReadUptime reads the clock of a heartbeat's uptime_ms. If Now returns an earlier reading, it must return one of the same
	// moment, because the relay takes a difference for an error of the wall clock. Default: the current reading.
	ReadUptime func() time.Duration
	// Dial connects to the relay. Default: a Unix stream socket.
	Dial func(ctx context.Context, socketPath string) (net.Conn, error)
}

// Rejection identifies a line that the relay rejected.
type Rejection struct {
	// Tick is the Unix second that Send returned for the line.
	Tick int64
	// EventIndex counts from 0 in the line's batch, or among the events of its frame.
	EventIndex int64
	// Cause is the relay's explanation.
	Cause string
}

// Warning identifies a line that the relay accepted, but that may have a misspelled field or type.
type Warning Rejection

func (o *Options) applyDefaults(log *sender.Log) {
	o.Retention = cmp.Or(o.Retention, DefaultRetention)
	o.BufferBytes = cmp.Or(o.BufferBytes, DefaultBufferBytes)
	o.ConnectTimeout = cmp.Or(o.ConnectTimeout, DefaultConnectTimeout)
	o.StopTimeout = cmp.Or(o.StopTimeout, DefaultStopTimeout)
	o.LogPath = resolvePath(o.LogPath)
	o.EventTypes = slices.Clone(o.EventTypes)
	if o.OnRejected == nil {
		o.OnRejected = func(rejection Rejection) { log.LogRejection(rejection.Cause) }
	}
	if o.OnWarning == nil {
		o.OnWarning = func(warning Warning) { log.LogWarning(warning.Cause) }
	}
	if o.OnOutage == nil {
		o.OnOutage = log.LogOutage
	}
	if o.OnUncounted == nil {
		o.OnUncounted = log.LogUncounted
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.ReadUptime == nil {
		o.ReadUptime = bootclock.ReadUptime
	}
	if o.Dial == nil {
		o.Dial = unixsocket.Dial
	}
}

func (o *Options) validate() error {
	hasStreamOption := o.Source != "" || o.EventTypes != nil || o.LogPath != "" || o.Undated || o.AfterLoss
	switch {
	case o.Retention < 2*time.Second:
		return fmt.Errorf("option Retention is %v, expected at least 2s", o.Retention)
	case o.BufferBytes < MinBufferBytes:
		return fmt.Errorf("option BufferBytes is %d, expected at least %d", o.BufferBytes, MinBufferBytes)
	case min(o.BlockTimeout, o.ConnectTimeout, o.StopTimeout) < 0:
		return fmt.Errorf("options BlockTimeout (%v), ConnectTimeout (%v) and StopTimeout (%v) must not be negative",
			o.BlockTimeout, o.ConnectTimeout, o.StopTimeout)
	case o.Source != "" && !stream.IsSourceName(o.Source):
		return fmt.Errorf("the source name is %q, expected 1 to 32 lowercase letters, digits and hyphens", o.Source)
	case o.BlockTimeout > 0 && o.Undated:
		return errors.New("options BlockTimeout and Undated exclude each other: an adapter that waits closes no frame")
	case o.Batch && hasStreamOption:
		return errors.New("option Batch excludes Source, EventTypes, LogPath, Undated and AfterLoss")
	case !o.Batch && (o.BatchID != "" || o.SaveBatchID != nil || o.WrapConfirmation != nil):
		return errors.New("options BatchID, SaveBatchID and WrapConfirmation need Batch")
	}
	return nil
}
