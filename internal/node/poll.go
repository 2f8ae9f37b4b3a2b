package node

import "time"

const (
	// maxLastPollRate, per second, keeps the last polls from delaying the reports that follow them.
	maxLastPollRate = 2500
	// A relay that awaits a commitment polls at intervals of minCommitmentInterval or more, and of the time by which the
	// commitment is overdue, divided by overdueDivisor.
	minCommitmentInterval, overdueDivisor = 200 * time.Millisecond, 4
	// A deadline that has moved can move back at any time. From the scheduled one on, a relay therefore polls lateRateFactor times
	// as often as usual, unless that would take over 1 / lateWindowCount of the node's capacity.
	lateRateFactor, lateWindowCount = 20, 4
)

// PollSchedule says when relays whose connections are suspended collect their responses. Times count from its computation.
type PollSchedule struct {
	Interval time.Duration
	// TimeToBurst is when all relays next begin to send a request, which makes a poll unnecessary.
	TimeToBurst time.Duration
	// A poll in the LastPollWindow that opens after TimeToLastPoll finds the final revision of the next descriptor.
	TimeToLastPoll, LastPollWindow time.Duration
	// TimesToCommitment lists when a commitment is expected that the relays lack. A time that has passed is negative.
	TimesToCommitment []time.Duration
	// CommitmentWindow is the time in which the node can answer a poll of each of its relays.
	CommitmentWindow time.Duration
	// TimeToDeadline, unless nil, is the earliest scheduled deadline of a round whose commitment the relays lack.
	TimeToDeadline *time.Duration
	// TimeToDescription, unless nil, is when the next descriptor is due. The node can send it to each relay in DescriptionWindow.
	TimeToDescription *time.Duration
	DescriptionWindow time.Duration
}

// DrawDelay returns the time until the next poll of one of relayCount relays, from a schedule of the given age.
func (s *PollSchedule) DrawDelay(age time.Duration, relayCount int, random func() uint64) time.Duration {
	drawUpTo := func(limit time.Duration) time.Duration { return time.Duration(random() % uint64(limit+1)) }
	addJitter := func(delay time.Duration) time.Duration { return delay - drawUpTo(delay/4) }
	delay := s.Interval
	if wait := s.TimeToBurst - age; wait > 0 && wait < delay {
		delay += wait
	}
	delay = addJitter(delay)
	wait, window := s.TimeToLastPoll-age, s.LastPollWindow
	if wait > 0 && delay > wait+window && float64(relayCount) < maxLastPollRate*window.Seconds() {
		delay = wait + drawUpTo(window)
	}
	// drawExpectedDelay returns the delay for news that is due after timeToNews, and that the node can deliver in window.
	drawExpectedDelay := func(timeToNews, window time.Duration) time.Duration {
		interval := min(max(window, minCommitmentInterval), s.Interval)
		if timeToNews > age {
			return timeToNews - age + drawUpTo(interval)
		}
		return addJitter(max(interval, (age-timeToNews)/overdueDivisor))
	}
	for _, timeToCommitment := range s.TimesToCommitment {
		delay = min(delay, drawExpectedDelay(timeToCommitment, s.CommitmentWindow))
	}
	if s.TimeToDescription != nil {
		delay = min(delay, drawExpectedDelay(*s.TimeToDescription, s.DescriptionWindow))
	}
	if s.TimeToDeadline != nil {
		// The deadline never counts as overdue, so the interval does not grow.
		delay = min(delay, drawExpectedDelay(max(*s.TimeToDeadline, age), max(s.Interval/lateRateFactor, lateWindowCount*s.CommitmentWindow)))
	}
	return delay
}
