package tally

import (
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// diskCheckName is the file that an idle node of a replicated tally rewrites, so that a stalled disk shows before the
	// round needs it.
	diskCheckName = "disk-check"
)

// outageDetector finds the times in which this node runs and reaches its peers, but can take no report.
// Its times are uptimes.
type outageDetector struct {
	store          *node.MonitoredStore
	isCheckingDisk atomic.Bool
	// lastRequest is when the latest request of a relay or of another collector arrived.
	lastRequest atomic.Int64
	// lastOutage is when the latest outage was last seen, or 0 for the one that ended with the start. The tally's mutex
	// guards it.
	lastOutage time.Duration
}

// findStorageStall returns how long a write has been running, and whether that exceeds its timeout. It takes no lock that
// a write may hold.
func (d *outageDetector) findStorageStall() (_ time.Duration, isStalled bool) {
	return d.store.FindStall()
}

func (t *Tally) stepOutageDetector(timing ledger.Timing) {
	d := &t.outages
	uptime := t.env.GetUptime()
	d.store.SetTimeout(timing.SyncTimeout)
	// Keepers poll once per SyncInterval, and a relay asks again when its status request has been held for SyncTimeout.
	isUnreachable := uptime-time.Duration(d.lastRequest.Load()) > timing.SyncTimeout+timing.SyncInterval+heartbeatInterval
	if _, isStalled := d.findStorageStall(); isStalled || isUnreachable {
		d.lastOutage = uptime
	}
	if _, idleDuration := d.store.GetDurations(); idleDuration >= timing.SyncTimeout && len(t.listSiblings()) > 0 && d.isCheckingDisk.CompareAndSwap(false, true) {
		t.env.Go(func() {
			t.env.SaveOrExit(diskCheckName, true)
			d.isCheckingDisk.Store(false)
		})
	}
}

// getReturnTime returns when this node started, or its disk or its inbound connections last worked again. The caller holds
// the mutex.
func (t *Tally) getReturnTime() time.Time {
	return t.env.Now().Add(t.outages.lastOutage - t.env.GetUptime())
}

// refuseIfStalled returns the answer of a node whose disk has stalled, or nil. Such a node fails its polls like one that is
// down, so collectors report it and relays leave it. Relays stay with a node that has no sibling.
func (t *Tally) refuseIfStalled(request protocol.Message) *protocol.Refusal {
	duration, isStalled := t.outages.findStorageStall()
	if _, isPoll := request.(*protocol.SyncRequest); !isStalled || !isPoll && len(t.listSiblings()) == 0 {
		return nil
	}
	return protocol.Refuse(protocol.Unavailable, "a read or write of this node's disk has not returned for %s", duration)
}
