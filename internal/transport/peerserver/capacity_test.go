package peerserver

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

const meteredRelayCount = 100_000 + maxUploadCount

func getHandshakeInterval() time.Duration { return 100 * time.Microsecond }

// runReportBurst completes one report per relay, with a pause of an hour in the middle, and returns the next announcement.
func runReportBurst(meter *capacityMeter, interval time.Duration, isSaturated bool) *protocol.Admission {
	now := meter.lastCompletion
	for index := range meteredRelayCount {
		if now = now.Add(interval); index == meteredRelayCount/2 {
			now = now.Add(time.Hour)
		}
		meter.recordCompletion(reportWork, now, isSaturated)
	}
	return meter.announce(meteredRelayCount, true, getHandshakeInterval)
}

func TestAnnouncementFollowsTheMeasuredCapacity(t *testing.T) {
	meter := capacityMeter{saturationBacklog: maxUploadCount}
	initial := meter.announce(meteredRelayCount, true, getHandshakeInterval)
	if expected := (protocol.Admission{Enrollment: 10 * time.Second, Report: 10 * time.Second, Reconnection: 20 * time.Second}); *initial != expected {
		t.Errorf("the first announcement is %+v, expected %+v", initial, expected)
	}
	for _, test := range []struct {
		interval    time.Duration
		isSaturated bool
		expected    time.Duration
	}{
		{400 * time.Microsecond, true, 39 * time.Second},
		{time.Millisecond, false, 34 * time.Second},
		{50 * time.Microsecond, true, 6 * time.Second},
	} {
		admission := runReportBurst(&meter, test.interval, test.isSaturated)
		if admission.Report.Round(time.Second) != test.expected || admission.Enrollment != initial.Enrollment {
			t.Errorf("after a burst of %+v the announcement is %+v", test, admission)
		}
	}
}

func TestHeldConnectionsAreNotSpreadWithoutMeasurement(t *testing.T) {
	server, _ := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.maxHeldConnections = 6500 })
	if admission := server.AnnounceAdmission(server.meter.saturationBacklog); admission != nil {
		t.Errorf("a small network gets the announcement %+v", admission)
	}
	if admission := server.AnnounceAdmission(6500); admission.Enrollment+admission.Report != 0 || admission.Reconnection <= 0 {
		t.Errorf("held connections get the announcement %+v", admission)
	}
	if admission := server.AnnounceAdmission(6501); admission.Enrollment <= 0 || admission.Report <= 0 {
		t.Errorf("suspended connections get the announcement %+v", admission)
	}
}

func TestConnectionsDoNotLengthenTheAnnouncement(t *testing.T) {
	server := startHoldingServer(t)
	server.meter.saturationBacklog = 1
	for index := range 2 {
		server.startRelay(t, index, false)
		<-server.responders
	}
	if admission := server.AnnounceAdmission(1); admission != nil {
		t.Errorf("1 relay gets the announcement %+v beside 2 connections", admission)
	}
}

func TestTimeRequestAndReportShareOneResumption(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.stallInterval = transporttest.Timeout })
	client, _, prefaces := server.startRelay(t, 0, false)
	<-prefaces
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, server.peer, &protocol.TimeRequest{}, transporttest.Timeout)).Err)
	time.Sleep(100 * time.Millisecond)
	if server.countSuspended() > 0 || server.uploadSlots.TryAcquire(maxUploadCount) || server.meter.busyCount.Load() != 1 {
		t.Error("the connection has lost its socket or its upload slot before its report")
	}
	checkReportEcho(t, client, server.peer, transporttest.ReportVectorSize)
	waitUntil(t, "the connection is suspended", func() bool { return server.countSuspended() == 1 })
}

func TestHeldConnectionsMayQueueBeforeTheyAreSpread(t *testing.T) {
	for interval, expected := range map[time.Duration]time.Duration{50 * time.Microsecond: 0, 400 * time.Microsecond: 2*time.Second - maxQueueTime} {
		meter := capacityMeter{saturationBacklog: maxUploadCount, intervals: [workKindCount]float64{float64(interval), float64(interval)}}
		if admission := meter.announce(maxUploadCount+5000, false, getHandshakeInterval); admission.Enrollment != expected || admission.Report != expected {
			t.Errorf("with an interval of %s the announcement is %+v, expected delays of %s", interval, admission, expected)
		}
	}
}
