package grant

import (
	"math"
	"time"
)

const (
	// The nominal duration of an upload is baseRoundTripCount round trips, and one more for each bytesPerRoundTrip. TCP takes
	// less than half of that on an idle link, so the window grows. On a full link each connection still has several
	// segments in flight, so it recovers from losses without timeouts. That includes the connections between collectors.
	baseRoundTripCount = 2
	bytesPerRoundTrip  = 8 << 10
	// minRoundTrip also covers the time in which both ends process a grant.
	minRoundTrip, maxRoundTrip = 50 * time.Millisecond, 500 * time.Millisecond

	// initialLimit is the window before the first sample, in bytes per second.
	initialLimit = 384 << 10
	// A sample ends with minSampleSize bytes and minSampleTime, or after maxSampleTime.
	minSampleSize                = 128 << 10
	minSampleTime, maxSampleTime = 50 * time.Millisecond, time.Second
	capacityHalfLife             = 5 * time.Second
	// The window is multiplied by probeGain for as long as that multiplies the rate by minProbeYield.
	probeGain, minProbeYield = 2, 1.5
)

// computeDemand returns the rate in bytes per second at which an upload of size bytes takes its nominal duration.
func computeDemand(size int, roundTrip time.Duration) float64 {
	roundTripCount := baseRoundTripCount + float64(size)/bytesPerRoundTrip
	return float64(size) / (roundTripCount * min(max(roundTrip, minRoundTrip), maxRoundTrip).Seconds())
}

// window bounds the uploads in flight by the measured rate of arrival. Rates are in bytes per second. The zero value is
// the state before a burst.
type window struct {
	// load is the sum of the demands of the uploads that hold a slot.
	load float64
	// capacity is the highest rate of a sample, which decays with capacityHalfLife.
	capacity float64
	// probeRate is the latest rate that was minProbeYield times the previous one, and probeLoad the load that gave it.
	// They let the window grow when most relays are slower than their nominal rate.
	probeRate, probeLoad float64

	sampleTime time.Duration
	sampleSize int
	// sampleDemand is the integral of load over sampleTime, in bytes.
	sampleDemand float64
}

// hasRoom reports whether another upload may begin. It is true without load.
func (w *window) hasRoom() bool {
	if w.probeRate == 0 {
		return w.load <= initialLimit
	}
	probeLimit := probeGain * w.probeLoad * min(w.capacity/w.probeRate, 1)
	return w.load <= max(w.capacity, probeLimit, initialLimit)
}

// advance adds elapsed to the sample, and applies the sample if that completes it.
func (w *window) advance(elapsed time.Duration) {
	w.sampleTime += elapsed
	w.sampleDemand += w.load * elapsed.Seconds()
	isSignificant := w.sampleSize >= minSampleSize && w.sampleTime >= minSampleTime
	if !isSignificant && w.sampleTime < maxSampleTime {
		return
	}
	seconds := w.sampleTime.Seconds()
	rate := float64(w.sampleSize) / seconds
	w.capacity = max(rate, w.capacity*math.Exp2(-seconds/capacityHalfLife.Seconds()))
	if rate > minProbeYield*w.probeRate {
		w.probeRate = rate
		w.probeLoad = w.sampleDemand / seconds
	}
	w.sampleTime = 0
	w.sampleSize = 0
	w.sampleDemand = 0
}

// computeFairShare returns the bytes that the link has had for an upload with the given demand in elapsed.
func (w *window) computeFairShare(demand float64, elapsed time.Duration) float64 {
	return demand * elapsed.Seconds() * min(w.capacity/max(w.load, demand), 1)
}

// estimateTransferTime returns the time in which size bytes arrive.
func (w *window) estimateTransferTime(size int) time.Duration {
	rate := w.capacity
	if w.probeRate == 0 {
		rate = initialLimit
	}
	return time.Duration(min(float64(size)/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}
