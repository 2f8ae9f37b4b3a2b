package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

// The first round closes at second 75, and the daemon stops at second 80.
func TestLastAckShowsWhetherAClosedRoundHadTheReport(t *testing.T) {
	refuseReports := func(f *fixture, _ *daemon) {
		f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	}
	for name, test := range map[string]struct {
		run       func(*fixture, *daemon)
		isCounted bool
	}{
		"confirmed report": {func(*fixture, *daemon) {}, true},
		"confirmed report, and a relay that is down until the round has closed": {func(f *fixture, _ *daemon) {
			f.advanceTo(65)
			f.stopRelay()
			f.tally.closeRound(roundID)
			f.startRelay()
		}, true},
		"round that is lost after its last frame": {func(f *fixture, _ *daemon) {
			f.isCutOff = true
			f.advanceTo(58)
			hidden := f.startDaemon(omitRunFile, (*daemon).disconnect)
			hidden.stop()
			f.advanceTo(62)
			hidden.isDisconnected, f.isCutOff = false, false
		}, false},
		"unconfirmed report": {refuseReports, false},
		"unconfirmed report, and a restart": {func(f *fixture, d *daemon) {
			refuseReports(f, d)
			f.advanceTo(65)
			f.restartCleanly()
		}, false},
		"restart after the round has closed": {func(f *fixture, d *daemon) {
			refuseReports(f, d)
			f.advanceTo(70)
			f.tally.closeRound(roundID)
			f.advanceBy(time.Second / 2)
			f.restartCleanly()
		}, false},
		"daemon that is reconnecting when the round closes": {func(f *fixture, d *daemon) {
			refuseReports(f, d)
			f.advanceTo(70)
			d.disconnect()
			f.tally.closeRound(roundID)
			f.advanceBy(time.Second / 2)
			d.isDisconnected = false
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			d := f.startDaemon()
			f.advanceTo(57)
			test.run(f, d)
			f.advanceTo(75)
			f.tally.closeRound(roundID)
			f.advanceTo(80)
			f.requireRevocation(d, !test.isCounted)
		})
	}
}

func TestRejectionOfARepeatedReportRevokesOnlyAnOpenRound(t *testing.T) {
	for name, isClosed := range map[string]bool{"round with a result": true, "open round": false} {
		t.Run(name, func(t *testing.T) {
			f := newReportedFixture(t)
			d := f.daemons[0]
			tallyNode := f.tally.nodes[0]
			clear(f.tally.reports)
			// A restart of the node would cause the repetition too, but after a random backoff.
			f.tally.news.Rounds = []protocol.RoundStatus{{Round: roundID, NeedsReport: true}}
			f.tally.news.Token = f.tally.news.Token + 1
			// The repeated report is answered before the round is overdue, from when the relay probes.
			tallyNode.reportLatency = time.Second
			f.advanceTo(69.9)
			f.requireHealth("reporting")
			if isClosed {
				// The token does not change, so the rejection precedes the answer to the long poll.
				f.tally.closed = append(f.tally.closed, roundID)
			}
			tallyNode.reportRefusal = protocol.Refuse(protocol.Rejected, "the included set is fixed")
			f.advanceTo(80)
			f.requireRevocation(d, !isClosed)
			if ids := f.listStoredReports(); len(ids) > 0 {
				t.Errorf("the relay has kept the reports %v, expected none", ids)
			}
		})
	}
}

func TestRelayRevokesARoundExactlyIfItsResultLacksTheReport(t *testing.T) {
	refuseReports := func(f *fixture) {
		f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	}
	// Each function runs from second 57 until the round has its result.
	for name, run := range map[string]func(*fixture){
		"confirmed report": func(f *fixture) { f.advanceTo(70) },
		"unconfirmed report": func(f *fixture) {
			refuseReports(f)
			f.advanceTo(70)
		},
		"unconfirmed report and a restart": func(f *fixture) {
			refuseReports(f)
			f.advanceTo(70)
			f.restartCleanly()
		},
		"rejection before the status": func(f *fixture) {
			tallyNode := f.tally.nodes[0]
			tallyNode.reportLatency = time.Second
			tallyNode.reportRefusal = protocol.Refuse(protocol.Rejected, "the included set is fixed")
			for countRequests[protocol.Report](tallyNode) == 0 && f.now.Before(f.rounds[0].GetReportDeadline()) {
				f.advanceBy(timeStep)
			}
		},
	} {
		for _, inclusion := range []string{"own report", "report of a copy", "no report"} {
			t.Run(name+"/"+inclusion, func(t *testing.T) {
				f := newDescribedFixture(t, oneSource)
				d := f.startDaemon()
				f.advanceTo(57)
				run(f)
				chain := f.tally.chains[roundID]
				enrollment := map[string]codec.Digest{"own report": chain[len(chain)-1], "report of a copy": {1}}[inclusion]
				f.tally.closed = []protocol.RoundID{roundID}
				f.tally.includedEnrollments = map[protocol.RoundID]codec.Digest{roundID: enrollment}
				f.advanceTo(75)
				f.tally.news.Token++
				f.advanceTo(80)
				f.requireRevocation(d, inclusion != "own report")
			})
		}
	}
}

// publishFirstRound gives the first round a result, with or without the relay's report.
func (f *fixture) publishFirstRound(isIncluded bool) {
	f.tally.includedEnrollments = map[protocol.RoundID]codec.Digest{roundID: {}}
	if chain := f.tally.chains[roundID]; isIncluded {
		f.tally.includedEnrollments[roundID] = chain[len(chain)-1]
	}
	f.tally.closeRound(roundID)
}

// requireRevocation stops d, and compares its last ack.
func (f *fixture) requireRevocation(d *daemon, expected bool) {
	f.t.Helper()
	d.stop()
	if f.advanceTo(f.now.Sub(roundID.Time()).Seconds() + 5); !d.hasEnded || findReply[stream.Ack](d.replies).Revoked != expected {
		f.t.Errorf("the last ack is %+v and the daemon has ended: %t, expected a revocation: %t", findReply[stream.Ack](d.replies), d.hasEnded, expected)
	}
}

func TestRelayThatIsCutOffUntilTheExpiryGoesByTheResult(t *testing.T) {
	for _, isIncluded := range []bool{false, true} {
		f := newDescribedFixture(t, oneSource)
		d := f.startDaemon()
		if isIncluded {
			f.tally.nodes[0].reportLatency = time.Hour
		}
		f.advanceTo(70)
		f.isCutOff = true
		f.publishFirstRound(isIncluded)
		expirySecond := f.rounds[0].Times.GetExpiryTime().Sub(roundID.Time()).Seconds()
		f.advanceTo(expirySecond + 1)
		f.isCutOff = false
		f.tally.nodes[0].reportLatency = 0
		f.advanceTo(expirySecond + 15)
		f.requireRevocation(d, !isIncluded)
	}
}

func TestRelayWithoutAStatusRevokesAnUnconfirmedRoundFromItsExpiry(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	d := f.startDaemon()
	f.tally.nodes[0].reportLatency = time.Hour
	times := f.rounds[0].Times
	f.advanceTo(float64(times.Expiry-startSecond) - 0.5)
	f.isCutOff = true
	f.advanceTo(float64(times.Expiry - startSecond))
	f.requireRevocation(d, true)
	f.advanceTo(times.GetInclusionCutoff().Sub(roundID.Time()).Seconds())
	if slices.Contains(f.listStoredReports(), roundID) {
		t.Error("the relay has kept its report beyond the cutoff")
	}
}

func TestResultOverridesARefusedOrUnverifiedPhase(t *testing.T) {
	// Each function runs from an unverified seal until the tally has taken the report, and the relay is in that phase.
	for name, run := range map[string]func(*fixture){
		"refused": func(f *fixture) {
			f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Conflict, "a copy has counted")
			f.isCutOff = false
			f.advanceTo(80)
			f.requireHealth("given up")
		},
		"unverified": func(f *fixture) {
			f.isDiskFull, f.isCutOff = true, false
			if f.advanceTo(80); !f.readReport(0).IsAllocated() {
				f.t.Fatal("the tally has no report")
			}
			f.isDiskFull, f.isCutOff = false, true
			f.startRelay()
			f.advanceTo(81)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isIncluded := range []bool{false, true} {
				f, _ := newUnverifiedFixture(t)
				run(f)
				f.publishFirstRound(isIncluded)
				f.isCutOff = false
				f.advanceTo(100)
				f.requireRevocation(f.daemons[0], !isIncluded)
			}
		})
	}
}
