package node

import "time"

const (
	firstRetryDelay = 50 * time.Millisecond
	// Retry delays double up to promptRetryDelay, and beyond it stay below the duration of the outage divided by
	// outageDivisor. A short outage is thus noticed within a second, and a long one draws few requests.
	promptRetryDelay = 800 * time.Millisecond
	outageDivisor    = 20
)

// Retry allows one attempt at a time, and spaces attempts after failures. The zero value is ready.
type Retry struct {
	// LastError is the error of the latest attempt, or nil.
	LastError error

	isRunning bool
	// firstFailed is an uptime, so that a step of the clock does not count as a long outage.
	firstFailed time.Duration
	lastFailed  time.Time
	delay       time.Duration
}

// Begin reports whether an attempt may start now and, if so, records that it has.
func (r *Retry) Begin(alarm *Alarm) bool {
	// After a backward clock step, the delay would otherwise last as long as the step.
	isDelayed := r.LastError != nil && !alarm.Now.Before(r.lastFailed) && !alarm.PollDeadline(r.lastFailed.Add(r.delay))
	if r.isRunning || isDelayed {
		return false
	}
	r.isRunning = true
	return true
}

// CancelDelay lets the next attempt begin at once.
func (r *Retry) CancelDelay() { r.delay = 0 }

// IsRunning reports whether an attempt has begun and not ended.
func (r *Retry) IsRunning() bool { return r.isRunning }

// End records the outcome of an attempt. After a failure the next attempt waits at most maxDelay.
func (r *Retry) End(runtime Runtime, err error, maxDelay time.Duration) {
	now := runtime.Now()
	if r.LastError == nil {
		r.firstFailed = runtime.GetUptime()
	}
	r.isRunning = false
	r.LastError = err
	r.lastFailed = now
	if err != nil {
		outage := runtime.GetUptime() - r.firstFailed
		limit := max(min(max(min(firstRetryDelay+outage, promptRetryDelay), outage/outageDivisor), maxDelay), 2)
		r.delay = limit/2 + time.Duration(runtime.DrawRandom()%uint64(limit/2))
	}
}
