package logfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"time"
)

// The messages omit the counts, which are live ones.
var (
	errRunCrashed       = fmt.Errorf(`%w: the daemon has stopped without a heartbeat that has "last"`, ErrLinesLost)
	errSequenceMismatch = fmt.Errorf(`%w: the "sequence" of a heartbeat does not follow the previous one`, ErrLinesLost)
	errCountMismatch    = fmt.Errorf(`%w: the "event_count" of a heartbeat differs from the events since the previous one`, ErrLinesLost)
	errOldHeartbeat     = fmt.Errorf(`%w: the "time_ms" of a heartbeat is old, as in a copy of earlier lines`, ErrLinesLost)
	errEventOutsideRun  = fmt.Errorf("%w: an event is outside the numbered heartbeats of a run", ErrLinesLost)
	errInvalidHeartbeat = fmt.Errorf(`%w: a heartbeat with "event_count" needs that and "sequence" as integers, and "time_ms" as a number`, ErrLinesLost)
	errBareHeartbeat    = fmt.Errorf("%w: a heartbeat without numbers follows numbered ones", ErrLinesLost)
)

// heartbeat is a line of the type "heartbeat". It is numbered if it has the three numbers, and otherwise bare.
type heartbeat struct {
	// Sequence is 0 in the first heartbeat of a daemon's run.
	Sequence *int64 `json:"sequence"`
	// EventCount is the number of events since the run's previous heartbeat.
	EventCount   *int64   `json:"event_count"`
	Milliseconds *float64 `json:"time_ms"`
	IsLast       bool     `json:"last"`
}

func (h heartbeat) isNumbered() bool {
	return h.Sequence != nil && h.EventCount != nil && h.Milliseconds != nil
}

func isHeartbeat(line []byte) bool {
	return bytes.Contains(line, []byte(`"heartbeat"`)) && parseEventType(line) == "heartbeat"
}

// parseHeartbeat returns a bare heartbeat and an error for one that is meant to be numbered and is not.
func parseHeartbeat(line []byte) (parsed heartbeat, err error) {
	if json.Unmarshal(line, &parsed) == nil && parsed.isNumbered() {
		return parsed, nil
	}
	if bytes.Contains(line, []byte(`"event_count"`)) && bytes.Contains(line, []byte(`"time_ms"`)) {
		err = errInvalidHeartbeat
	}
	return heartbeat{}, err
}

// heartbeatChain checks a log against its numbered heartbeats, which prove that no event is missing or repeated.
type heartbeatChain struct {
	// isNumbered is set if the last heartbeat was. isRunning is set if another one must follow it, and isLast if it had "last".
	isNumbered, isRunning, isLast bool
	// isInFirstSecond is set if the last heartbeat has the second of its run's heartbeat 0.
	isInFirstSecond bool
	// These belong to the last heartbeat: its fields, the tick of its poll, and the events since.
	sequence, milliseconds, tick, eventCount int64
	// polledAt is that of addHeartbeat.
	polledAt clockReading
}

// clockReading separates the two clocks of a time.Time, whose difference shows a step.
type clockReading struct {
	wall      time.Time
	monotonic time.Duration
}

var monotonicOrigin = time.Now()

func splitClocks(at time.Time) clockReading {
	return clockReading{at.Round(0), at.Sub(monotonicOrigin)}
}

// checkLine returns the loss that the content of line shows. The other parameters are those of addHeartbeat.
func (c *heartbeatChain) checkLine(line []byte, tick int64, polledAt time.Time, maxAge time.Duration) (isHeartbeatLine bool, loss error) {
	switch {
	case isTorn(line):
		return false, errIncompleteLine
	case isHeartbeat(line):
		next, err := parseHeartbeat(line)
		loss = cmp.Or(err, c.addHeartbeat(next, tick, splitClocks(polledAt), splitClocks(time.Now()), maxAge))
		c.isLast = next.IsLast
		return true, loss
	case isEvent(line):
		return false, c.addEvent()
	}
	return false, nil
}

// getTime returns the time of the last heartbeat, or zero unless that was numbered.
func (c *heartbeatChain) getTime() time.Time {
	if !c.isNumbered {
		return time.Time{}
	}
	return time.UnixMilli(c.milliseconds)
}

func (c *heartbeatChain) addEvent() error {
	if c.eventCount++; c.isNumbered && !c.isRunning {
		return errEventOutsideRun
	}
	return nil
}

// addHeartbeat checks next, which was read in tick at now, and written after polledAt, within maxAge of its time. After a loss, the chain
// continues from it.
func (c *heartbeatChain) addHeartbeat(next heartbeat, tick int64, polledAt, now clockReading, maxAge time.Duration) error {
	previous := *c
	if !next.isNumbered() {
		if *c = (heartbeatChain{}); previous.isNumbered {
			return errBareHeartbeat
		}
		return nil
	}
	// A heartbeat that precedes the previous one is a copy, unless the clock has stepped back since.
	milliseconds := int64(*next.Milliseconds)
	hasSteppedBack := now.wall.Sub(previous.polledAt.wall) < now.monotonic-previous.polledAt.monotonic-time.Millisecond
	isRepeated := milliseconds < previous.milliseconds && !hasSteppedBack
	// After a step, either reading of the wall clock may be the earlier one.
	if milliseconds < min(polledAt.wall.UnixMilli(), now.wall.UnixMilli())-maxAge.Milliseconds() || isRepeated {
		c.isNumbered, c.isRunning, c.milliseconds = true, false, min(previous.milliseconds, now.wall.UnixMilli()) // A time in the future must not last.
		return errOldHeartbeat
	}
	*c = heartbeatChain{isNumbered: true, isRunning: !next.IsLast, sequence: *next.Sequence, milliseconds: milliseconds, tick: tick, polledAt: polledAt}
	c.isInFirstSecond = c.sequence == 0 || (previous.isInFirstSecond && milliseconds/1000 == previous.milliseconds/1000)
	switch {
	case *next.Sequence == 0 && previous.isRunning:
		return errRunCrashed
	case *next.Sequence == 0:
		previous.eventCount = 0
	case !previous.isRunning || *next.Sequence != previous.sequence+1:
		return errSequenceMismatch
	}
	if *next.EventCount != previous.eventCount {
		return errCountMismatch
	}
	return nil
}
