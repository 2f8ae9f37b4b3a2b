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
	// A handshake takes the tally about as long as a request of handshakeBytes does.
	handshakeBytes = 60_000
)

// plan holds the order of the addresses and the intervals, which follow from the membership and a round.
type plan struct {
	// members is indexed by slot, and addresses is in order of preference.
	members, addresses []string
	// heartbeatInterval separates the probes while no request is waiting.
	heartbeatInterval time.Duration
	// retryLimit bounds the interval between dials in a long outage. In a short one the bound is twice as much.
	retryLimit time.Duration
	// spread bounds the random delay before a dial, which keeps the relays of a large network from dialing at once.
	spread time.Duration
}

// UpdatePlan precedes the first Step. It takes the tally of the network file, its verified membership, and the round whose
// report is next. The last two may be nil.
func (s *Selector) UpdatePlan(tally network.Collector, membership *network.Membership, round *protocol.Round) {
	s.plan = plan{
		members:           tally.WithMembership(membership).ListAddresses(),
		heartbeatInterval: min(max(s.Env.GetUptime()/8, time.Second), idleInterval), retryLimit: idleInterval,
	}
	preferred := s.members[protocol.HashRelay(s.Env.Key.Public())%network.CountUsableNodes(len(s.members)):]
	if round != nil {
		s.heartbeatInterval = min(max(round.Measurement.Schedule.RoundDuration/4, time.Second), maxHeartbeatInterval)
		s.retryLimit = min(s.retryLimit, ComputeRetryLimit(round))
		s.spread, preferred = computeSpread(round, handshakeBytes, 4*ComputeRetryLimit(round)), s.listShardMembers(round)
	}
	// The addresses of the network file stay in the list in case the stored membership is outdated.
	for _, address := range slices.Concat(preferred, s.members, tally.ListAddresses()) {
		if !slices.Contains(s.addresses, address) {
			s.addresses = append(s.addresses, address)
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

// ChooseAddress returns the node in use unless that is known to be outside the relay's shard in round, as after a change
// of the number of nodes. It then takes the shard's nodes in turn, by the number of requests that have failed.
func (s *Selector) ChooseAddress(round *protocol.Round, failureCount int) string {
	if shard := s.listShardMembers(round); !slices.Contains(shard, s.Address) && slices.Contains(s.members, s.Address) {
		return shard[failureCount%len(shard)]
	}
	return s.Address
}

// ComputeRetryLimit returns the longest delay that keeps retries well inside the enroll window and the grace period.
func ComputeRetryLimit(round *protocol.Round) time.Duration {
	return min(round.Measurement.Schedule.ReportGrace, round.Measurement.Schedule.EnrollWindow) / 8
}

// computeSpread returns the interval over which the relays of a large network spread requests of requestBytes each,
// up to half of phaseDuration. A burst that overflows a tally node's link or accept queue loses packets, and the last
// requests then wait for TCP's backoff. See journal/scale.md.
//
// A relay does not have the roster. The noise's HonestCount, two thirds of it by default, approximates its size.
func computeSpread(round *protocol.Round, requestBytes int, phaseDuration time.Duration) time.Duration {
	// Resuming a connection takes the tally's link as long as connectionBytes do.
	const connectionBytes, burstBytes, bytesPerSecond = 80e3, 650e6, 320e6
	seconds := (float64(round.Noise.HonestCount/round.TallyNodeCount)*(float64(requestBytes)+connectionBytes) - burstBytes) / bytesPerSecond
	return min(time.Duration(max(seconds, 0)*float64(time.Second)), phaseDuration/2)
}

// DrawRequestDelay returns the random delay of a request that every relay sends at the start of a phase.
func DrawRequestDelay(runtime node.Runtime, round *protocol.Round, requestBytes int, phaseDuration time.Duration) time.Duration {
	return drawDelay(runtime, computeSpread(round, requestBytes, phaseDuration))
}

// drawDelay returns a uniformly random duration below limit, or zero if there is none.
func drawDelay(runtime node.Runtime, limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(runtime.Random() % uint64(limit))
}
