// Package relay is the state machine of a relay. It counts its sources' events into a masked vector, and reports the
// vector only for a round that its sources cover (journal/coverage.md) and in which the keepers hold its chain of
// enrollments (journal/fencing.md).
//
// Nothing that it stores, logs, sends or shows depends on events, except masked vectors and the replies to the
// source that sent them. In particular, whether a round is reported never depends on whether a tick was empty.
package relay

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stepInterval is the longest time between two Steps. A Step that is more than pauseThreshold late follows a pause.
const stepInterval, pauseThreshold = time.Second, time.Second

// lastReadingTimeout is the most by which an unreachable tally delays a clean stop.
const lastReadingTimeout = time.Second

// SourceMode says what time without a source means.
type SourceMode uint8

// The values of SourceMode.
const (
	// ContinuousMode takes time without a source for a gap.
	ContinuousMode SourceMode = iota
	// BatchMode takes it for time without events, until the relay has had a daemon.
	BatchMode
)

// Options configures a relay.
type Options struct {
	Masker     node.Masker
	SourceMode SourceMode
	// SourceCount is the number of daemons that feed the relay at once. Zero means 1.
	SourceCount int
	// ReloadSourceSettings returns the present values of SourceMode and SourceCount, which a reset applies. It may be nil.
	ReloadSourceSettings func() (SourceMode, int, error)
	// SourceCountBackup and NetworkBackup may be nil.
	NetworkBackup     NetworkBackup
	SourceCountBackup SourceCountBackup
	// RunDirectory may be nil.
	RunDirectory RunDirectory
	RawClock     RawClock
	// ReadMonotonicClock returns the time since the boot by the clock of the uptime. It may be nil.
	ReadMonotonicClock func() time.Duration
	// LockID identifies the lock on the state directory, and its boot: two runs with equal values cannot overlap in time.
	// If it is empty, no run continues the chain of one that has crashed.
	LockID string
}

// Relay implements node.Machine.
type Relay struct {
	env     *node.Environment
	options Options

	// fileMutex orders the updates of each stateFile. Its holder does not take mutex.
	fileMutex sync.Mutex

	mutex     sync.Mutex
	isStopped bool
	// chain is the installed chain of settings, extended by the successors that tallies have sent.
	settings    *node.Settings
	successors  []*network.Generation
	chain       network.Chain
	memberships map[identity.PublicKey]*network.Membership
	links       []*link
	// rounds is ordered by start, and no two overlap.
	rounds   []*roundState
	schedule scheduleWriter
	chains   chainStore
	consents consentStore

	sources        sourceTable
	sessions       []*Session
	runListing     runListing
	overlap        overlapRecord
	awaitedSources awaitedSourceStore
	// uncountedTick is the tick that saveUncountedTick has stored.
	uncountedTick int64

	clock clock
	// interruptedAt is the end of the relay's latest downtime or pause.
	interruptedAt, nextStep time.Time
	// sourceExpectedAt is the time of the latest refusal, after which a source may connect with old ticks.
	sourceExpectedAt time.Time
	storage          storageState
	// descriptorError is that of the latest descriptor received.
	descriptorError error
}

// New restores a relay from its store. If it resumes from a checkpoint, it removes that checkpoint before it returns.
func New(env *node.Environment, options Options) *Relay {
	now := env.Now()
	r := &Relay{env: env, options: options, memberships: map[identity.PublicKey]*network.Membership{}, interruptedAt: now, nextStep: now}
	// The restoration starts writes, whose tasks take the mutex.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.restore()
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
	r.updateChain()
	// A wall clock that is ahead of the collectors' time must not make the relay forget its chains. Only a reading shows that.
	for _, round := range slices.Clone(r.rounds) {
		if r.isAbandoned(round) || r.clock.isChecked && r.pollDropTime(round, alarm) {
			r.dropRound(round)
		}
	}
	r.pollRecordedRuns(alarm.Now)
	r.retractFutureTimes(alarm.Now)
	r.retractUncountedTick(alarm.Now)
	r.saveAwaitedSources(alarm.Now)
	r.checkOverlapReset()
	r.extendConsentHistory(alarm.Now)
	r.retryWrites()
	r.repeatStaleReading()
	r.updateLinks(alarm.Now)
	// A bye must precede a seal, which waits for the successor of the source that gets it.
	r.sendWithheldReplies(alarm.Now)
	for _, round := range r.rounds {
		r.stepRound(round, alarm)
	}
	for _, l := range r.links {
		r.stepLink(l, alarm)
	}
	r.nextStep = alarm.Next
	return alarm.Next
}

func (r *Relay) sendWithheldReplies(now time.Time) {
	for _, session := range r.sessions {
		wasByeDue, source := session.isByeDue, session.source
		if session.acknowledge() {
			session.notify()
		}
		for _, round := range r.rounds {
			// Without a step, the successor of a source that has started after a round has no tick in it.
			if wasByeDue && !session.isByeDue && (source.Start < round.Times.End || source.isEndedByStep || source.IsUntimed) {
				round.lateByeAt = now
			}
		}
	}
}

// PrepareShutdown reads the collectors' time if a round is counting, and calls done within lastReadingTimeout. A correction
// during a reboot would leave no other trace of a revert to a memory snapshot since the latest reading.
func (r *Relay) PrepareShutdown(done func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock.hasLastReading = !slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.Phase.isCounting() })
	if r.isStopped || len(r.links) == 0 || r.clock.hasLastReading {
		r.env.Go(done)
		return
	}
	l, sentAt := r.links[0], r.env.GetUptime()
	address := cmp.Or(l.Address, l.ListAddresses()[0])
	node.Request(r.env, l.tally.At(address), new(protocol.TimeRequest), lastReadingTimeout, func(response *protocol.TimeResponse, err error) {
		defer done()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err == nil && !r.isStopped {
			_, r.clock.hasLastReading = r.recordCollectorTime(response.Time, sentAt, statusTimeTolerance)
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
	r.isStopped = true
	if !r.chains.file.isCurrent {
		r.recordStorageOutcome(r.prepareChainUpdate()())
	}
	if !r.awaitedSources.file.isCurrent {
		r.recordStorageOutcome(r.prepareAwaitedSourceUpdate()())
	}
	err := errors.Join(r.writeCheckpoint(), r.closeSchedule())
	for _, session := range slices.Clone(r.sessions) {
		session.acknowledge()
		session.refuse(true, "the relay is shutting down")
		session.notify()
	}
	return err
}
