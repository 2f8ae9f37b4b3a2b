package grant

import (
	"math"
	"time"
)

const (
	// The nominal duration of an upload is baseRoundTripCount round trips, and one more for each bytesPerRoundTrip. TCP takes
	// about half of that on an idle link, so the window grows. On a full link each connection still has several
	// segments in flight, so it recovers from losses without timeouts. That includes the connections between collectors.
	baseRoundTripCount = 1.25
	bytesPerRoundTrip  = 12 << 10
	// minRoundTrip also covers the time in which both ends process a grant.
	minRoundTrip, maxRoundTrip = 50 * time.Millisecond, 300 * time.Millisecond

	// A sample ends with minSampleSize bytes and usualSampleTime, or after maxSampleTime. It ends early if it exceeds the
	// capacity by more than arrives in sampleErrorTime. That error arises when retransmissions release many bytes at once.
	minSampleSize                                   = 128 << 10
	sampleErrorTime, usualSampleTime, maxSampleTime = 40 * time.Millisecond, 500 * time.Millisecond, time.Second
	capacityHalfLife                                = 3 * time.Second
	minInitialLimit                                 = 512 << 10
	// A burst in which relays have waited for measurementTime has filled the link.
	measurementTime = 2 * capacityHalfLife
	// The window is growthGain times the capacity for usualSampleTime after the burst's peak has grown by minGrowth.
	// Otherwise it is steadyGain times the capacity, because on a lossy path an upload is hardly faster than nominal.
	minGrowth, growthGain, steadyGain = 1.25, 2, 1.25
	// A sample with restartRatio times the peak of a long burst shows that the link has recovered, and restores the initial window.
	restartRatio = 2
)

// computeDemand returns the rate in bytes per second at which an upload of size bytes takes its nominal duration.
func computeDemand(size int, roundTrip time.Duration) float64 {
	roundTripCount := baseRoundTripCount + float64(size)/bytesPerRoundTrip
	return float64(size) / (roundTripCount * min(max(roundTrip, minRoundTrip), maxRoundTrip).Seconds())
}

// window bounds the uploads in flight by the measured rate of arrival. Rates are in bytes per second.
type window struct {
	// load is the sum of the demands of the uploads that hold a slot.
	load float64
	// initialLimit is the window until a relay waits. It then decays as the capacity does, because the link may have become slower.
	initialLimit float64
	// capacity is the highest rate of a sample, which decays with capacityHalfLife.
	capacity float64
	// peakRate is the highest capacity of this burst.
	peakRate float64
	// age is the duration of the burst. At the age grewAt, peakRate has last grown by minGrowth, to grownRate.
	age, grewAt time.Duration
	grownRate   float64
	// idleAt is the latest age at which no relay was waiting, and emptyAt the latest at which none was waiting for the window.
	idleAt, emptyAt time.Duration

	sample sample
	floor  floor
}

// hasRoom reports whether another upload may begin. It is true without load.
func (w *window) hasRoom() bool {
	limit := steadyGain * w.capacity
	if w.age-w.grewAt < usualSampleTime {
		limit = growthGain * w.capacity
	}
	// The sum of the demands has rounding errors.
	return w.load < max(limit, applyDecay(w.initialLimit, w.age-w.emptyAt), w.floor.limit, w.floor.trialLimit, 1)
}

func applyDecay(rate float64, elapsed time.Duration) float64 {
	return rate * math.Exp2(-elapsed.Seconds()/capacityHalfLife.Seconds())
}

// advance adds elapsed to the sample, and applies the sample if that completes it.
// A trial's effect can take most of stallTimeout to show.
func (w *window) advance(elapsed, stallTimeout time.Duration) {
	w.age += elapsed
	w.floor.advance(elapsed, stallTimeout*2/3, w.load)
	w.sample.addTime(elapsed, w.load)
	exceedsCapacity := float64(w.sample.size) >= w.capacity*(w.sample.duration+sampleErrorTime).Seconds()
	isSignificant := w.sample.size >= minSampleSize && (w.sample.duration >= usualSampleTime || exceedsCapacity)
	if !isSignificant && w.sample.duration < maxSampleTime {
		return
	}
	rate := w.sample.computeRate()
	if rate > minGrowth*w.grownRate {
		w.grownRate = rate
		w.grewAt = w.age
	}
	if rate > restartRatio*w.peakRate && w.age > measurementTime {
		w.emptyAt = w.age
		w.floor.restartTrials()
	}
	w.peakRate = max(w.peakRate, rate)
	w.capacity = max(rate, applyDecay(w.capacity, w.sample.duration))
	w.sample = sample{}
}

func (w *window) recordBytes(size int) {
	w.sample.size += size
	w.floor.sample.size += size
}

// computeFairShare returns the bytes that the link has had for an upload with the given demand in elapsed.
func (w *window) computeFairShare(demand float64, elapsed time.Duration) float64 {
	return demand * elapsed.Seconds() * min(w.capacity/max(w.load, demand), 1)
}

// estimateTransferTime returns the time in which size bytes arrive.
func (w *window) estimateTransferTime(size int) time.Duration {
	rate := w.capacity
	if rate == 0 {
		rate = w.initialLimit
	}
	return time.Duration(min(float64(size)/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}
