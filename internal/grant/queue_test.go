package grant_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

func TestStalledUploadsLoseTheirSlots(t *testing.T) {
	l := newLink(10 * megabit)
	for l.addUpload(reports, reportSize, 0, 0).isGranted() {
		continue
	}
	if elapsed := l.runUntil(l.addUpload(reports, reportSize, 0, l.rate).isGranted); elapsed > 4*time.Second {
		t.Errorf("a grant behind stalled uploads took %s, expected at most 4 s", elapsed)
	}
}

func TestWindowFallsToOneUploadOnASlowLink(t *testing.T) {
	l := newLink(17_000)
	l.addReports(40)
	l.runFor(time.Minute)
	if elapsed := l.runUntil(func() bool { return len(l.running) == 1 }); elapsed > 15*time.Second {
		t.Errorf("several uploads were in flight for a further %s, expected at most the 15 s of a trial", elapsed)
	}
}

func TestWindowRegrowsOnceTheLinkIsFaster(t *testing.T) {
	for slowTime := time.Minute; slowTime < 2*time.Minute; slowTime += 10 * time.Second {
		l := newLink(5000)
		for range 100 {
			l.addUpload(reports, 24_000, 0, 16_000)
		}
		l.runFor(slowTime)
		l.rate = megabit
		if elapsed := l.runUntil(func() bool { return len(l.running) >= 4 }); elapsed > 2*time.Second {
			t.Errorf("after %s on a slow link, four uploads were in flight %s later, expected at most 2 s", slowTime, elapsed)
		}
	}
}

// The first uploads fill the window, and make the link seem as slow as they are.
func TestSlowRelaysAtTheHeadOfTheQueueDoNotHoldIt(t *testing.T) {
	for _, slowCount := range []int{4, 12, 40} {
		for _, slowRoundTrip := range []time.Duration{0, 150 * time.Millisecond, 520 * time.Millisecond} {
			l := newLink(2.75 * megabit)
			for range slowCount {
				l.addUpload(reports, reportSize, slowRoundTrip, 1000)
			}
			const healthyCount = 28
			for range healthyCount {
				l.addUpload(reports, reportSize, 520*time.Millisecond, l.rate)
			}
			elapsed := l.runUntil(func() bool {
				return !slices.ContainsFunc(l.uploads[slowCount:], func(u *upload) bool { return u.release == nil })
			})
			t.Logf("%d slow relays with round trips of %s: %s", slowCount, slowRoundTrip, elapsed)
			if elapsed > 25*time.Second {
				t.Errorf("expected at most 25 s for reports that need 7 s of the link")
			}
		}
	}
}

func TestReportsPrecedeTheNextEnrollments(t *testing.T) {
	l := newLink(megabit)
	for range 100 {
		l.addUpload(nextEnrollments, 8000, 0, l.rate)
	}
	l.addReports(20)
	l.runUntil(l.uploads[119].isGranted)
	if l.uploads[20].isGranted() {
		t.Error("a queued enrollment got its grant before the last report")
	}
}

func TestPausedClassLeavesTheLinkToOthers(t *testing.T) {
	l := newLink(megabit)
	l.SetPaused(reports, true)
	l.addReports(1)
	if !l.addUpload(nextEnrollments, 8000, 0, l.rate).isGranted() || l.uploads[0].isGranted() {
		t.Error("expected a grant for the enrollment only")
	}
	if l.SetPaused(reports, false); !l.uploads[0].isGranted() {
		t.Error("the report has no grant after the pause")
	}
}

func TestUnconfirmedUploadsAreBounded(t *testing.T) {
	for class, maxBacklog := range map[protocol.UploadClass]int{reports: 256 << 20, nextEnrollments: 32 << 20} {
		l := newLink(1000 * megabit)
		l.withholdsAnswers = true
		for range 4000 {
			l.addUpload(class, reportSize, 0, l.rate)
		}
		l.runFor(10 * time.Second)
		expected := maxBacklog/reportSize + 1
		if l.receivedCount != expected {
			t.Fatalf("%+v: %d uploads have arrived without a confirmation, expected %d", class, l.receivedCount, expected)
		}
		if l.uploads[0].release(); !l.uploads[expected].isGranted() || l.uploads[expected+1].isGranted() {
			t.Errorf("%+v: expected one grant after one confirmation", class)
		}
	}
}

// The link and the round trip would let the window grow far beyond the bound.
func TestUploadsInFlightAreBounded(t *testing.T) {
	l := newLink(10_000 * megabit)
	for range 10_000 {
		l.addUpload(reports, reportSize, 300*time.Millisecond, l.rate)
	}
	l.runUntil(func() bool { return l.receivedCount == len(l.uploads) })
	if expected := 64<<20/reportSize + 1; l.maxRunningCount != expected {
		t.Errorf("at most %d reports were in flight, expected %d", l.maxRunningCount, expected)
	}
}

func TestRepeatedRequestKeepsItsPosition(t *testing.T) {
	const index, pauseTime = 20, 3100 * time.Millisecond
	control := newLink(megabit)
	control.addReports(40)
	expectedWait := control.runUntil(control.uploads[index].isGranted) - pauseTime

	l := newLink(megabit)
	l.addReports(40)
	repeating := l.uploads[index]
	repeating.request.HoldTime = 3 * time.Second
	l.requestGrant(repeating)
	l.runFor(pauseTime)
	if response := repeating.response.(*protocol.UploadResponse); response.IsGranted || response.RetryAfter != 0 {
		t.Fatalf("the answer after the hold time is %+v, expected a position in the queue", response)
	}
	repeating.request.HoldTime = time.Hour
	l.requestGrant(repeating)
	if wait := l.runUntil(repeating.isGranted); wait != expectedWait {
		t.Errorf("the grant came after %s, expected %s as without a repetition", wait, expectedWait)
	}
	if l.runUntil(l.uploads[index+1].isGranted); l.uploads[index+1].startsAt < repeating.startsAt {
		t.Error("a later relay got its grant first")
	}
}

func TestExtraTimeoutEndsBeforeTheQueue(t *testing.T) {
	for _, rate := range []float64{megabit, 50 * megabit, 1000 * megabit} {
		l := newLink(rate)
		const burstTime = 16 * time.Second
		l.addReports(int(rate * burstTime.Seconds() / reportSize))
		var longest time.Duration
		for elapsed := time.Duration(0); l.receivedCount < len(l.uploads); elapsed += timeStep {
			l.transferOneStep()
			longest = max(longest, l.ComputeExtraTimeout())
			// A relay leaves an unresponsive node after 1.5 times the value.
			if extra := l.ComputeExtraTimeout(); elapsed+extra*3/2 > burstTime*5/4 {
				t.Fatalf("at %.0f bytes per second the extra timeout is %s after %s of a burst of %s", rate, extra, elapsed, burstTime)
			}
		}
		if longest < burstTime/5 {
			t.Errorf("at %.0f bytes per second the extra timeout is at most %s in a burst of %s", rate, longest, burstTime)
		}
	}
}

func TestAbandonedTicketDoesNotSlowTheNextBurst(t *testing.T) {
	l := newLink(1000 * megabit)
	l.SetPaused(nextEnrollments, true)
	abandoned := l.addUpload(nextEnrollments, 8000, 0, l.rate)
	abandoned.request.HoldTime = time.Second
	l.requestGrant(abandoned)
	l.runFor(15 * time.Second)
	for range 20 {
		l.addUpload(reports, reportSize, 150*time.Millisecond, l.rate)
	}
	if len(l.running) < 8 {
		t.Errorf("the burst begins with %d uploads, expected at least 8", len(l.running))
	}
}

func TestOnlyTheNodesOwnQueueDelaysARound(t *testing.T) {
	l := newLink(megabit)
	l.addReports(20)
	slow := l.addUpload(reports, reportSize, 0, 1000)
	if !l.IsDelaying(reports.Round) || l.IsDelaying(nextEnrollments.Round) {
		t.Error("expected a delay of the round with queued reports only")
	}
	if l.runUntil(func() bool { return !l.IsDelaying(reports.Round) }); l.receivedCount != 20 || slow.receivedSize > reportSize/4 {
		t.Errorf("the delay ended with %d reports and %.0f bytes of the slow one, expected 20 and few", l.receivedCount, slow.receivedSize)
	}
}

func TestRelaysBeyondTheSocketLimitReturnLater(t *testing.T) {
	l := newLink(megabit)
	l.env.MaxQueuedUploads = 10
	l.addReports(12)
	index := slices.IndexFunc(l.uploads, func(u *upload) bool { return u.response != nil && u.response.(*protocol.UploadResponse).RetryAfter > 0 })
	if index != 10 {
		t.Errorf("relay %d is the first with a delay, expected relay 10", index)
	}
}

func TestDroppedRoundRefusesItsQueueAndFreesItsSlots(t *testing.T) {
	l := newLink(megabit)
	l.addReports(20)
	l.DropRound(reports.Round)
	if _, isRefused := l.uploads[19].response.(*protocol.Refusal); !isRefused || !l.addUpload(nextEnrollments, 8000, 0, l.rate).isGranted() {
		t.Errorf("the last report has the answer %v, expected a refusal and a grant for the next round", l.uploads[19].response)
	}
}

func TestOnlyASlowLinkSpreadsTheNextBurst(t *testing.T) {
	for rate, expected := range map[float64]time.Duration{10 * megabit: 3 * time.Second, 1000 * megabit: 0} {
		l := newLink(rate)
		// A late report after the burst must not replace the measurement.
		for _, count := range []int{300, 1} {
			l.addReports(count)
			l.runFor(time.Minute)
		}
		if spread := l.ComputeSpread(2000); spread.Round(time.Second) != expected {
			t.Errorf("at %.0f bytes per second the spread is %s, expected %s", rate, spread, expected)
		}
	}
}

func TestAbandonedTicketsDoNotSpreadTheNextBurst(t *testing.T) {
	l := newLink(1000 * megabit)
	l.addReports(300)
	l.runFor(time.Minute)
	l.SetPaused(reports, true)
	for range 200 {
		abandoned := l.addUpload(reports, reportSize, 0, l.rate)
		abandoned.request.HoldTime = time.Second
		l.requestGrant(abandoned)
	}
	l.runFor(10 * time.Second)
	l.SetPaused(reports, false)
	l.addReports(1)
	l.runFor(time.Minute)
	if spread := l.ComputeSpread(2000); spread != 0 {
		t.Errorf("one late report beside 200 abandoned tickets has caused a spread of %s, expected none", spread)
	}
}

func TestBurstsAfterTheLinkHasSlowedBeginWithASmallWindow(t *testing.T) {
	l := newLink(100 * megabit)
	for index, rate := range []float64{100 * megabit, megabit, megabit} {
		l.rate = rate
		l.maxRunningCount = 0
		l.addReports(100)
		l.runUntil(func() bool { return l.receivedCount == len(l.uploads) })
		if index == 2 && l.maxRunningCount > 7 {
			t.Errorf("the second burst on the slow link has had %d uploads at once, expected at most 7", l.maxRunningCount)
		}
		l.runFor(time.Minute)
	}
}
