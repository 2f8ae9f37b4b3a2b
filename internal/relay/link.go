package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// minPollInterval keeps a faulty tally from making the relay poll in a loop.
	minPollInterval = 20 * time.Millisecond
	// idleTimeout and idleRetryLimit apply while the relay knows no schedule.
	idleTimeout    = 2 * time.Minute
	idleRetryLimit = time.Minute
	// minReportTimeout keeps a short grace period from cutting off an upload that is making progress.
	minReportTimeout = 30 * time.Second
)

// link is the relay's long poll at one tally. There are two only while the tally's key changes.
type link struct {
	network.Collector
	retry node.Retry
	// token and incarnation are those of the latest status. token is zero after a failure.
	token, incarnation uint64
	// The next poll follows lastPoll by pollDelay, and by minPollInterval at least.
	lastPoll  time.Time
	pollDelay time.Duration
	// pollUptime is the relay's uptime just before the poll that is running.
	pollUptime time.Duration
	// refused holds the descriptors of the latest status that did not verify. The tally repeats them only with its
	// next change, which may be a round later, so they are verified again when a network file is installed.
	refused []protocol.SignedDescriptor
}

// updateChain extends the installed chain by the successors that continue it with every endorsement.
func (r *Relay) updateChain() {
	if settings := r.env.GetSettings(); settings != r.settings {
		received := r.successors
		r.settings, r.chain, r.successors = settings, settings.Chain, nil
		r.adoptSuccessors(received)
		for _, l := range r.links {
			if r.adoptDescriptors(l, l.refused) {
				r.saveSchedule()
			}
		}
	}
}

func (r *Relay) adoptSuccessors(successors []*network.Generation) (isChanged bool) {
	for _, successor := range successors {
		if successor == nil || successor.VerifyEndorsements(r.chain.Latest()) != nil {
			continue
		}
		if extended, err := r.chain.Append(successor); err == nil {
			r.chain, r.successors, isChanged = extended, append(r.successors, successor), true
			r.env.Logger.Info("following a successor network", "start", protocol.RoundID(successor.Start))
		}
	}
	return isChanged
}

// updateLinks keeps one link to the tally of each generation that has a round here or still to come.
func (r *Relay) updateLinks(now time.Time) {
	oldest := now.Unix()
	if len(r.rounds) > 0 {
		oldest = min(oldest, int64(r.rounds[0].ID))
	}
	generations := r.chain[slices.Index(r.chain, r.chain.At(oldest)):]
	r.links = slices.DeleteFunc(r.links, func(l *link) bool {
		return !slices.ContainsFunc(generations, func(generation *network.Generation) bool { return generation.Tally.PublicKey == l.PublicKey })
	})
	for _, generation := range generations {
		if l := r.findLink(generation); l != nil {
			l.Collector = generation.Tally
		} else {
			r.links = append(r.links, &link{Collector: generation.Tally})
		}
	}
}

func (r *Relay) findLink(generation *network.Generation) *link {
	if index := slices.IndexFunc(r.links, func(l *link) bool { return l.PublicKey == generation.Tally.PublicKey }); index >= 0 {
		return r.links[index]
	}
	return nil
}

func (round *roundState) computeReportTimeout() time.Duration {
	return max(round.Measurement.Schedule.ReportGrace, minReportTimeout)
}

// computeHoldTimeout bounds a request that the tally holds. Its status changes at least once per round.
func (round *roundState) computeHoldTimeout() time.Duration {
	return max(2*round.Measurement.Schedule.RoundDuration, minReportTimeout)
}

func (r *Relay) pollStatus(l *link, alarm *node.Alarm) {
	if l.retry.IsRunning() || !alarm.HasElapsed(l.lastPoll, max(l.pollDelay, minPollInterval)) || !l.retry.Begin(alarm) {
		return
	}
	request := &protocol.StatusRequest{Token: l.token, Network: r.chain.Latest().Digest()}
	timeout, retryLimit := idleTimeout, idleRetryLimit
	for _, round := range r.rounds {
		if round.Network.Tally.PublicKey == l.PublicKey {
			request.Rounds = append(request.Rounds, protocol.HeldRound{Round: round.ID, Descriptor: round.Digest})
			timeout, retryLimit = round.computeHoldTimeout(), min(retryLimit, round.computeRetryLimit())
			// After a failure the tally does not hold the poll, and every enrollment and report waits for its answer.
			if l.retry.LastError != nil {
				timeout = round.computeReportTimeout()
			}
		}
	}
	l.lastPoll, l.pollDelay = alarm.Now, 0
	node.Request(r.env, l.Collector, request, timeout, func(status *protocol.Status, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if err != nil && l.retry.LastError == nil && !r.isStopped {
			r.env.Logger.Warn("the tally is unreachable", "address", l.Address, "error", err)
		}
		// Without a token the next poll is answered at once, which shows when the tally is back.
		l.token = 0
		l.retry.End(r.env, err, retryLimit)
		if err != nil {
			r.delayReconnection(l)
		}
		if err == nil && !r.isStopped {
			l.token, l.incarnation = status.Token, status.Incarnation
			r.applyStatus(l, status)
		}
	})
}

func (r *Relay) applyStatus(l *link, status *protocol.Status) {
	r.recordTallyTime(l, time.UnixMilli(status.Time))
	isChanged := r.adoptSuccessors(status.Successors)
	for _, roundStatus := range status.Rounds {
		round := r.findRound(int64(roundStatus.Round))
		if round == nil || round.Network.Tally.PublicKey != l.PublicKey {
			continue
		}
		if !roundStatus.Closed {
			r.clearDowntimes(round, time.UnixMilli(status.Time))
			round.submission.forgetIfLost(status.Incarnation, roundStatus)
			r.contradictOtherRuns(round, roundStatus.Enrollments)
		} else if r.env.Now().Before(round.Times.EndTime()) {
			r.exclude(round, "the collectors have aborted the round")
		} else {
			r.dropRounds(func(other *roundState) bool { return other == round })
		}
	}
	for _, roles := range status.Roles {
		r.roles = roles
	}
	if r.adoptDescriptors(l, status.Descriptors) || isChanged {
		r.saveSchedule()
	}
}

func (r *Relay) adoptDescriptors(l *link, descriptors []protocol.SignedDescriptor) (isChanged bool) {
	l.refused = nil
	for _, signed := range descriptors {
		described, err := protocol.VerifyDescriptor(r.chain, signed)
		if err != nil {
			l.refused = append(l.refused, signed)
			r.env.Logger.Error("refusing a descriptor", "error", err)
		} else if r.adoptDescriptor(described) {
			isChanged = true
		}
		r.descriptorError = err
	}
	// A crash before the next periodic checkpoint would cost the round, and a pause can delay that one.
	if isChanged && r.options.CheckpointInterval > 0 {
		r.writePeriodicCheckpoint()
	}
	return isChanged
}
