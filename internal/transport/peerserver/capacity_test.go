package peerserver

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

func TestHeldConnectionsAreNotSpread(t *testing.T) {
	server, _ := startServer(t, transporttest.EchoUnlessStatus, func(l *limits) { l.maxHeldConnections = 6500 })
	if admission := server.AnnounceAdmission(server.limits.maxQueuedConnections / 2); admission != nil {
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
	server := startHoldingServer(t, func(l *limits) { l.maxQueuedConnections = 2 })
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
	if server.countSuspended() > 0 {
		t.Error("the connection has lost its socket before its report")
	}
	checkReportEcho(t, client, server.peer, transporttest.ReportVectorSize)
	waitUntil(t, "the connection is suspended", func() bool { return server.countSuspended() == 1 })
}
