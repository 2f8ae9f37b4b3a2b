package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node that leaves a request unanswered for probeDelay gets a probe, which it answers at once however long the request
// takes. Only one that is silent to the probe too, for minProbeTimeout or more, is left. See journal/tally-failover.md.
const (
	probeDelay      = 750 * time.Millisecond
	minProbeTimeout = time.Second
	// maxDialInterval applies early in an outage. Later the interval is the outage's duration divided by outageDivisor.
	maxDialInterval, outageDivisor = 1200 * time.Millisecond, 20
)

// link is the relay's connection to one tally. There are two only while the tally's key changes. All requests go to one
// of the tally's nodes, and only after it has answered a probe: a status request without a token.
type link struct {
	network.Collector
	// address is that of the node in use. It is empty while the relay searches for one.
	address string
	// token and incarnation are those of the latest status, and heldRounds that of the latest request.
	token, incarnation uint64
	heldRounds         []protocol.HeldRound
	// poll is the long poll that is running at incarnation, or nil. probes holds the start of the running probes, by address.
	poll          *protocol.StatusRequest
	probes        map[string]time.Time
	isStatusStale bool
	// answeredAt is the time of the latest status, and roundTrip that which the latest probe took.
	answeredAt, heartbeatAt time.Time
	roundTrip               time.Duration
	awaitsApproval          bool

	// The search probes the address with index searchIndex once searchDelay has passed since searchedAt.
	searchIndex, attemptCount int
	searchedAt, failedAt      time.Time
	searchDelay               time.Duration
	// lastError is set once every address has failed.
	lastError error
}

// updateLinks keeps one link to the tally of each generation that has a round here or still to come.
func (r *Relay) updateLinks(now time.Time) {
	generations := r.chain[slices.Index(r.chain, r.chain.At(r.computeOldestTick(now))):]
	r.links = slices.DeleteFunc(r.links, func(l *link) bool {
		return !slices.ContainsFunc(generations, func(generation *network.Generation) bool { return generation.Tally.PublicKey == l.PublicKey })
	})
	for _, generation := range generations {
		if l := r.findLink(generation); l != nil {
			l.Collector = generation.Tally
		} else {
			r.links = append(r.links, &link{Collector: generation.Tally, probes: map[string]time.Time{}})
		}
	}
}

func (r *Relay) findLink(generation *network.Generation) *link {
	if index := slices.IndexFunc(r.links, func(l *link) bool { return l.PublicKey == generation.Tally.PublicKey }); index >= 0 {
		return r.links[index]
	}
	return nil
}

func (r *Relay) listRounds(l *link) []*roundState {
	return slices.DeleteFunc(slices.Clone(r.rounds), func(round *roundState) bool { return round.Network.Tally.PublicKey != l.PublicKey })
}

// listShardAddresses returns the nodes that take the relay's requests for a round, in order of preference, and all nodes.
func (r *Relay) listShardAddresses(l *link, round *roundState) (shard, members []string) {
	key, members := r.env.Key.Public(), l.WithMembership(r.memberships[l.PublicKey]).ListAddresses()
	slots := []int{protocol.HashRelay(key) % network.CountUsableNodes(len(members))}
	if round != nil {
		slots = round.ListShardNodes(round.FindShard(key))
	}
	for _, slot := range slots {
		shard = append(shard, members[slot%len(members)])
	}
	return shard, members
}

// listAddresses returns every address of a tally, in order of preference for round, which may be nil. Those of the
// network file stay in the list in case the stored membership is outdated.
func (r *Relay) listAddresses(l *link, round *roundState) (addresses []string) {
	shard, members := r.listShardAddresses(l, round)
	for _, address := range slices.Concat(shard, members, l.ListAddresses()) {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// findOldestRound returns the round whose report is next, which selects the node and the intervals, or nil.
func (r *Relay) findOldestRound(l *link) *roundState {
	if rounds := r.listRounds(l); len(rounds) > 0 {
		return rounds[0]
	}
	return nil
}

func (l *link) computeProbeTimeout() time.Duration {
	return minProbeTimeout + 4*min(l.roundTrip, time.Second)
}

func (r *Relay) stepLink(l *link, alarm *node.Alarm) {
	addresses := r.listAddresses(l, r.findOldestRound(l))
	if l.address != "" && !slices.Contains(addresses, l.address) {
		r.leaveNode(l, errors.New("the address is no longer the tally's"))
	}
	if l.address != "" && len(addresses) > 1 {
		r.watchNode(l, addresses[0], alarm)
	}
	if l.address != "" {
		r.requestNews(l, alarm)
	} else if alarm.HasElapsed(l.searchedAt, l.searchDelay) {
		r.probeNode(l, addresses[l.searchIndex%len(addresses)])
		l.searchIndex, l.attemptCount = l.searchIndex+1, l.attemptCount+1
		l.searchedAt, l.searchDelay = alarm.Now, l.computeProbeTimeout()*time.Duration(min(l.attemptCount, len(addresses)))
	}
}

// watchNode probes the node in use while a request waits for it, and four times per round, because a silent node would
// hold the long poll for ever. That heartbeat also finds the preferred node once it is back.
func (r *Relay) watchNode(l *link, preferred string, alarm *node.Alarm) {
	heartbeatInterval := min(max(r.env.GetUptime()/8, time.Second), idleRetryLimit)
	if round := r.findOldestRound(l); round != nil {
		heartbeatInterval = min(max(round.Measurement.Schedule.RoundDuration/4, time.Second), 10*time.Minute)
	}
	probedAt, isProbing := l.probes[l.address]
	switch sentAt, isWaiting := r.findPendingRequest(l); {
	case isProbing:
		if alarm.HasElapsed(probedAt, l.computeProbeTimeout()) {
			r.leaveNode(l, errors.New("the node is silent"))
		}
	case isWaiting:
		if alarm.HasElapsed(sentAt, probeDelay) && alarm.HasElapsed(l.answeredAt, max(probeDelay, alarm.Now.Sub(sentAt)/8)) {
			r.probeNode(l, l.address)
		}
	case alarm.HasElapsed(l.heartbeatAt, heartbeatInterval):
		l.heartbeatAt = alarm.Now
		r.probeNode(l, l.address)
		r.probeNode(l, preferred)
	}
}

// leaveNode starts the search at the node after the one in use. Requests that are running there can still succeed.
func (r *Relay) leaveNode(l *link, cause error) {
	r.env.Logger.Debug("leaving a node of the tally", "address", l.address, "cause", cause)
	l.searchIndex, l.attemptCount = slices.Index(r.listAddresses(l, r.findOldestRound(l)), l.address)+1, 1
	l.address, l.heartbeatAt = "", r.env.Now()
	r.delaySearch(l, cause)
}

// delaySearch schedules the next probe after a failure: at once while an address is untried, and then with a backoff.
func (r *Relay) delaySearch(l *link, cause error) {
	now, round := r.env.Now(), r.findOldestRound(l)
	l.searchedAt, l.searchDelay = now, 0
	promptInterval, limit := maxDialInterval, idleRetryLimit
	if round != nil {
		// A handshake takes the tally about as long as a request of handshakeBytes does.
		const handshakeBytes = 60_000
		promptInterval, limit = min(promptInterval, 2*round.computeRetryLimit()), min(limit, round.computeRetryLimit())
		l.searchDelay = r.drawDelay(round, handshakeBytes, 4*round.computeRetryLimit())
	}
	if l.attemptCount < len(r.listAddresses(l, round)) {
		return
	}
	if l.lastError == nil {
		l.failedAt = now
		if errors.Is(cause, node.ErrKeyNotListed) {
			r.env.Logger.Info("waiting for a roster that lists this relay")
		} else {
			r.env.Logger.Warn("the tally is unreachable", "error", cause)
		}
	}
	interval := max(promptInterval, min(now.Sub(l.failedAt)/outageDivisor, limit), 2)
	l.lastError, l.searchDelay = cause, max(l.searchDelay, interval/2+time.Duration(r.env.Random()%uint64(interval/2)), getRetryAfter(cause))
}

func getRetryAfter(err error) time.Duration {
	if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal {
		return refusal.RetryAfter
	}
	return 0
}
