package relay

import "time"

// computeSpread returns the interval over which the relays of a large network spread requests of requestBytes each,
// up to half of phaseDuration. A burst that overflows the tally's link or accept queue loses packets, and the last
// requests then wait for TCP's backoff. See journal/scale.md.
//
// A relay does not have the roster. The noise's honestCount, 60% of it by default, approximates its size.
func computeSpread(honestCount, requestBytes int, phaseDuration time.Duration) time.Duration {
	// Resuming a connection takes the tally's link as long as connectionBytes do.
	const connectionBytes, burstBytes, bytesPerSecond = 80e3, 650e6, 320e6
	seconds := (float64(honestCount)*(float64(requestBytes)+connectionBytes) - burstBytes) / bytesPerSecond
	return min(time.Duration(max(seconds, 0)*float64(time.Second)), phaseDuration/2)
}

// drawDelay returns a uniformly random duration below computeSpread for the relays of one of the tally's nodes.
func (r *Relay) drawDelay(round *roundState, requestBytes int, phaseDuration time.Duration) time.Duration {
	spread := computeSpread(round.Noise.HonestCount/round.TallyNodeCount, requestBytes, phaseDuration)
	if spread == 0 {
		return 0
	}
	return time.Duration(r.env.Random() % uint64(spread))
}
