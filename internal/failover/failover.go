// Package failover selects the one node of a tally to which a relay sends its requests, and paces the relay's dials.
//
// A request goes only to a node that has answered a probe, which a node does on arrival however long other requests take.
// So a busy node is told from a dead one without repeating a large request, and during an outage only probes dial.
// See journal/tally-failover.md.
package failover

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// A node that leaves a request unanswered for probeDelay gets a probe, and minProbeTimeout or more to answer it.
	probeDelay      = 600 * time.Millisecond
	minProbeTimeout = time.Second
	// A round trip above maxPathRoundTrip shows a slow node, and says nothing of the others.
	maxPathRoundTrip = 300 * time.Millisecond
	// MaxDialInterval applies early in an outage. Later the interval is the outage's duration divided by outageDivisor.
	MaxDialInterval, outageDivisor = 1200 * time.Millisecond, 20
)

var errUnresponsive = errors.New("the node does not answer")

// ErrStalled is the cause for leaving a node after ComputeStallTimeout.
var ErrStalled = errors.New("the node leaves a request unconfirmed")

// Selector is the state of the selection. Its methods are not safe for concurrent use.
type Selector struct {
	Env *node.Environment
	plan
	// Address is that of the node in use. It is empty during a search.
	Address string
	// LastError is set from the failure of every address until the next answer.
	LastError error
	// Admission is the latest announcement of the node in use.
	Admission protocol.Admission
	// RetryLimit bounds the interval between dials in a long outage. In a short one the bound is twice as much. It is 0
	// until the first round, and outlasts the last, because the tally describes the next at notice that suits the schedule.
	RetryLimit time.Duration
	// HoldTime is that of the request that the node in use has not answered, or 0 unless that is one for a grant.
	HoldTime time.Duration
	// UrgentHeartbeatInterval, unless it is 0, bounds how long the node in use may be unresponsive. It also applies to a tally's only
	// node, since only a request shows that a connection has not survived a reboot.
	UrgentHeartbeatInterval time.Duration

	// extraTimeout follows the latest announcement of any node, and is at least lateAnswerFactor times answerDelay.
	extraTimeout time.Duration
	// answerDelay is the longest time by which an answer has been late since the relay was last idle.
	answerDelay time.Duration
	// probeDurations has the latest two probes, however they have ended, since the relay last awaited nothing.
	probeDurations [2]time.Duration
	// isIdle is that of the latest Step.
	isIdle bool
	// avoidsPreferred is set until the relay is idle if its preferred node runs, but has failed a request.
	avoidsPreferred bool
	// probes holds the start of the running probes, by address.
	probes map[string]time.Time
	// answeredAt is the time of the latest answer of any kind from the node in use.
	answeredAt, heartbeatAt time.Time
	// roundTrip is the shortest time in which the node in use has answered. A request in a burst takes far longer.
	roundTrip time.Duration
	// minRoundTrip is the same for any node. After a failover, roundTrip includes a handshake on a full link.
	minRoundTrip time.Duration
	// The search begins at the address with index searchStart. It probes the next once searchDelay has passed since searchedAt.
	searchStart, attemptCount int
	searchedAt                time.Time
	searchDelay               time.Duration
	// failedAt is the uptime at which LastError was set, so that a step of the wall clock does not count as a long outage.
	failedAt time.Duration
}

// getExtraTimeout returns what each wait for a node grows by. A relay without a request does not add to a burst.
func (s *Selector) getExtraTimeout() time.Duration {
	if s.isIdle {
		return 0
	}
	return s.extraTimeout
}

// computeBaseProbeTimeout grows with the round trip, so that a tally whose nodes are all slow is not searched.
func (s *Selector) computeBaseProbeTimeout() time.Duration {
	return minProbeTimeout + 4*min(s.roundTrip, time.Second)
}

// computeProbeTimeout includes queueTime, because on a suspended connection a probe waits for a socket, and burstDelay, because the relays
// of a node that is only busy would add their handshakes to the load.
func (s *Selector) computeProbeTimeout() time.Duration {
	return s.computeBaseProbeTimeout() + s.queueTime + s.burstDelay + s.getExtraTimeout()/2
}

// computeDialTime outlasts a handshake with one lost SYN. Its relay would otherwise give its shard a second proposer.
func (s *Selector) computeDialTime() time.Duration {
	duration := minProbeTimeout + s.spread + s.getExtraTimeout()/2
	if s.minRoundTrip <= maxPathRoundTrip {
		duration += 4 * s.minRoundTrip
	}
	return duration
}

// Step returns the addresses that are due for a probe. waitingSince is when a request was sent that the node in use has
// not answered, or zero. isIdle is set while the relay has no request to send.
func (s *Selector) Step(alarm *node.Alarm, waitingSince time.Time, isIdle bool) []string {
	addresses := s.addresses
	probedAt, isProbing := s.probes[s.Address]
	s.isIdle = isIdle
	if isIdle {
		s.answerDelay = 0
	}
	if isIdle && s.Address != "" && !isProbing && s.UrgentHeartbeatInterval == 0 {
		clear(s.probeDurations[:])
	}
	s.avoidsPreferred = s.avoidsPreferred && !isIdle
	s.closeSilentConnections(alarm)
	timeout := s.computeProbeTimeout()
	progressAt := s.GetProgressTime(s.Address, alarm.Now)
	if progressAt.After(s.answeredAt) {
		s.answeredAt = progressAt
	}
	if !waitingSince.IsZero() {
		// The queue has been draining since the request that the probe follows.
		timeout -= min(max(probedAt.Sub(waitingSince)-s.HoldTime, 0), s.queueTime)
	}
	if sentAt := cmp.Or(waitingSince, probedAt); isProbing && progressAt.After(sentAt) {
		// The probe travels behind a transfer. The longer that takes, the slower is the path, and the longer are its gaps.
		timeout += progressAt.Sub(sentAt) / 4
		probedAt = slices.MaxFunc([]time.Time{probedAt, progressAt}, time.Time.Compare)
	}
	if s.Address != "" && (!slices.Contains(addresses, s.Address) || len(addresses) > 1 && isProbing && s.pollNodeWait(alarm, probedAt, timeout)) {
		s.Leave(errUnresponsive)
	}
	switch {
	case s.Address == "":
		delay := s.searchDelay
		if isIdle && s.LastError != nil {
			// Handshakes bound the recovery from an outage, so the relays that have a request go first.
			delay += s.spread
		}
		// The delay can exceed the lead of a revision.
		if s.pollSearchWait(alarm, delay) || s.pollRevisionProbeTime(alarm, s.searchedAt) {
			// Each unanswered probe slows the search, in case the nodes are only busy.
			s.searchedAt, s.searchDelay = alarm.Now, s.computeDialTime()*time.Duration(len(s.probes)+1)
			// An address whose probe is still running takes no turn, or unresponsive nodes would delay the dial of one that is back.
			for range addresses {
				if address := s.takeSearchAddress(); !s.isProbing(address) {
					return []string{address}
				}
			}
		}
	// A probe would wait behind a status in transfer, and get another copy of its descriptors.
	case isProbing, waitingSince.IsZero() && !alarm.PollElapsed(progressAt, probeDelay):
	case s.UrgentHeartbeatInterval > 0 && waitingSince.IsZero() && s.pollNodeWait(alarm, s.answeredAt, s.UrgentHeartbeatInterval):
		return []string{s.Address}
	case len(addresses) == 1 && waitingSince.IsZero():
	case s.pollReturnTime(alarm):
		s.heartbeatAt = alarm.Now
		return addresses[:1]
	case !waitingSince.IsZero():
		delay := probeDelay + s.extraTimeout
		if s.HoldTime > 0 {
			delay = s.HoldTime + min(s.roundTrip, time.Second) + holdMargin
		}
		waitTime := s.answeredAt.Sub(waitingSince)
		interval := max(probeDelay+s.extraTimeout, min(waitTime, s.stallTimeout/4), min(waitTime/3, s.stallTimeout/2))
		if len(addresses) == 1 {
			// The relay can only replace its connection, which follows an unanswered probe.
			delay = max(delay, s.stallTimeout/2)
			interval = max(interval, s.stallTimeout/2)
		}
		// Probes would add to a burst, so they wait for half of its delay.
		delay += s.burstDelay / 2
		if s.pollNodeWait(alarm, waitingSince, delay) && s.pollNodeWait(alarm, s.answeredAt, interval) || len(addresses) > 1 && s.pollRevisionProbeTime(alarm, s.answeredAt) {
			return []string{s.Address}
		}
	// An unresponsive node would hold a long poll for ever. The heartbeat also finds the preferred node once it is back.
	case alarm.PollElapsed(s.answeredAt, s.heartbeatInterval),
		s.Address != addresses[0] && alarm.PollElapsed(s.heartbeatAt, s.heartbeatInterval),
		s.pollRevisionProbeTime(alarm, s.answeredAt):
		s.heartbeatAt = alarm.Now
		return []string{s.Address, addresses[0]}
	}
	return nil
}

// closeSilentConnections ends the connections that deliver nothing after a probe, so that the next probe dials. A proxy keeps such a
// connection open, and the timeouts of its calls would outlast the grace period. The timeout backs off after two slow probes in a row,
// because a node that is only saturated would get a handshake for each one.
func (s *Selector) closeSilentConnections(alarm *node.Alarm) {
	timeout := max(s.stallTimeout, minSilenceTimeout, silenceFactor*slices.Min(s.probeDurations[:]))
	for _, address := range s.addresses {
		if probedAt, isProbing := s.probes[address]; isProbing && s.stallTimeout > 0 && s.Env.CloseIfSilent != nil && alarm.PollElapsed(probedAt, timeout) {
			s.Env.CloseIfSilent(s.tally.WithAddress(address), timeout)
		}
	}
}

// pollReturnTime reports whether a relay in the queue of another node probes its preferred one. After restarts in turn, all relays
// would otherwise share one node's link. See journal/rolling-restarts.md.
func (s *Selector) pollReturnTime(alarm *node.Alarm) bool {
	preferred := s.addresses[0]
	isQueuedElsewhere := s.HoldTime > 0 && s.Address != preferred
	return isQueuedElsewhere && !s.avoidsPreferred && !s.isProbing(preferred) && alarm.PollElapsed(s.heartbeatAt, MaxDialInterval+s.spread+s.extraTimeout)
}

// ComputeLeaveTime bounds the time that the burst's delay, with the extra timeout that accompanies it, adds to a relay's turn to another node.
func ComputeLeaveTime(admission protocol.Admission, round *protocol.Round) time.Duration {
	return 3 * computeBurstDelay(admission, round)
}

// computeBurstDelay leaves a relay time to report at another node after any timeout.
func computeBurstDelay(admission protocol.Admission, round *protocol.Round) time.Duration {
	return min(max(admission.BurstDelay, 0), round.Measurement.Schedule.ReportGrace/4)
}

// ComputeSearchTime returns how much longer a relay takes to pass unresponsiveCount unresponsive nodes than to leave one.
// admission is what its node has announced.
func ComputeSearchTime(unresponsiveCount int, admission protocol.Admission, round *protocol.Round) time.Duration {
	return (minProbeTimeout + computeSpread(admission, round)) * time.Duration(max(unresponsiveCount*(unresponsiveCount+1)/2-1, 0))
}

// computeSpread is at most a quarter of the grace period, which is what the tally leaves relays after a late outage.
func computeSpread(admission protocol.Admission, round *protocol.Round) time.Duration {
	return min(max(admission.Reconnection, 0), round.Measurement.Schedule.ReportGrace/4)
}

// takeSearchAddress returns the members in turn, and only after them the addresses that the membership has replaced.
func (s *Selector) takeSearchAddress() string {
	index := s.attemptCount % len(s.addresses)
	s.attemptCount++
	if index < s.memberCount {
		index = (s.searchStart + index) % s.memberCount
	}
	return s.addresses[index]
}

func (s *Selector) isProbing(address string) bool {
	_, isRunning := s.probes[address]
	return isRunning
}

// BeginProbe returns false if a probe of address is running. Otherwise the caller sends one, and later calls EndProbe.
func (s *Selector) BeginProbe(address string) bool {
	if s.isProbing(address) {
		return false
	}
	if s.probes == nil {
		s.probes = map[string]time.Time{}
	}
	s.probes[address] = s.Env.Now()
	return true
}

// EndProbe takes a node into use if it is the first to answer in a search, or if it precedes the one in use and no upload would
// have to be repeated. While the relay has a request, a late answer suffices: that node may hold its position in the queue, and a
// shard commits fastest with one proposer.
func (s *Selector) EndProbe(address string, err error, isUploading bool) {
	now := s.Env.Now()
	roundTrip := max(now.Sub(s.probes[address]), 0)
	delete(s.probes, address)
	s.probeDurations = [2]time.Duration{roundTrip, s.probeDurations[0]}
	isPreferred := slices.Contains(s.addresses[:max(slices.Index(s.addresses, s.Address), 0)], address)
	isBetter := isPreferred && !isUploading && (!s.isIdle || roundTrip < s.computeProbeTimeout())
	if err == nil && !s.isIdle && (s.Address == address || isBetter) {
		s.RecordAnswerTime(roundTrip)
	}
	switch {
	case err != nil && s.Address == "":
		s.delaySearch(err)
	case err != nil && s.Address == address:
		s.Leave(err)
	case err == nil && s.Address == address:
		s.answeredAt = now
	case err == nil && (s.Address == "" || isBetter):
		s.Address = address
		s.answeredAt = now
		s.roundTrip = roundTrip
		s.LastError = nil
	}
	if err == nil {
		s.RecordRoundTrip(address, roundTrip)
	}
}

// RecordAnswer postpones the probes of the node in use if address is its, because any answer shows that a node is running.
func (s *Selector) RecordAnswer(address string) {
	if address == s.Address {
		s.answeredAt = s.Env.Now()
	}
}

// RecordRoundTrip takes the time in which the node at address has answered a request.
func (s *Selector) RecordRoundTrip(address string, roundTrip time.Duration) {
	s.minRoundTrip = min(cmp.Or(s.minRoundTrip, roundTrip), roundTrip)
	if address == s.Address {
		s.roundTrip = min(s.roundTrip, roundTrip)
	}
}

// Leave starts a search at the node after the one in use. Requests that are running there can still succeed.
func (s *Selector) Leave(cause error) {
	if s.Address == s.addresses[0] {
		s.avoidsPreferred = errors.Is(cause, ErrStalled) || errors.As(cause, new(*protocol.Refusal))
	}
	s.searchStart, s.attemptCount = 0, 0
	if index := slices.Index(s.addresses[:s.memberCount], s.Address); index >= 0 {
		s.searchStart, s.attemptCount = index, 1
	}
	s.Address = ""
	s.heartbeatAt = s.Env.Now()
	s.delaySearch(cause)
}

// delaySearch schedules the next probe after a failure: without a backoff only while an address is untried.
func (s *Selector) delaySearch(cause error) {
	s.searchedAt = s.Env.Now()
	// The relays' timeouts are already spread, as their requests were.
	s.searchDelay = 0
	if !errors.Is(cause, errUnresponsive) && !errors.Is(cause, ErrStalled) && !errors.Is(cause, os.ErrDeadlineExceeded) {
		s.searchDelay = drawDelay(s.Env, s.spread)
	}
	if s.attemptCount < len(s.addresses) {
		return
	}
	if s.LastError != nil {
		// The first delay has spread the relays evenly. Further random delays would crowd them at the start of the interval.
		s.searchDelay = s.spread
	} else {
		s.failedAt = s.Env.GetUptime()
		if errors.Is(cause, node.ErrKeyNotListed) {
			s.Env.Logger.Info("waiting for a roster that lists this relay")
		} else {
			s.Env.Logger.Warn("the tally is unreachable", "addresses", s.addresses, "error", cause)
		}
	}
	retryLimit := min(cmp.Or(s.RetryLimit, idleInterval), idleInterval)
	interval := max(min(MaxDialInterval, 2*retryLimit), min((s.Env.GetUptime()-s.failedAt)/outageDivisor, retryLimit))
	s.LastError = cause
	s.searchDelay = max(s.searchDelay, interval/2+drawDelay(s.Env, interval/2), GetRetryAfter(cause))
}

// GetRetryAfter returns the delay for which a refusal asks, or zero for another error.
func GetRetryAfter(err error) time.Duration {
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return refusal.RetryAfter
	}
	return 0
}
