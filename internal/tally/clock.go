package tally

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// clockTolerance is the difference up to which two clocks agree.
const clockTolerance = 500 * time.Millisecond

// statusClock supplies Status.Time, by which relays order their runs. It advances with the monotonic clock, and is set
// to the median of the collectors' wall clocks when it differs from that by more than clockTolerance. So no single wall
// clock moves it, the tally's included. See journal/lost-acknowledgments.md.
//
// It is the node.Runtime of the tally's ledger, whose SyncRequests it uses to read the other collectors' clocks.
// Below, the origin of a clock is its time minus the tally's uptime.
type statusClock struct {
	node.Runtime
	getUptime func() time.Duration

	mutex   sync.Mutex
	origin  time.Time
	samples map[identity.PublicKey]clockSample
	// version changes when origin does, and with each reading that fails.
	version uint64
}

// clockSample bounds the origin of another collector's wall clock.
type clockSample struct {
	earliest, latest time.Time
	// localOrigin is the origin of the tally's wall clock when it sent the request.
	localOrigin time.Time
}

func newStatusClock(runtime node.Runtime, getUptime func() time.Duration) *statusClock {
	c := &statusClock{Runtime: runtime, getUptime: getUptime, samples: map[identity.PublicKey]clockSample{}}
	c.origin = c.readLocalOrigin()
	return c
}

func (c *statusClock) readLocalOrigin() time.Time { return c.Now().Add(-c.getUptime()) }

// isSampleOutdated reports whether the wall clock has gained on the monotonic clock since sample was taken. That is a
// forward step, or a suspension of the machine during which the monotonic clock stopped.
func isSampleOutdated(sample clockSample, localOrigin time.Time) bool {
	return localOrigin.Sub(sample.localOrigin) > clockTolerance
}

// Call implements node.Runtime, and records the time in a SyncResponse.
func (c *statusClock) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	localOrigin, requestUptime := c.readLocalOrigin(), c.getUptime()
	c.Runtime.Call(peer, request, timeout, func(message protocol.Message, err error) {
		if response, isSync := message.(*protocol.SyncResponse); isSync && err == nil {
			// SyncResponse.Time is rounded down to a millisecond.
			peerTime := time.UnixMilli(response.Time)
			c.recordSample(peer.PublicKey, clockSample{peerTime.Add(-c.getUptime()), peerTime.Add(time.Millisecond - requestUptime), localOrigin})
		}
		done(message, err)
	})
}

// recordSample intersects sample with the previous one if they overlap, so that a slow response loses no precision.
func (c *statusClock) recordSample(peer identity.PublicKey, sample clockSample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous, isKnown := c.samples[peer]; isKnown && previous.earliest.Before(sample.latest) && sample.earliest.Before(previous.latest) {
		sample.earliest, sample.latest = clampTime(previous.earliest, sample.earliest, sample.latest), clampTime(previous.latest, sample.earliest, sample.latest)
	}
	c.samples[peer] = sample
}

// retainSamples drops the samples of the collectors for which isPeer returns false. isPeer runs without the mutex.
func (c *statusClock) retainSamples(isPeer func(identity.PublicKey) bool) {
	c.mutex.Lock()
	keys := slices.Collect(maps.Keys(c.samples))
	c.mutex.Unlock()
	keys = slices.DeleteFunc(keys, isPeer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		delete(c.samples, key)
	}
}

// readTime returns the time and the clock's version. isConfirmed is false, and the time invalid, unless the tally has
// samples of two other collectors, or of one that agrees with its own wall clock.
func (c *statusClock) readTime() (now time.Time, version uint64, isConfirmed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	localOrigin := c.readLocalOrigin()
	origins := []time.Time{localOrigin}
	for _, sample := range c.samples {
		if !isSampleOutdated(sample, localOrigin) {
			origins = append(origins, clampTime(c.origin, sample.earliest, sample.latest))
		}
	}
	slices.SortFunc(origins, time.Time.Compare)
	count := len(origins)
	if count == 1 || count == 2 && origins[1].Sub(origins[0]) > clockTolerance {
		c.version++
		return time.Time{}, c.version, false
	}
	if median := clampTime(c.origin, origins[(count-1)/2], origins[count/2]); median.Sub(c.origin).Abs() > clockTolerance {
		c.origin = median
		c.version++
	}
	return c.origin.Add(c.getUptime()), c.version, true
}

func clampTime(value, earliest, latest time.Time) time.Time {
	switch {
	case value.Before(earliest):
		return earliest
	case value.After(latest):
		return latest
	}
	return value
}
