package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// minPollInterval keeps a faulty tally from making the relay poll in a loop.
	minPollInterval = 20 * time.Millisecond
	// idlePollTimeout and idleRetryLimit apply while the relay knows no schedule.
	idlePollTimeout, idleRetryLimit = 2 * time.Minute, time.Minute
)

// refreshStatuses makes the relay ask for the status again, without waiting for the tally's next change.
func (r *Relay) refreshStatuses() {
	for _, l := range r.links {
		l.isStatusStale = true
	}
}

// listHeldRounds marks the rounds that the relay does not expect to report. In batch mode it marks none, because the time of
// a source's failure would show when the relay had events.
func (r *Relay) listHeldRounds(l *link) (held []protocol.HeldRound) {
	for _, round := range r.listRounds(l) {
		hasGivenUp := r.options.SourceMode == ContinuousMode &&
			(round.Phase.isGivenUp() || round.Phase.isCounting() && r.explainMissingTicks(round, r.env.Now()) != "")
		held = append(held, protocol.HeldRound{Round: round.ID, Descriptor: round.Digest, HasGivenUp: hasGivenUp})
	}
	return held
}

// requestNews keeps a long poll running at the node in use, and probes it if the poll's request or answer is outdated.
func (r *Relay) requestNews(l *link, alarm *node.Alarm) {
	if !alarm.HasElapsed(l.answeredAt, minPollInterval) {
		return
	}
	if l.poll == nil {
		l.poll = r.requestStatus(l, l.address, l.token, func(request *protocol.StatusRequest, _ error) bool {
			if l.poll != request {
				return false
			}
			l.poll = nil
			return true
		})
	}
	if l.isStatusStale || !slices.Equal(l.heldRounds, r.listHeldRounds(l)) {
		r.probeNode(l, l.address)
	}
}

// probeNode makes a node the one in use if it is the first to answer, or if it is the preferred one, answers in time and
// no request would have to be repeated.
func (r *Relay) probeNode(l *link, address string) {
	if _, isRunning := l.probes[address]; isRunning {
		return
	}
	sentAt := r.env.GetUptime()
	l.probes[address], l.isStatusStale = r.env.Now(), false
	r.requestStatus(l, address, 0, func(_ *protocol.StatusRequest, err error) bool {
		delete(l.probes, address)
		roundTrip := r.env.GetUptime() - sentAt
		_, isWaiting := r.findPendingRequest(l)
		isBetter := address == r.listAddresses(l, r.findOldestRound(l))[0] && roundTrip < l.computeProbeTimeout() && !isWaiting
		if err != nil && l.address == "" {
			r.delaySearch(l, err)
		} else if err == nil && (l.address == "" || l.address == address || isBetter) {
			l.address, l.roundTrip, l.lastError = address, roundTrip, nil
		}
		return true
	})
}

// requestStatus calls finish with the outcome, and applies it if finish returns true and address is that of the node in use.
func (r *Relay) requestStatus(l *link, address string, token uint64, finish func(*protocol.StatusRequest, error) bool) *protocol.StatusRequest {
	l.heldRounds = r.listHeldRounds(l)
	request := &protocol.StatusRequest{Token: token, Rounds: l.heldRounds, Network: r.chain.Latest().Digest()}
	timeout, sentAt := idlePollTimeout, r.env.GetUptime()
	if round := r.findOldestRound(l); round != nil {
		timeout = round.computeRequestTimeout()
		// The tally's status changes at least once per round.
		if token != 0 {
			timeout = max(2*round.Measurement.Schedule.RoundDuration, timeout)
		}
	}
	node.Request(r.env, l.At(address), request, timeout, func(status *protocol.Status, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		switch {
		case r.isStopped || !finish(request, err) || address != l.address:
		case err != nil:
			r.leaveNode(l, err)
		default:
			r.clock.recordCollectorTime(status.Time, sentAt, r.env.GetUptime())
			r.applyStatus(l, status)
		}
	})
	return request
}

func (r *Relay) applyStatus(l *link, status *protocol.Status) {
	if status.Incarnation != l.incarnation {
		l.poll = nil
	}
	l.token, l.incarnation, l.answeredAt, l.awaitsApproval = status.Token, status.Incarnation, r.observeClock(), status.AwaitsApproval
	isChanged := r.adoptSuccessors(status.Successors)
	if status.Membership.Supersedes(r.memberships[l.PublicKey]) && status.Membership.Verify(l.PublicKey) == nil {
		r.memberships[l.PublicKey], isChanged = status.Membership, true
	}
	for _, roundStatus := range status.Rounds {
		switch round := r.findRound(int64(roundStatus.Round)); {
		case round == nil || round.Network.Tally.PublicKey != l.PublicKey:
		case !roundStatus.Closed:
			if r.chooseAddress(l, round) == l.address {
				r.applyRoundStatus(round, roundStatus, status.Incarnation)
			}
		case l.answeredAt.Before(round.Times.EndTime()):
			r.giveUp(round, roundRejected, "the collectors have closed it")
		default:
			r.dropRounds(func(other *roundState) bool { return other == round })
		}
	}
	if r.adoptDescriptors(status.Descriptors, status.Roles) || isChanged {
		r.saveSchedule()
	}
}

// applyRoundStatus spares the relay what the tally has, and makes it repeat what a restarted or replaced node lacks.
func (r *Relay) applyRoundStatus(round *roundState, status protocol.RoundStatus, incarnation uint64) {
	round.submission.needsEnrollment = status.NeedsEnrollment
	switch {
	case status.Reported:
		r.confirmReport(round)
	case status.Conflicted:
		r.giveUp(round, chainRefused, conflictReason)
		round.applyTransition(conflictConfirmed)
	case round.submission.confirmedBy != incarnation:
		round.applyTransition(confirmationLost)
	}
}
