// Package node defines what the relay, keeper and tally state machines take from their surroundings: clock,
// network, storage and settings. The daemon provides real ones, and the simulation deterministic ones.
package node

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Runtime schedules the work of one state machine. A state machine starts no goroutine that outlives a call,
// reads no clock and draws no scheduling randomness except through its Runtime.
//
// No method runs a callback before it returns, so a state machine may call them while it holds its locks.
type Runtime interface {
	// Now returns the wall clock, which may step in either direction.
	Now() time.Time
	// GetUptime returns the time since the node's start by a clock that never steps.
	GetUptime() time.Duration
	// DrawRandom returns a uniformly random value.
	DrawRandom() uint64
	// Call sends request to peer and later calls done exactly once, with the answer or with an error. After an
	// error the peer may or may not have handled the request. Neither side may modify request afterwards.
	// timeout restarts while the request, one ahead of it or a response is in transfer and makes progress.
	Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error))
	// Go runs task later, concurrently with other work.
	Go(task func())
	// Wake makes the runtime call the state machine's Step soon.
	Wake()
	// Exit stops the node after a write whose outcome is unknown. It does not return.
	Exit(err error)
}

// Machine is the state machine of a role. Its methods are safe for concurrent use.
type Machine interface {
	// Step does whatever is due and returns the time at which to call it again. Extra calls are harmless.
	Step() time.Time
}

// Server is the part of a collector that answers peers.
type Server interface {
	// GetRequestLimit returns the size in bytes of the largest request of peer, or 0 if peer is not listed.
	GetRequestLimit(peer identity.PublicKey) int
	// IsCollector reports whether peer is a keeper or tally. Their requests never queue behind those of relays.
	IsCollector(peer identity.PublicKey) bool
	// Handle processes the request of an authenticated peer. It may block on storage but never on the network.
	// It calls respond at most once, possibly after it has returned and while it holds locks; respond must not block.
	// The vector of a protocol.Report is valid only until Handle returns.
	Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message))
}

// RawClock is a clock of the machine that is neither stepped nor slewed, and that all processes of one boot share.
type RawClock struct {
	// BootID differs between boots, and between time namespaces with different offsets. If it is empty, every restart counts as a reboot.
	BootID string
	// Read returns the time since the boot. If it is nil, slews go unnoticed too.
	Read func() time.Duration
}

// Environment is the set of dependencies that every role has.
type Environment struct {
	Runtime
	Key identity.PrivateKey
	// NodeIndex is the slot of this node among those of its collector, which all have Key.
	NodeIndex int
	// AuditRetainedRounds is the number of rounds for which a collector keeps an audit record. With 0 it computes none.
	AuditRetainedRounds int
	// DrawNoiseSeed, unless nil, replaces the seed that the tally derives for its top-up noise. Only tests set it.
	DrawNoiseSeed func(round protocol.RoundID) [32]byte
	Store         Store
	Logger        *slog.Logger
	// GetSettings returns the files that the operator has installed. Their contents are immutable.
	GetSettings func() *Settings
	// RawClock lets a keeper count the time in which it did not run. It may be zero.
	RawClock RawClock
	// AnnounceAdmission returns the time that this node of the tally needs for relayCount relays, or nil if it needs none.
	// It is nil itself where the network has no measured capacity.
	AnnounceAdmission func(relayCount int) *protocol.Admission
	// MaxQueuedUploads, unless 0, bounds the relays that keep a socket while they wait for the grants of one class.
	MaxQueuedUploads int
	// CountReceivedBytes, unless nil, returns how much of an incomplete request of peer has arrived.
	CountReceivedBytes func(peer identity.PublicKey) int
	// GetProgressAge, unless nil, returns the time since peer last showed that it is receiving a request of this node, or since
	// a part of an incomplete response arrived from it. Collectors' polls show nothing, nor need transfers of less than 400 ms.
	GetProgressAge func(peer network.Collector) (age time.Duration, isKnown bool)
	// CloseIfSilent, unless nil, fails the calls of each established connection to peer on which nothing has arrived for timeout.
	CloseIfSilent func(peer network.Collector, timeout time.Duration)
}

// Request is Runtime.Call for an answer of type *Response. A refusal or an answer of another type is an error.
func Request[Response any](runtime Runtime, peer network.Collector, request protocol.Message, timeout time.Duration, done func(*Response, error)) {
	runtime.Call(peer, request, timeout, func(message protocol.Message, err error) {
		response, isExpected := message.(*Response)
		if refusal, isRefusal := message.(*protocol.Refusal); isRefusal {
			err = refusal
		} else if err == nil && !isExpected {
			err = fmt.Errorf("%s answered %T with %T", peer.Name, request, message)
		}
		done(response, err)
		runtime.Wake()
	})
}

// Alarm collects the earliest time at which a state machine needs its next Step.
type Alarm struct {
	// Now is the time of the current Step.
	Now time.Time
	// Next is the earliest future time passed to ScheduleStep.
	Next time.Time
}

// NewAlarm returns an alarm that fires after maxDelay unless an earlier time is set.
func NewAlarm(now time.Time, maxDelay time.Duration) *Alarm {
	return &Alarm{Now: now, Next: now.Add(maxDelay)}
}

// ScheduleStep schedules a Step for instant, unless that has been reached.
func (a *Alarm) ScheduleStep(instant time.Time) {
	if a.Now.Before(instant) && instant.Before(a.Next) {
		a.Next = instant
	}
}

// PollDeadline schedules a Step for instant, and reports whether instant has been reached. The name of every function
// that answers a question and may schedule a Step begins with "poll".
func (a *Alarm) PollDeadline(instant time.Time) (isDue bool) {
	a.ScheduleStep(instant)
	return !a.Now.Before(instant)
}

// PollElapsed is PollDeadline for the end of an interval. It also returns true if the clock has stepped back before start.
func (a *Alarm) PollElapsed(start time.Time, interval time.Duration) bool {
	return a.Now.Before(start) || a.PollDeadline(start.Add(interval))
}
