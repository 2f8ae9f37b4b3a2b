package node

import "time"

const (
	// maxLastPollRate, per second, keeps the last polls from delaying the reports that follow them.
	maxLastPollRate = 2500
	// A relay that awaits a commitment polls at intervals of minCommitmentInterval or more, and of the time by which the
	// commitment is overdue, divided by overdueDivisor.
	minCommitmentInterval, overdueDivisor = 200 * time.Millisecond, 4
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
	interval := min(max(s.CommitmentWindow, minCommitmentInterval), s.Interval)
	for _, timeToCommitment := range s.TimesToCommitment {
		if wait := timeToCommitment - age; wait > 0 {
			delay = min(delay, wait+drawUpTo(interval))
		} else {
			delay = min(delay, addJitter(max(interval, -wait/overdueDivisor)))
		}
	}
	return delay
}
