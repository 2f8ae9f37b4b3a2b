// Package relay is the state machine of a relay. It counts its sources' events into a masked vector, and reports the
// vector only for a round that its sources cover (journal/event-streams.md) and in which the keepers hold its chain of
// enrollments (journal/fencing.md).
//
// Nothing that it stores, logs, sends or shows depends on events, except masked vectors and the replies to the
// source that sent them. In particular, whether a round is reported never depends on whether a frame was empty.
package relay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stepInterval is the longest time between two Steps. A Step that is more than pauseThreshold late follows a pause.
const stepInterval, pauseThreshold = time.Second, time.Second

// Each of two unreachable nodes of the tally delays a clean stop by a timeout within these limits. A proxy needs seconds to connect,
// and a container's stop is killed after 10 s.
const minLastReadingTimeout, maxLastReadingTimeout = time.Second, 4 * time.Second

// Options configures a relay.
type Options struct {
	Masker      node.Masker
	Declaration Declaration
	// ReloadDeclaration returns the present value of Declaration. It may be nil.
	ReloadDeclaration func() (Declaration, error)
	// CheckOrphanedDaemons returns, by boot ID, the uptime in milliseconds until which a daemon of source may have run without its
	// producer. If one still runs, it ends the source's current run. It may be nil, and is called without the mutex.
	CheckOrphanedDaemons func(source string) map[string]int64
	// NetworkBackup and LossMarkers may be nil.
	NetworkBackup NetworkBackup
	LossMarkers   LossMarkers
	// CountRestores, unless it is nil, returns a number that rises when the process is restored from a memory snapshot. It must not block.
	CountRestores func() uint64
	// LockID identifies the lock on the state directory, and its boot: two runs with equal values cannot overlap in time.
	// If it is empty, no run continues the chain of one that has crashed.
	LockID string
	// VerifyDescriptor, unless it is nil, replaces protocol.VerifyDescriptor for a tally's descriptors. A load generator's relays share its result.
	VerifyDescriptor func(network.Generations, protocol.SignedDescriptor) (*protocol.Round, error)
}

// Relay implements node.Machine.
type Relay struct {
	env     *node.Environment
	options Options

	// fileMutex orders the updates of each stateFile. Its holder does not take mutex.
	fileMutex sync.Mutex

	// Between New and Shutdown, the holder of mutex touches no file, because a disk can stall for any time. See runFileOperation.
	mutex                sync.Mutex
	isRunning, isStopped bool
	// isStopping is set from the first ObserveClock on.
	isStopping bool
	// publishedRound is protocol.NetworkUpdate.PublishedRound.
	publishedRound protocol.RoundID
	// chain is the installed chain of settings, extended by the successors that tallies have sent.
	settings    *node.Settings
	successors  []*network.Generation
	generations network.Generations
	memberships map[identity.PublicKey]*network.Membership
	links       []*link
	// rounds is ordered by start, and no two overlap.
	rounds     []*roundState
	schedule   scheduleStore
	chains     chainStore
	consents   consentStore
	reportFile stateFile
	// isReportDeletionPending is set while reportFile may have a report that the relay has abandoned.
	isReportDeletionPending bool
	// lossMarkers has the state of each round that Options.LossMarkers has or is getting.
	lossMarkers map[protocol.RoundID]markerState

	declaration declarationState
	tracker     coverage.Tracker
	history     sourceHistory
	sessions    []*Session
	// lastHeartbeatAt has the uptime of each declared source's latest valid heartbeat in this run.
	lastHeartbeatAt map[string]time.Duration
	// oldestHeartbeat has the least date of this run's valid heartbeats.
	oldestHeartbeat coverage.Heartbeat
	unfenced        unfencedState
	resumed         resumption
	// descriptorWait lasts from an interruption of the relay until it has learned of the rounds described meanwhile.
	descriptorWait descriptorWait

	clock   clockState
	storage storageState
	// descriptorError is that of the latest descriptor received.
	descriptorError error
}

// New restores a relay from its store. If it resumes from a checkpoint, it removes that checkpoint before it returns.
func New(env *node.Environment, options Options) *Relay {
	if options.VerifyDescriptor == nil {
		options.VerifyDescriptor = protocol.VerifyDescriptor
	}
	r := &Relay{env: env, options: options, memberships: map[identity.PublicKey]*network.Membership{}, lastHeartbeatAt: map[string]time.Duration{}}
	// The restoration starts writes, whose tasks take the mutex.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.restore()
	r.isRunning = true
	// A slow start is no stall.
	r.clock.observedAt = env.GetUptime()
	r.clock.interruptedAt = r.clock.observedAt
	return r
}

// Step implements node.Machine.
func (r *Relay) Step() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	alarm := node.NewAlarm(r.observeClock(), stepInterval)
	if r.isStopped {
		return alarm.Next
	}
	// A Step at a whole second shares the wake-up for a source's heartbeat.
	alarm.ScheduleStep(alarm.Now.Truncate(stepInterval).Add(stepInterval))
	r.updateGenerations()
	// A wall clock that is ahead of the collectors' time must not make the relay forget its chains. Only a reading shows that.
	for _, round := range slices.Clone(r.rounds) {
		if r.isAbandoned(round) || r.tracker.Timeline.HasReading() && r.pollDropTime(round, alarm) {
			r.dropRound(round)
		}
	}
	r.pollDeclaration()
	r.failStartedRounds(r.declaration.findProblem())
	// No request may show when the first batch comes.
	if r.isBatchOnly() && r.tracker.Timeline.HasReading() {
		r.recordSource()
	}
	r.extendConsentHistory(alarm.Now)
	r.retryWrites()
	r.repeatUnconfirmedReading()
	r.updateLinks(alarm.Now)
	// A session's evidence must precede a seal.
	for _, session := range r.sessions {
		session.checkHeartbeatTimeout()
	}
	for _, round := range r.rounds {
		r.stepRound(round, alarm)
	}
	for _, session := range slices.Clone(r.sessions) {
		session.step(alarm)
	}
	for _, l := range r.links {
		r.stepLink(l, alarm)
	}
	r.stepUnfencedSpan()
	return alarm.Next
}

// PrepareShutdown reads the collectors' time if a round is counting, and then calls done. A reading after a reboot could not show
// when the frames before it have ended, or that the machine was not reverted.
func (r *Relay) PrepareShutdown(done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isCounting := slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.Phase.isCounting() })
	if r.isStopped || len(r.links) == 0 || !isCounting {
		r.env.Go(done)
		return
	}
	l := r.links[0]
	addresses := l.ListAddresses()
	first := cmp.Or(l.Address, addresses[0])
	r.requestLastReading(l, slices.Compact([]string{first, addresses[(slices.Index(addresses, first)+1)%len(addresses)]}), done)
}

// requestLastReading tries the addresses in turn.
func (r *Relay) requestLastReading(l *link, addresses []string, done func()) {
	sentAt, timeout := r.readMachineUptime(), minLastReadingTimeout
	for _, round := range r.rounds {
		// The wait is downtime too, so two leave a third of what the reading gains.
		timeout = max(timeout, min(convertMilliseconds(round.Coverage.ComputeVerifiedDowntime())/3, maxLastReadingTimeout))
	}
	node.Request(r.env, l.tally.WithAddress(addresses[0]), new(protocol.TimeRequest), timeout, func(response *protocol.TimeResponse, err error) {
		isLast := err == nil || len(addresses) == 1
		if isLast {
			defer done()
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !isLast {
			r.requestLastReading(l, addresses[1:], done)
		} else if err == nil && !r.isStopped {
			r.recordReading(response, sentAt)
		}
	})
}

// Shutdown ends all sessions and writes the checkpoint from which the next run resumes.
func (r *Relay) Shutdown() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return nil
	}
	// Nothing counts from here on, so a write that stalls is downtime.
	r.observeClock()
	r.isRunning, r.isStopped = false, true
	for _, round := range r.rounds {
		r.applyFailure(round)
	}
	for _, file := range r.listStateFiles() {
		if file.isStale {
			_ = r.writeFile(file) // It logs the error, and the checkpoint may still succeed.
		}
	}
	err := r.writeCheckpoint()
	r.recordStorageOutcome(err)
	for _, round := range r.rounds {
		r.markLoss(round)
	}
	for _, session := range slices.Clone(r.sessions) {
		session.sendDueReplies()
		session.refuse(true, "the relay is shutting down")
		session.notify()
	}
	return err
}
