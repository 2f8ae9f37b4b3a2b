package failover

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// idleInterval bounds the intervals while the relay knows no schedule.
	idleInterval         = time.Minute
	maxHeartbeatInterval = 10 * time.Minute
	minStallTimeout      = 3 * time.Second
	// minSilenceTimeout outlasts several retransmissions.
	minSilenceTimeout = 5 * time.Second
	// silenceFactor is the least ratio of that timeout to the shorter of Selector.probeDurations.
	silenceFactor = 4
)

// plan holds the order of the addresses and the intervals, which follow from the membership and a round.
type plan struct {
	tally network.Collector
	// members is indexed by slot, and addresses is in order of preference. Its first memberCount are those of members.
	members, addresses []string
	memberCount        int
	// heartbeatInterval is how long the node in use may be unresponsive while no request is waiting. A round's descriptor is
	// due a round before its start, so half a round leaves time to get it from another node.
	heartbeatInterval time.Duration
	// The interval between the probes that follow a request stays well within stallTimeout, which their answers can restart.
	stallTimeout time.Duration
	// maxExtraTimeout leaves a relay most of the grace period that follows the failure of a node.
	maxExtraTimeout time.Duration
	// revisionProbeTime is when the node in use must show that it runs before nextStart, or zero without a round.
	revisionProbeTime, nextStart time.Time
	// expiry is the earliest that LimitWaits has added, or zero.
	expiry time.Time
	// spread bounds the random delay before a dial, which keeps the relays of a large network from dialing at once.
	spread time.Duration
	// queueTime bounds the wait of a small request for a socket or for the link of the node in use.
	queueTime time.Duration
	// burstDelay is the bounded protocol.Admission.BurstDelay.
	burstDelay time.Duration
}

// UpdatePlan precedes the first Step. It takes the tally of the network file, its verified membership, and the round whose
// report is next. The last two may be nil.
func (s *Selector) UpdatePlan(tally network.Collector, membership *network.Membership, round *protocol.Round) {
	s.plan = plan{
		tally:             tally,
		members:           tally.WithMembership(membership).ListAddresses(),
		heartbeatInterval: min(max(s.Env.GetUptime()/8, time.Second, 2*s.Admission.Enrollment), idleInterval),
	}
	preferred := s.members[protocol.HashRelay(s.Env.Key.Public())%network.CountUsableNodes(len(s.members)):]
	if round != nil {
		s.heartbeatInterval = ComputeHeartbeatInterval(round)
		s.stallTimeout = ComputeStallTimeout(round)
		s.maxExtraTimeout = round.Measurement.Schedule.ReportGrace / 6
		s.revisionProbeTime, s.nextStart = s.computeRevisionProbeTime(round)
		s.RetryLimit = ComputeRetryLimit(round)
		s.spread, preferred = computeSpread(s.Admission, round), s.listShardMembers(round)
		s.burstDelay = computeBurstDelay(s.Admission, round)
		s.queueTime = min(max(s.Admission.Enrollment, s.Admission.Report, 0), round.Measurement.Schedule.ReportGrace/4)
	}
	// The addresses of the network file stay in the list in case the stored membership is outdated.
	for _, address := range slices.Concat(preferred, s.members, tally.ListAddresses()) {
		if !slices.Contains(s.addresses, address) {
			s.addresses = append(s.addresses, address)
			if slices.Contains(s.members, address) {
				s.memberCount++
			}
		}
	}
}

// ListAddresses returns every address of the tally, in order of preference.
func (s *Selector) ListAddresses() []string { return s.addresses }

func (s *Selector) listShardMembers(round *protocol.Round) (shard []string) {
	for _, slot := range round.ListShardNodes(round.FindShard(s.Env.Key.Public())) {
		shard = append(shard, s.members[slot%len(s.members)])
	}
	return shard
}

// ListRoundAddresses returns the node in use unless that is known to be outside the relay's shard in round, as after an
// outage of the shard or a change of the number of nodes. It then returns the shard's nodes.
func (s *Selector) ListRoundAddresses(round *protocol.Round) []string {
	if shard := s.listShardMembers(round); !slices.Contains(shard, s.Address) && slices.Contains(s.members, s.Address) {
		return shard
	}
	return []string{s.Address}
}

// ChooseAddress takes the nodes of ListRoundAddresses in turn, by the number of requests that have failed.
func (s *Selector) ChooseAddress(round *protocol.Round, failureCount int) string {
	addresses := s.ListRoundAddresses(round)
	return addresses[failureCount%len(addresses)]
}

// ComputeRetryLimit returns the longest delay that keeps retries well inside the enroll window and the grace period.
func ComputeRetryLimit(round *protocol.Round) time.Duration {
	return min(round.Measurement.Schedule.ReportGrace, round.Measurement.Schedule.EnrollWindow) / 8
}

// ComputeHeartbeatInterval returns the time within which a relay without a request probes the node in use.
func ComputeHeartbeatInterval(round *protocol.Round) time.Duration {
	return min(max(round.Measurement.Schedule.RoundDuration/2, time.Second), maxHeartbeatInterval)
}

// ComputeStallTimeout returns the time after which a relay leaves a node that answers its probes, but neither answers its
// request nor receives any upload.
func ComputeStallTimeout(round *protocol.Round) time.Duration {
	return max(round.Measurement.Schedule.ReportGrace/3, minStallTimeout)
}

// ComputeLeaveTimeout is ComputeStallTimeout for this relay, whose answers a full link can delay as it does its probes.
func (s *Selector) ComputeLeaveTimeout(round *protocol.Round) time.Duration {
	timeout := ComputeStallTimeout(round)
	return s.limitWait(s.Env.Now(), timeout+s.burstDelay, timeout, 1)
}

// drawDelay returns a uniformly random duration below limit, or zero if there is none.
func drawDelay(runtime node.Runtime, limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(runtime.DrawRandom() % uint64(limit))
}
