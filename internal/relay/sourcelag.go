package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// minSourceLag is the least lag of a hello's time that is not taken for its transit.
const minSourceLag = time.Second

// recordStatedLag compares the time in a hello with the wall clock. A hello can also be late after a pause of either side, so
// only a second one in a row proves a lag. It returns false to ask for that one.
//
// A batch source claims no time, and may have sent its goodbye with the hello.
func (s *sourceState) recordStatedLag(hello tick.Hello, now time.Time) (isSettled bool) {
	lag := min(now.Sub(time.UnixMilli(hello.NowMilliseconds)), maxCorrectionSize)
	if hello.NowMilliseconds == 0 || hello.Batch || lag < minSourceLag {
		lag = 0
	}
	s.lag, s.statedLag = min(lag, s.statedLag), lag
	return s.lag > 0 || lag == 0
}

// recordStall charges a forwarder's stall to the rounds between which it may have moved events.
func (r *Relay) recordStall(stall tick.Stall) {
	if r.findRound(stall.First) != r.findRound(stall.Last) || r.findRound(stall.First) == nil {
		r.recordLead(stall.First, stall.Last, time.Duration(min(stall.Milliseconds, maxCorrectionSize.Milliseconds()))*time.Millisecond)
	}
}

// recordLaggingTicks charges a source's lag to the rounds of its ticks up to last, and to those in which their events happened.
func (r *Relay) recordLaggingTicks(source *sourceState, last int64, now time.Time) {
	if source.lag > 0 {
		r.recordLead(source.Cursor+1, last+int64(source.lag/time.Second)+1, source.lag)
		// A closed tick bounds the lag, which a slew may have reduced.
		source.lag = min(source.lag, max(now.Sub(time.Unix(last, 0)), 0))
	}
}
