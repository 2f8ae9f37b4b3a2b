package logfile

import "time"

// PipeChecker checks the lines of a pipe as a Follower checks those of a log, while the pipe has numbered heartbeats.
type PipeChecker struct{ chain heartbeatChain }

// CheckLine returns the loss that line shows. line was written after polledAt, and a heartbeat's time may precede that by maxAge.
func (c *PipeChecker) CheckLine(line []byte, polledAt time.Time, maxAge time.Duration) (isHeartbeatLine bool, loss error) {
	if !c.chain.isNumbered && !isHeartbeat(line) {
		return false, nil
	}
	return c.chain.checkLine(line, 0, polledAt, maxAge)
}

// GetHeartbeatTime returns the time of the last heartbeat, or zero unless that was numbered.
func (c *PipeChecker) GetHeartbeatTime() time.Time { return c.chain.getTime() }

// IsInFirstSecondOfRun reports whether the last heartbeat has the second of its run's heartbeat 0.
func (c *PipeChecker) IsInFirstSecondOfRun() bool { return c.chain.isInFirstSecond }

// CheckEnd returns ErrLinesLost if another heartbeat must confirm the lines since the last one.
func (c *PipeChecker) CheckEnd() error {
	if c.chain.isRunning {
		return errRunCrashed
	}
	return nil
}
