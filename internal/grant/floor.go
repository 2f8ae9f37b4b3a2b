package grant

import (
	"cmp"
	"time"
)

const (
	// A sample is slow if the uploads have arrived at less than slowEfficiency times their nominal rate.
	slowEfficiency, verySlowEfficiency = 0.75, 0.125
	// minSlowCount slow samples outlast the small requests with which a burst begins, which share the link.
	minSlowCount = 2
	// A trial's limit is at least minTrialSize per round trip, which exceeds the demand of any one upload.
	minTrialSize = minInitialLimit / 2 / float64(time.Second/minRoundTrip)
	// maxFailureCount bounds the interval between two trials.
	maxFailureCount = 4
	// A trial succeeds if it multiplies the rate by minTrialYield. Otherwise the floor falls to failureFactor times its former value.
	minTrialYield, failureFactor = 1.3, 0.75
)

// sample holds the totals of a measurement.
type sample struct {
	duration time.Duration
	size     int
	// demand is the integral of the load over duration, in bytes.
	demand float64
}

func (s *sample) addTime(elapsed time.Duration, load float64) {
	s.duration += elapsed
	s.demand += load * elapsed.Seconds()
}

func (s *sample) computeRate() float64 { return float64(s.size) / s.duration.Seconds() }

// floor is the lower bound of a window. If the relays are slower than their nominal rate, the capacity falls to that of one upload,
// and only a trial tells that from a slow link of the node. So a trial doubles the window, for as long as that raises the rate.
type floor struct {
	sample sample
	// limit is the load of the latest trial that has succeeded. trialLimit is that of the running one, or 0.
	limit, trialLimit float64
	referenceRate     float64
	// roundTrip is the shortest nominal one of the burst's requests.
	roundTrip time.Duration
	// slowCount is the number of consecutive slow samples. Each failed trial doubles the number that the next one needs.
	slowCount, failureCount int
}

func (f *floor) recordRoundTrip(roundTrip time.Duration) {
	f.roundTrip = min(cmp.Or(f.roundTrip, maxRoundTrip), max(roundTrip, minRoundTrip))
}

// restartTrials lets a trial follow the next slow sample.
func (f *floor) restartTrials() {
	f.failureCount = 0
	f.slowCount = minSlowCount
}

// advance adds elapsed to the sample, and applies the sample if that completes it. It ends with minSampleSize bytes and maxSampleTime,
// or after maxDuration.
func (f *floor) advance(elapsed, maxDuration time.Duration, load float64) {
	f.sample.addTime(elapsed, load)
	isSignificant := f.sample.size >= minSampleSize && f.sample.duration >= maxSampleTime
	if !isSignificant && f.sample.duration < maxDuration {
		return
	}
	rate, meanLoad := f.sample.computeRate(), f.sample.demand/f.sample.duration.Seconds()
	f.sample = sample{}
	switch {
	case f.trialLimit == 0 && rate > 2*f.referenceRate:
		// The link has become faster, so the failed trials say nothing of the next.
		f.failureCount = 0
	case f.trialLimit == 0:
	case rate > minTrialYield*f.referenceRate:
		f.limit = f.trialLimit
		f.failureCount = 0
	default:
		f.limit *= failureFactor
		f.failureCount = min(f.failureCount+1, maxFailureCount)
		f.slowCount = 0
	}
	if f.slowCount++; rate >= slowEfficiency*meanLoad {
		f.slowCount = 0
	}
	// One low sample must not make the next trial look useful.
	f.referenceRate = max(rate, (rate+f.referenceRate)/2)
	f.trialLimit = 0
	if f.slowCount >= minSlowCount<<f.failureCount {
		f.trialLimit = max(2*f.referenceRate, 2*f.limit, minTrialSize/max(f.roundTrip, minRoundTrip).Seconds())
		// Uploads of the initial window that are very slow would leave the trial no room. Failed trials that double them would add up.
		isFirstTrial, isVerySlow := f.failureCount == 0, rate < verySlowEfficiency*load
		if isFirstTrial && isVerySlow && load >= f.trialLimit {
			f.trialLimit = 2 * load
		}
	}
}
