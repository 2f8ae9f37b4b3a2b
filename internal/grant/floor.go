package grant

import "time"

const (
	// initialLimit is the window before the first sample, in bytes per second.
	initialLimit = 512 << 10
	// A sample is slow if the uploads have used half of the floor or more, and arrived at less than slowEfficiency times it.
	slowEfficiency = 1.25
	// minSlowCount slow samples outlast the small requests with which a burst begins, which share the link.
	minSlowCount = 3
	// A doubling is kept if it multiplies the rate by minProbeYield.
	minProbeYield = 1.3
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

// floor is the lower bound of a window. If most relays are slower than their nominal rate, the capacity never grows by itself,
// and only a trial tells that from a slow link of the node. So the floor doubles for as long as that raises the rate.
type floor struct {
	sample        sample
	doublingCount int
	// isProbing is set during the sample that tests the latest doubling against referenceRate.
	isProbing     bool
	referenceRate float64
	// slowCount is the number of consecutive slow samples. Each failed doubling doubles the number that the next one needs.
	slowCount, failureCount int
}

func (f *floor) getLimit() float64 { return initialLimit * float64(uint64(1)<<f.doublingCount) }

// advance adds elapsed to the sample, and applies the sample if that completes it.
func (f *floor) advance(elapsed time.Duration, load float64) {
	if f.sample.addTime(elapsed, load); f.sample.size < minSampleSize || f.sample.duration < maxSampleTime {
		return
	}
	rate, meanLoad := f.sample.computeRate(), f.sample.demand/f.sample.duration.Seconds()
	f.sample = sample{}
	switch {
	case f.isProbing && rate < minProbeYield*f.referenceRate:
		f.doublingCount--
		f.failureCount++
		f.slowCount = 0
	case meanLoad >= f.getLimit()/2 && rate < slowEfficiency*f.getLimit():
		f.slowCount++
		if f.isProbing {
			f.failureCount = 0
		}
	default:
		f.slowCount = 0
	}
	// One low sample must not make the next doubling look useful.
	f.referenceRate = max(rate, (rate+f.referenceRate)/2)
	f.isProbing = f.slowCount >= minSlowCount<<f.failureCount
	if f.isProbing {
		f.doublingCount++
	}
}
