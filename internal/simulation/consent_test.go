package simulation

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (s *simulator) recordCommitments(r *relayIdentity, status *protocol.Status) {
	for _, shown := range status.Rounds {
		if round := s.observations.findRound(shown.Round); shown.Commitment != (protocol.Commitment{}) {
			round.firstShownAt[shown.Commitment] = cmp.Or(round.firstShownAt[shown.Commitment], s.now)
			round.latestCommitment = shown.Commitment
			if !slices.Contains(round.commitments[r], shown.Commitment) {
				round.commitments[r] = append(round.commitments[r], shown.Commitment)
			}
		}
	}
}

// canConsent reports whether a relay has kept a round since it got the descriptor, was available between from and to, and has been
// shown no commitment that the tally has forgotten.
func (s *simulator) canConsent(r *relayIdentity, round *observedRound, from, to time.Duration) bool {
	_, end, _ := round.getTimes()
	intervals := r.listIntervals()
	deliveredAt, isDelivered := s.observations.deliveries[delivery{r.host, round.Digest}]
	if !isDelivered || deliveredAt > end-2*maxClockSkew || intervals.overlaps(unavailable, from, to) ||
		intervals.overlaps(stateReverted|clockWrong, deliveredAt, to) {
		return false
	}
	for _, loss := range intervals.filter(stateLost, deliveredAt, to) {
		// A crash has no duration, and leaves the record of consents.
		if loss.to > loss.from {
			return false
		}
	}
	return s.hasKeptState(round) || !slices.ContainsFunc(round.commitments[r], func(shown protocol.Commitment) bool { return shown != round.latestCommitment })
}

// mayLackConsents reports whether too few relays could consent before the expiry, and also when the tally first asked them,
// unless a collector or the network had a fault then.
func (s *simulator) mayLackConsents(round *observedRound) bool {
	_, _, expiry := round.getTimes()
	if shownAt, isShown := round.firstShownAt[round.latestCommitment]; isShown {
		from, to := shownAt-reportTime, shownAt+propagationDelay
		hasFault := slices.ContainsFunc(s.intervals.filter(anyEffect, from, to), func(interval *faultInterval) bool { return interval.relay == nil })
		if !hasFault && to < expiry && !s.lacksConsentsBetween(round, from, to) {
			return false
		}
	}
	return s.lacksConsentsBetween(round, expiry-2*s.schedule.ReportGrace, expiry)
}

// lacksConsentsBetween reports whether the relays that can consent are no quorum, and lack one that has sent a report.
func (s *simulator) lacksConsentsBetween(round *observedRound, from, to time.Duration) bool {
	thresholds, err := round.GetThresholds(round.roster.Roster)
	assert.RequireNoError(s.t, err)
	all := thresholds[0]
	consentCount := 0
	for _, r := range s.relays {
		if round.roster.HasRelay(r.key.Public()) && s.canConsent(r, round, from, to) {
			consentCount++
		}
	}
	isQuorum := 2*consentCount > all.ListedCount+all.ColludingCount && consentCount > all.ListedCount+all.ColludingCount-all.MinIncludedCount
	return !isQuorum && slices.ContainsFunc(s.observations.reports, func(report sentReport) bool {
		return report.Round == round.ID && !s.canConsent(report.relay, round, from, to)
	})
}

// checkConsentReason requires that a round which lacks consents says so, if the collectors were there to observe its expiry.
func (s *simulator) checkConsentReason(round *observedRound) {
	start, _, expiry := round.getTimes()
	if s.hasOutage(start, expiry-s.schedule.ReportGrace, expiry+propagationDelay) {
		return
	}
	var reasons []string
	for _, h := range s.hosts {
		if h.role == relayRole || h.process == nil || h.process.ledger.Get(round.ID) == nil {
			continue
		}
		reason := h.process.ledger.BuildRoundInfo(h.process.ledger.Get(round.ID)).Reason
		if strings.Contains(reason, "; consents: ") {
			return
		}
		reasons = append(reasons, reason)
	}
	s.reportViolation("true reason", "%s has the reasons %q, expected that consents are missing", round, slices.Compact(reasons))
}

// Of 7 relays, 5 must be included and 5 are a quorum. Each fault follows the confirmation of the reports.
func TestRelaysThatFailAfterTheirReportsConsentOnTheirReturn(t *testing.T) {
	const downtime = 15 * time.Second
	for name, test := range map[string]struct {
		inject      func(*host)
		isPublished bool
	}{
		"clean stop": {func(h *host) { h.stop(downtime, true) }, true},
		"crash":      {func(h *host) { h.stop(downtime, false) }, true},
		"pause":      {func(h *host) { h.pause(downtime) }, true},
		"partition":  {func(h *host) { h.isolate(downtime) }, true},
		"wipe":       {func(h *host) { h.wipeDisk(downtime) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			var returnedAt time.Duration
			plan := func(s *simulator) {
				s.setHorizon(1)
				failedAt := s.schedule.RoundDuration + s.schedule.ReportGrace/2
				returnedAt = failedAt + downtime
				s.faultHorizon = returnedAt
				s.runAt(failedAt, func() {
					s.relays[0].host.wipeDisk(downtime)
					s.relays[1].host.wipeDisk(downtime)
					test.inject(s.relays[2].host)
				})
			}
			network := layout{relayCount: 7, nodeCounts: []int{1, 1, 1}, schedule: measurement.Schedule{
				RoundDuration: 16 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 32 * time.Second, MaxSourceGap: 2 * time.Second,
			}}
			s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "consent", layout: &network, plan: plan}})
			round := s.observations.rounds[0]
			if s.violation != "" || (round.result != nil) != test.isPublished || s.mayLackConsents(round) == test.isPublished {
				t.Fatalf("%s has the result %v and the violation %q, expected isPublished = %t", round, round.result, s.violation, test.isPublished)
			}
			if test.isPublished && (round.publishedAt < returnedAt || len(round.result.Proposal.ListEnrollments()) != len(s.relays)) {
				t.Errorf("%s is published at %s with %v, expected all relays after %s", round, round.publishedAt, round.result.Proposal.Inclusions, returnedAt)
			}
		})
	}
}

// Keeper 0 returns after the deadlines of two rounds, which then both await the consent of relays that pause after their reports.
func TestRoundsThatAwaitConsentsShareOneRequestRate(t *testing.T) {
	// One poll of four siblings in each of the two rounds can fall on both ends of a second.
	const maxRequestCount = 100 + 2*4
	const returnTime = 38 * time.Second
	for _, nodeCount := range []int{3, 5} {
		var requestTimes []time.Duration
		confirmedRounds, polledRounds := map[*host]int{}, map[protocol.RoundID]bool{}
		plan := func(s *simulator) {
			s.setHorizon(3)
			s.runAt(13*time.Second, func() { s.collectors[1].nodes[0].stop(20*time.Second, false) })
			s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) bool {
				// A pause before both confirmations would delay one round's polls until the relays return.
				if _, isConfirmation := response.(*protocol.Confirmation); isConfirmation && s.now < returnTime {
					if report, isReport := c.request.(*protocol.Report); isReport {
						confirmedRounds[c.caller.host] |= 1 << (convertTick(report.Round) / s.schedule.RoundDuration)
						if confirmedRounds[c.caller.host] == 0b11 {
							s.runAfter(0, func() { c.caller.pause(returnTime - s.now) })
						}
					}
				}
				if request, isConsent := c.request.(*protocol.ConsentRequest); isConsent && response == nil && c.caller.host == s.collectors[0].nodes[0] {
					requestTimes = append(requestTimes, s.now)
					if s.now < returnTime-time.Second {
						polledRounds[request.Round] = true
					}
				}
				return false
			})
		}
		s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "consent rate", layout: newSmallLayout(nodeCount, 1, 1), plan: plan}})
		if rounds := s.observations.rounds; s.violation != "" || rounds[0].result == nil || rounds[1].result == nil {
			t.Fatalf("with %d nodes the violation is %q, expected none and the results of two rounds", nodeCount, s.violation)
		}
		if len(polledRounds) != 2 {
			t.Fatalf("node 0 of %d polls for %d rounds a second before the relays return, expected 2", nodeCount, len(polledRounds))
		}
		peakCount := 0
		for index, sentAt := range requestTimes {
			endIndex, _ := slices.BinarySearch(requestTimes, sentAt+time.Second)
			peakCount = max(peakCount, endIndex-index)
		}
		if peakCount < maxRequestCount/2 || peakCount > maxRequestCount {
			t.Errorf("node 0 of %d sends up to %d requests for consents per second, expected %d to %d", nodeCount, peakCount, maxRequestCount/2, maxRequestCount)
		}
	}
}
