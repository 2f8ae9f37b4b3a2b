package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
)

// A frame that the relay drops is never sent again. So a stream pauses, briefly, while something that would let it count may be
// on its way. Its source holds the raw events meanwhile.
const (
	// maxDescriptorDelay is the age until which a heartbeat waits for the descriptor of its round.
	maxDescriptorDelay = 2 * time.Second
	// statusTimeout is the longest wait for the first status after an interruption of the relay.
	statusTimeout = 10 * time.Second
	// backlogTimeout is the time after an interruption or a wait in which the relay reads the connections of a source's runs in order.
	backlogTimeout = time.Second
	// maxFollowerDelay exceeds the time in which a follower reads what its log has.
	maxFollowerDelay = 4 * time.Second
)

// descriptorWait is the wait for a status that was requested from the machine's uptime since on. It ends by the uptime until.
type descriptorWait struct {
	since int64
	until time.Duration
}

// expectDescriptors follows an interruption, during which the tally may have described a round.
func (r *Relay) expectDescriptors() {
	r.tracker.RunningSince = r.tracker.Timeline.GetNow().Uptime
	r.descriptorWait = descriptorWait{since: r.tracker.RunningSince, until: r.env.GetUptime() + statusTimeout}
	r.refreshStatuses()
}

func (w *descriptorWait) recordStatus(sentAt int64) {
	if sentAt >= w.since {
		w.until = 0
	}
}

// computeAge returns the uptime since h, as of the latest observeClock.
func (r *Relay) computeAge(h coverage.Heartbeat) (age time.Duration, isSameBoot bool) {
	now := r.tracker.Timeline.GetNow()
	return convertMilliseconds(now.Uptime - h.Instant.Uptime), h.Instant.Boot == now.Boot && h.Instant.Uptime <= now.Uptime
}

// computeDescriptorWait returns for how long the events after h wait for a round that follows the held ones, or for its address table.
func (r *Relay) computeDescriptorWait(h coverage.Heartbeat) time.Duration {
	if r.findRound(h.GetCorrectedDate() / 1000).awaitsTable() {
		return tablePollInterval
	}
	if len(r.rounds) > 0 && h.GetCorrectedDate() < r.rounds[len(r.rounds)-1].Coverage.End {
		return 0
	}
	wait := r.descriptorWait.until - r.env.GetUptime()
	if age, isSameBoot := r.computeAge(h); isSameBoot {
		return max(wait, maxDescriptorDelay-age)
	}
	return wait
}

// computeReadingWait returns for how long h waits for the boot's first reading, which corrects its date.
func (r *Relay) computeReadingWait(h coverage.Heartbeat) time.Duration {
	if _, isSameBoot := r.computeAge(h); !isSameBoot || r.isStopping || r.tracker.Timeline.HasReading() || len(r.rounds) == 0 {
		return 0
	}
	return r.descriptorWait.until - r.env.GetUptime()
}

// computePredecessorWait returns for how long h waits for the end of the previous run, which another connection may hold unread.
func (s *Session) computePredecessorWait(h coverage.Heartbeat) time.Duration {
	r := s.relay
	latest := r.tracker.Latest[h.Source]
	followsCleanExit := latest.Run == h.Previous && latest.IsLast
	if h.Sequence > 0 || latest.Run == "" || followsCleanExit || r.tracker.FindCountingRound(h) != nil {
		return 0
	}
	uptime := r.env.GetUptime()
	resumedAt := r.clock.interruptedAt
	// The evidence of an overlap, or of an undated backlog, must precede a seal.
	age, isSameBoot := r.computeAge(h)
	latestAge, isLatestOfBoot := r.computeAge(latest)
	mayFollowLatest := isSameBoot && !h.IsUndated && latest.Run != h.Run && (!isLatestOfBoot || latestAge >= age)
	var followerWait time.Duration
	for _, other := range r.sessions {
		if h.Previous == "" || h.Previous == h.Run || other.hasInputEnded {
			continue
		}
		if mayFollowLatest && other != s && other.position.Latest.Run == latest.Run {
			followerWait = maxFollowerDelay - age
		}
		switch {
		case other.waitingRun != h.Previous:
		case other.IsWaiting():
			return tablePollInterval
		default:
			resumedAt = max(resumedAt, other.resumedAt)
		}
	}
	return min(max(resumedAt+backlogTimeout-uptime, followerWait), tablePollInterval)
}

// beginWait makes the session wait at h for as long as computeWait returns a positive time, and reports whether it does.
func (s *Session) beginWait(h coverage.Heartbeat, computeWait func(coverage.Heartbeat) time.Duration) bool {
	if computeWait(h) <= 0 {
		return false
	}
	s.computeWait = func() time.Duration { return computeWait(h) }
	s.waitingRun = h.Run
	s.relay.env.Wake()
	return true
}

// endWait reports whether the session goes on. A round that has been described meanwhile can begin at its latest heartbeat.
func (s *Session) endWait() bool {
	r := s.relay
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observeClock()
	if s.hasEnded || s.computeWait() > 0 {
		return false
	}
	s.computeWait = nil
	s.resumedAt = r.env.GetUptime()
	if s.isBetweenFrames {
		r.tracker.DateHeartbeat(&s.position)
		s.openFrame()
	}
	return true
}
