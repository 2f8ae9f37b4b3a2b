package grant_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	megabit, reportSize, initialFlightSize = 125_000, 82_000, 14_600
	timeStep                               = 5 * time.Millisecond
)

var reports, nextEnrollments = protocol.UploadClass{Round: 1, IsReport: true}, protocol.UploadClass{Round: 2}

// upload is a transfer in slow start whose own link has maxRate bytes per second.
type upload struct {
	peer     identity.PublicKey
	request  protocol.UploadRequest
	maxRate  float64
	response protocol.Message
	// startsAt is the uptime of the first byte.
	startsAt           time.Duration
	receivedSize, rate float64
	// release is set once the upload has arrived.
	release func()
}

func (u *upload) isGranted() bool {
	response, _ := u.response.(*protocol.UploadResponse)
	return response != nil && response.IsGranted
}

// link is a queue behind a link that its uploads share fairly.
type link struct {
	*grant.Queue
	env              *node.Environment
	runtime          *nodetest.Runtime
	rate             float64
	uploads, running []*upload
	// withholdsAnswers leaves the uploads that have arrived in the backlog.
	withholdsAnswers               bool
	receivedCount, maxRunningCount int
}

func newLink(rate float64) *link {
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), nil, time.Unix(1_800_000_000, 0))
	l := &link{Queue: grant.NewQueue(env), env: env, runtime: runtime, rate: rate}
	env.CountReceivedBytes = func(peer identity.PublicKey) int {
		return int(l.uploads[binary.BigEndian.Uint32(peer[:])].receivedSize)
	}
	return l
}

func (l *link) addUpload(class protocol.UploadClass, size int, roundTrip time.Duration, maxRate float64) *upload {
	u := &upload{request: protocol.UploadRequest{Class: class, Size: size, RoundTrip: roundTrip, HoldTime: time.Hour}, maxRate: maxRate}
	binary.BigEndian.PutUint32(u.peer[:], uint32(len(l.uploads)))
	l.uploads = append(l.uploads, u)
	l.requestGrant(u)
	return u
}

func (l *link) addReports(count int) {
	for range count {
		l.addUpload(reports, reportSize, 0, l.rate)
	}
}

func (l *link) requestGrant(u *upload) {
	l.Request(u.peer, &u.request, func(response protocol.Message) {
		u.response = response
		if u.isGranted() {
			u.startsAt = l.env.GetUptime() + u.request.RoundTrip
			l.running = append(l.running, u)
		}
	})
}

func (l *link) transferOneStep() {
	l.runtime.SetTime(l.runtime.Now().Add(timeStep))
	running := l.running
	l.running = nil
	l.maxRunningCount = max(l.maxRunningCount, len(running))
	for _, u := range running {
		if l.env.GetUptime() >= u.startsAt {
			u.rate = min(u.maxRate, (initialFlightSize+u.receivedSize)/max(u.request.RoundTrip, timeStep).Seconds())
		}
	}
	slices.SortStableFunc(running, func(a, b *upload) int { return cmp.Compare(a.rate, b.rate) })
	spareSize := l.rate * timeStep.Seconds()
	for index, u := range running {
		size := min(u.rate*timeStep.Seconds(), spareSize/float64(len(running)-index), float64(u.request.Size)-u.receivedSize)
		spareSize -= size
		u.receivedSize += size
		if u.receivedSize < float64(u.request.Size) {
			l.running = append(l.running, u)
			continue
		}
		l.receivedCount++
		u.release = l.Receive(u.peer, u.request.Class)
		if !l.withholdsAnswers {
			u.release()
		}
	}
	l.Step(node.NewAlarm(l.runtime.Now(), time.Minute))
}

// runUntil returns the time after which condition holds, or an hour.
func (l *link) runUntil(condition func() bool) (elapsed time.Duration) {
	for ; !condition() && elapsed < time.Hour; elapsed += timeStep {
		l.transferOneStep()
	}
	return elapsed
}

func (l *link) runFor(duration time.Duration) {
	for range duration / timeStep {
		l.transferOneStep()
	}
}

func TestBurstFillsTheLinkWithFewUploads(t *testing.T) {
	const fast, distant = 1000 * megabit, 300 * time.Millisecond
	for name, test := range map[string]struct {
		linkRate    float64
		roundTrip   time.Duration
		count, size int
		// Every slowPeriod-th relay, from the first on, has 8 kbit/s.
		slowPeriod, maxRunningCount int
	}{
		"136 kbit/s":               {17_000, 0, 40, reportSize, 0, 7},
		"10 Mbit/s":                {10 * megabit, 0, 1000, reportSize, 0, 20},
		"10 Mbit/s, distant":       {10 * megabit, distant, 1000, reportSize, 0, 90},
		"10 Mbit/s, enrollments":   {10 * megabit, distant, 3000, 8000, 0, 250},
		"10 Mbit/s, slow relays":   {10 * megabit, distant, 1000, reportSize, 5, 280},
		"50 Mbit/s, slow relays":   {50 * megabit, 0, 2000, reportSize, 5, 500},
		"50 Mbit/s, large reports": {50 * megabit, distant, 200, 1_200_000, 0, 85},
		"1 Gbit/s":                 {1000 * megabit, 0, 4000, reportSize, 0, 1230},
		"1 Gbit/s, distant":        {1000 * megabit, distant, 4000, reportSize, 0, 1230},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLink(test.linkRate)
			var awaited []*upload
			for index := range test.count {
				if test.slowPeriod > 0 && index%test.slowPeriod == 0 {
					l.addUpload(reports, test.size, test.roundTrip, 1000)
				} else {
					// With equal round trips, exactly fair shares would end all uploads together, which packets do not.
					roundTrip := test.roundTrip * time.Duration(80+index*7%41) / 100
					awaited = append(awaited, l.addUpload(reports, test.size, roundTrip, fast))
				}
			}
			elapsed := l.runUntil(func() bool { return !slices.ContainsFunc(awaited, func(u *upload) bool { return u.release == nil }) })
			linkTime := time.Duration(float64(test.count*test.size) / test.linkRate * float64(time.Second))
			t.Logf("%s for %s of the link, with at most %d uploads at once", elapsed, linkTime, l.maxRunningCount)
			if limit := linkTime*21/20 + 4*time.Second; elapsed > limit || l.maxRunningCount > test.maxRunningCount {
				t.Errorf("expected at most %s and %d uploads", limit, test.maxRunningCount)
			}
		})
	}
}

// The worst mixture is one whose mean rate is just the nominal one, which the window cannot tell from a full link.
func TestWindowGrowsIfMostRelaysAreSlow(t *testing.T) {
	const relayCount, linkTime = 4000, 53 * time.Second
	for _, relayRate := range []float64{megabit / 16, megabit / 4, megabit} {
		for _, fastPeriod := range []int{3, 10, relayCount} {
			l := newLink(50 * megabit)
			for index := range relayCount {
				if index%fastPeriod == 0 {
					l.addReports(1)
				} else {
					l.addUpload(reports, reportSize, 0, relayRate*float64(80+index*7%41)/100)
				}
			}
			elapsed := l.runUntil(l.uploads[relayCount-1].isGranted)
			t.Logf("%.0f bytes/s, 1 in %d fast: the last grant came after %s", relayRate, fastPeriod, elapsed)
			if elapsed > 3*linkTime {
				t.Errorf("expected at most %s", 3*linkTime)
			}
		}
	}
}

// The link's buffers delay every grant and its first byte by 20 s, as the node expects that they can.
func TestFullBuffersDoNotAddGrants(t *testing.T) {
	const rate, size, delay = 2600, 5000, 20 * time.Second
	l := newLink(rate)
	l.SetExpectedLink(4*rate, 30*time.Second)
	for range 100 {
		u := l.addUpload(reports, size, 0, rate)
		u.request.RoundTrip = delay
	}
	elapsed := l.runUntil(func() bool { return l.receivedCount == len(l.uploads) })
	if t.Logf("%s, with at most %d uploads at once", elapsed, l.maxRunningCount); elapsed == time.Hour || l.maxRunningCount > 10 {
		t.Error("expected every upload within an hour, and at most 10 at once")
	}
}

// The link carries one of these transfers at its nominal rate, so the window makes trials.
func TestTrialAddsFewSmallTransfersOnALongPath(t *testing.T) {
	const rate, size, roundTrip = 18_000, 6000, 200 * time.Millisecond
	l := newLink(rate)
	l.SetExpectedLink(rate/2, 15*time.Second)
	for range 300 {
		l.addUpload(reports, size, roundTrip, rate)
	}
	elapsed := l.runUntil(func() bool { return l.receivedCount == len(l.uploads) })
	if t.Logf("%s, with at most %d uploads at once", elapsed, l.maxRunningCount); l.maxRunningCount > 8 {
		t.Error("expected at most 8 at once")
	}
}
