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

	// initialLimit is the window before the first sample, in bytes per second.
	initialLimit = 512 << 10
	// A sample ends with minSampleSize bytes and usualSampleTime, or after maxSampleTime. It ends early if it exceeds the
	// capacity by more than arrives in sampleErrorTime. That error arises when retransmissions release many bytes at once.
	minSampleSize                                   = 128 << 10
	sampleErrorTime, usualSampleTime, maxSampleTime = 40 * time.Millisecond, 500 * time.Millisecond, time.Second
	capacityHalfLife                                = 3 * time.Second
	// After a sample of minGrowth times the burst's peak, the window is recoveryGain times the capacity, up to recoveryShare of
	// the previous burst's peak. It never starts there, because the link may have become slower.
	minGrowth, recoveryGain, recoveryShare = 1.25, 4, 0.75
	// If the relays are slower than their nominal rate, the capacity never grows by itself. The window is then probeGain times
	// the largest load at which they have kept minProbeYield of their best efficiency, which is rate divided by load.
	probeGain, minProbeYield = 2, 0.8
	// Below minProbeEfficiency, samples are too noisy to show a full link.
	minProbeEfficiency = 1.0 / 6
	// minFastCount uploads within their nominal duration end the probing for the burst.
	minFastCount = 3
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
	// probeLoad is the load to which probeGain applies, and probeRate the rate that it gave.
	probeLoad, probeRate, bestEfficiency float64
	// fastCount is the number of uploads that have arrived within their nominal duration.
	fastCount int
	// timeSinceGrant is the time since the latest grant.
	timeSinceGrant time.Duration

	sampleTime time.Duration
	sampleSize int
	// sampleDemand is the integral of load over sampleTime, in bytes.
	sampleDemand float64
}

// hasRoom reports whether another upload may begin. It is true without load.
func (w *window) hasRoom() bool {
	limit := max(w.capacity, initialLimit)
	if w.isGrowing {
		limit = max(limit, min(recoveryGain*w.capacity, recoveryShare*w.previousPeakRate))
	}
	if w.probeRate > 0 && w.fastCount < minFastCount {
		limit = max(limit, probeGain*w.probeLoad*min(w.capacity/w.probeRate, 1))
	}
	ratio := w.load / limit
	return ratio <= 1 || w.timeSinceGrant.Seconds() >= extraGrantDelay.Seconds()*ratio*ratio*ratio
}

// advance adds elapsed to the sample, and applies the sample if that completes it.
func (w *window) advance(elapsed time.Duration) {
	w.timeSinceGrant += elapsed
	w.sampleTime += elapsed
	w.sampleDemand += w.load * elapsed.Seconds()
	seconds := w.sampleTime.Seconds()
	rate, meanLoad := float64(w.sampleSize)/seconds, w.sampleDemand/seconds
	isLongEnough := w.sampleTime >= usualSampleTime || float64(w.sampleSize) >= w.capacity*(seconds+sampleErrorTime.Seconds())
	if w.sampleTime < maxSampleTime && (w.sampleSize < minSampleSize || !isLongEnough) {
		return
	}
	w.isGrowing = rate > minGrowth*w.peakRate
	w.peakRate = max(w.peakRate, rate)
	w.capacity = max(rate, w.capacity*math.Exp2(-seconds/capacityHalfLife.Seconds()))
	if efficiency := rate / max(meanLoad, initialLimit); w.sampleTime >= usualSampleTime && efficiency >= minProbeEfficiency {
		w.bestEfficiency = max(w.bestEfficiency, efficiency)
		if meanLoad > w.probeLoad && efficiency >= minProbeYield*w.bestEfficiency {
			w.probeRate = rate
			w.probeLoad = meanLoad
		}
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
	if rate == 0 {
		rate = initialLimit
	}
	return time.Duration(min(float64(size)/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}
