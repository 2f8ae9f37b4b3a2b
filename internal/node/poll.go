package node

import "time"

// PollSchedule says when relays whose connections are suspended collect their responses. Times count from now.
type PollSchedule struct {
	Interval time.Duration
	// TimeToBurst is when all relays next begin to send a request, which makes a poll unnecessary.
	TimeToBurst time.Duration
	// A poll in the LastPollWindow that opens after TimeToLastPoll finds the final revision of the next descriptor.
	TimeToLastPoll, LastPollWindow time.Duration
}
