// Package relay is the state machine of a relay. It counts its sources' events into a masked vector, and reports
// the vector only for a round of which it can account for every tick.
//
// Nothing that it stores, logs, sends or shows depends on events, except masked vectors and the replies to the
// source that sent them. In particular, whether a round is reported never depends on whether a tick was empty.
package relay

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// stepInterval is the longest time between two Steps. A Step that is more than pauseThreshold late follows a
	// pause or a clock step.
	stepInterval   = time.Second
	pauseThreshold = time.Second
	// clockTolerance is how many seconds a source's ticks may be ahead of the relay's clock, and that of the tally's.
	clockTolerance = 5
	// maxWaitedStep is the largest backward clock step, in seconds, through which a source stays in its open tick.
	// That tick was opened without its round, so a descriptor that arrives meanwhile is too late.
	maxWaitedStep = 60
)

// SourceMode says what time without a source means.
type SourceMode uint8

// The values of SourceMode.
const (
	// ContinuousMode takes time without a source for a gap.
	ContinuousMode SourceMode = iota
	// BatchMode takes it for time without events.
	BatchMode
)

// Options configures a relay.
type Options struct {
	Masker     node.Masker
	SourceMode SourceMode
	// SourceCount is the number of daemons that feed the relay at once. Zero means 1.
	SourceCount int
	// CheckpointInterval, if positive, makes the relay survive a crash without losing the round. It is off by
	// default because the source then holds raw events for this long, and only one source can be connected.
	// Turn it on where the relay process is killed more often than the relay daemon. See journal/relay-restarts.md.
	CheckpointInterval time.Duration
	// GetUptime returns the time since New by a clock that never steps. The default is the system's monotonic clock.
	GetUptime func() time.Duration
}

// Relay implements node.Machine.
type Relay struct {
	// roles are those of the latest described round.
	roles   roster.Role
	env     *node.Environment
	options Options

	mutex     sync.Mutex
	isStopped bool
	// chain is the installed chain of settings, extended by the successors that tallies have sent.
	settings   *node.Settings
	successors []*network.Generation
	chain      network.Chain
	links      []*link
	// rounds is ordered by start, and no two overlap.
	rounds []*roundState

	sources  []*sourceState
	sessions []*Session
	// coveredFrom is the first tick of the unbroken series of sources that reaches the present, each connected or
	// ended with a goodbye. It is zero if there is none.
	coveredFrom int64
	// lastSourceAt is when the latest source disconnected, or when this run began.
	lastSourceAt time.Time

	schedule   scheduleWriter
	startedAt  time.Time
	tallyClock tallyClock
	// epoch is protocol.Lineage.Epoch, and never depends on the relay's own clock. resumedEpoch is its value at the resume from a checkpoint, or zero without one.
	epoch, resumedEpoch int64
	// consumedThrough is the latest tick that a source has sent or lost. A round that starts by then cannot be
	// counted from its beginning any more. startedRound is the durable, coarser form of the same fact.
	consumedThrough int64
	startedRound    protocol.RoundID
	// latestDuration is that of the latest round, also once it has ended. undescribedRound is the content of undescribedRoundName.
	latestDuration   time.Duration
	undescribedRound int64
	// startLog is nil after an error.
	startLog node.Log
	// interruptedAt is the end of the relay's latest downtime or pause.
	interruptedAt  time.Time
	nextStep       time.Time
	lastCheckpoint time.Time
	// stepUptime is the uptime at the latest Step, and stepDuration the time since the Step before, without a pause.
	stepUptime, stepDuration time.Duration
	// storageError and descriptorError are those of the latest write and the latest descriptor received.
	storageError, descriptorError error
}

// New restores a relay from its store. If it resumes from a checkpoint, it removes or replaces that checkpoint before it returns.
func New(env *node.Environment, options Options) *Relay {
	if options.GetUptime == nil {
		start := time.Now()
		options.GetUptime = func() time.Duration { return time.Since(start) }
	}
	now := env.Now()
	r := &Relay{env: env, options: options, startedAt: now, lastSourceAt: now, interruptedAt: now, nextStep: now}
	r.restore()
	return r
}

// computeTickLimit returns the latest tick in which a source can have stayed after a backward clock step to now.
func computeTickLimit(now time.Time) int64 { return now.Unix() + maxWaitedStep + clockTolerance }

// Step implements node.Machine.
func (r *Relay) Step() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	alarm := node.NewAlarm(r.env.Now(), stepInterval)
	if r.isStopped {
		return alarm.Next
	}
	if alarm.Now.Sub(r.nextStep) > pauseThreshold {
		r.interruptedAt = alarm.Now
	}
	uptime := r.options.GetUptime()
	r.stepDuration, r.stepUptime = min(uptime-r.stepUptime, stepInterval), uptime
	// These bounds matter only after the clock has stepped back.
	r.interruptedAt = slices.MinFunc([]time.Time{r.interruptedAt, alarm.Now}, time.Time.Compare)
	r.startedAt = slices.MinFunc([]time.Time{r.startedAt, alarm.Now}, time.Time.Compare)
	if r.consumedThrough > computeTickLimit(alarm.Now) {
		r.consumedThrough = alarm.Now.Unix() + clockTolerance
	}

	r.updateChain()
	r.dropRounds(func(round *roundState) bool { return alarm.IsDue(round.Times.ExpiryTime()) })
	r.updateLinks(alarm.Now)
	for _, round := range r.rounds {
		r.stepRound(round, alarm)
	}
	for _, l := range r.links {
		if !l.retry.IsRunning() {
			l.pollUptime = r.options.GetUptime()
		}
		r.pollStatus(l, alarm)
	}
	if interval := r.options.CheckpointInterval; interval > 0 && alarm.HasElapsed(r.lastCheckpoint, interval) {
		r.writePeriodicCheckpoint()
	}
	for _, session := range slices.Clone(r.sessions) {
		if session.acknowledge() {
			session.notify()
		}
	}
	r.nextStep = alarm.Next
	return alarm.Next
}

func (r *Relay) stepRound(round *roundState, alarm *node.Alarm) {
	if round.isCounting() {
		r.checkSourceClocks(round, alarm.Now.Unix())
	}
	if round.exclusion != "" || (!alarm.IsDue(round.EnrollTime().Add(round.enrollDelay)) && !round.masked.IsAllocated()) {
		return
	}
	if !round.masked.IsAllocated() {
		if round.maskRetry.Begin(alarm) {
			r.env.Go(func() { r.createVectorAhead(round) })
		}
		return
	}
	if r.awaitStart(round, alarm); round.exclusion != "" {
		return
	}
	// A report fixes its enrollment, which the tally's clock may yet change or forbid.
	if r.tallyClock.latestStart.IsZero() || round.isStartUnverified {
		return
	}
	if round.report == nil && r.isSealDue(round, alarm) {
		r.seal(round)
		// A periodic checkpoint omits sealed rounds, so without the file a crash would cost this one.
		if r.options.CheckpointInterval > 0 {
			r.saveReport(round)
		}
	}
	r.submit(round, alarm)
	if round.isReportSaveDue(alarm) {
		r.saveReport(round)
	}
}

// Shutdown ends all sessions and writes the checkpoint from which the next run resumes.
func (r *Relay) Shutdown() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped {
		return nil
	}
	r.isStopped = true
	for _, round := range r.rounds {
		r.saveReport(round)
	}
	err := errors.Join(r.writeCheckpoint(), closeLog(&r.schedule.log), closeLog(&r.startLog))
	for _, session := range slices.Clone(r.sessions) {
		session.acknowledge()
		session.refuse(true, "the relay is shutting down")
		session.notify()
	}
	return err
}
