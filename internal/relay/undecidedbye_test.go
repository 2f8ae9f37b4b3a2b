package relay_test

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func (d *daemon) isUndecided() bool {
	bye := findReply[tick.Bye](d)
	return d.hasEnded && findReply[tick.Ack](d).Counted && !bye.Counted && !bye.IsRevocation
}

// repeatGoodbye asks for the last tick's acknowledgment and the bye again, as the clients' batch jobs do.
func (d *daemon) repeatGoodbye() {
	d.session.Close()
	d.hello.Acknowledged, d.hello.Received, d.hasEnded, d.replies = d.open-1, d.open, false, nil
	d.session = d.machine.connectSource(formatLine(d.hello) + goodbye)
}

func TestRepeatedGoodbyeOfABatchIsCountedExactlyIfItIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		batchSecond, daemonSecond float64
		expected                  int64
	}{
		"first daemon":      {0, 1, 159},
		"late first daemon": {0, 3, noReport},
		"restart":           {30, 31, 159},
		"last stop":         {30, 55, noReport},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, relay.ContinuousMode)
			if f.useTimedDaemons(); test.batchSecond > 0 {
				d := f.startDaemon()
				f.advanceTo(test.batchSecond)
				d.stop()
			}
			f.advanceTo(test.batchSecond)
			batch := f.sendBatch(100)
			if !batch.isUndecided() {
				t.Fatalf("the replies are %+v, expected a counted ack and an uncounted bye", batch.replies)
			}
			for second := test.batchSecond; second < 59; second += 0.25 {
				if f.advanceTo(second); second == test.daemonSecond {
					f.startDaemon()
				}
				if batch.isUndecided() {
					batch.repeatGoodbye()
				}
			}
			if !batch.hasEnded || batch.isUndecided() || findReply[tick.Bye](batch).Counted != (test.expected != noReport) {
				t.Errorf("the last replies are %+v, expected a final bye for the count %d", batch.replies, test.expected)
			}
			f.requireCounts(test.expected, 60)
		})
	}
}

func TestSealWaitsForTheRepeatedGoodbyeOfABatch(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	first := f.startDaemon()
	f.advanceTo(57.7)
	first.stop()
	second := f.startDaemon()
	second.disconnect()
	f.advanceTo(59.5)
	if batch := f.sendBatch(100); !batch.isUndecided() {
		t.Fatalf("the replies are %+v, expected a counted ack and an uncounted bye", batch.replies)
	}
	second.isDisconnected = false
	if f.advanceTo(60.5); f.readReport(0).IsAllocated() {
		t.Error("the relay has reported within the reconnection delay of an undecided bye")
	}
	f.requireCounts(160)
}

func TestBatchRepeatsItsGoodbyeAfterItsRoundHasClosed(t *testing.T) {
	f := newDescribedFixture(t, relay.ContinuousMode)
	f.useTimedDaemons()
	f.advanceTo(0)
	batch := f.sendBatch(100)
	f.advanceTo(1)
	f.startDaemon()
	f.requireCounts(159)
	f.publishFirstRound(true)
	f.advanceTo(75)
	batch.repeatGoodbye()
	if f.advanceTo(80); !batch.hasEnded {
		t.Fatalf("the replies are %+v, expected a bye", batch.replies)
	}
	var violation error
	if bye := findReply[tick.Bye](batch); !bye.Counted {
		violation = fmt.Errorf("the bye of a published batch is %+v", bye)
	}
	knownissue.ExpectFailure(t, "undecided-batch-fails-and-counts", violation)
}
