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
	// After a sample of minGrowth times the burst's peak, the window is recoveryGain times the capacity, up to recoveryShare of
	// the previous burst's peak. It never starts there, because the link may have become slower.
	minGrowth, recoveryGain, recoveryShare = 1.25, 4, 0.75
	// A window that has had no room for extraGrantDelay admits one more upload, in case slow relays hold all of its slots.
	// The delay grows with the cube of the excess, because the node's own link may be the slow one.
	extraGrantDelay = 3 * time.Second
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
	// capacity is the highest rate of a sample, which decays with capacityHalfLife.
	capacity float64
	// peakRate is the highest capacity of this burst, and previousPeakRate that of the one before.
	peakRate, previousPeakRate float64
	isGrowing                  bool
	// timeSinceGrant is the time since the latest grant.
	timeSinceGrant time.Duration

	sample sample
	floor  floor
}

// hasRoom reports whether another upload may begin. It is true without load.
func (w *window) hasRoom() bool {
	limit := max(w.capacity, w.floor.getLimit())
	if w.isGrowing {
		limit = max(limit, min(recoveryGain*w.capacity, recoveryShare*w.previousPeakRate))
	}
	ratio := w.load / limit
	return ratio <= 1 || w.timeSinceGrant.Seconds() >= extraGrantDelay.Seconds()*ratio*ratio*ratio
}

// advance adds elapsed to the sample, and applies the sample if that completes it.
func (w *window) advance(elapsed time.Duration) {
	w.timeSinceGrant += elapsed
	w.floor.advance(elapsed, w.load)
	w.sample.addTime(elapsed, w.load)
	exceedsCapacity := float64(w.sample.size) >= w.capacity*(w.sample.duration+sampleErrorTime).Seconds()
	isSignificant := w.sample.size >= minSampleSize && (w.sample.duration >= usualSampleTime || exceedsCapacity)
	if !isSignificant && w.sample.duration < maxSampleTime {
		return
	}
	rate := w.sample.computeRate()
	w.isGrowing = rate > minGrowth*w.peakRate
	w.peakRate = max(w.peakRate, rate)
	w.capacity = max(rate, w.capacity*math.Exp2(-w.sample.duration.Seconds()/capacityHalfLife.Seconds()))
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
		rate = initialLimit
	}
	return time.Duration(min(float64(size)/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}
