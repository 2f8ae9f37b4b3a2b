package keyexpiry

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
)

const (
	// timeRequestTimeout bounds one request for the other collectors' time.
	timeRequestTimeout = 5 * time.Second
	// duePollInterval separates two polls while a key has expired by the wall clock, and idlePollInterval otherwise.
	duePollInterval, idlePollInterval = 200 * time.Millisecond, time.Minute
	// clockWaitsPerRound gives the wait for a first answer: 10 minutes with daily rounds, as at a running keeper.
	clockWaitsPerRound = 144
)

// ExpiryCheck decides which keys have expired, by the rule of a running keeper. It is not safe for concurrent use.
type ExpiryCheck struct {
	eraser    *Eraser
	runtime   clockRuntime
	answers   *collectorAnswers
	deadlines node.KeyDeadlines
	// polledAt is the uptime of runtime at which answers was complete.
	polledAt time.Duration
	// startRawTime is the reading of the raw clock at the start of runtime.
	startRawTime time.Duration
}

// NewExpiryCheck returns a check whose wait for the other collectors begins now.
func (e *Eraser) NewExpiryCheck() *ExpiryCheck {
	return &ExpiryCheck{eraser: e, runtime: clockRuntime{startedAt: time.Now()}, startRawTime: e.RawClock.Read()}
}

// HasExpired reports whether the expiry of times has passed by the key time, or its stored deadline by the raw clock.
// It polls the collectors if their latest answers are old.
func (c *ExpiryCheck) HasExpired(times protocol.Times) bool {
	interval := idlePollInterval
	if isDueByWallClock(times) {
		interval = duePollInterval
	}
	if c.answers == nil || c.runtime.GetUptime()-c.polledAt >= interval {
		c.answers = c.eraser.pollCollectors(c.runtime, times.ID)
		c.deadlines = c.eraser.loadDeadlines().ConvertToBoot(c.eraser.RawClock.BootID, c.startRawTime)
		c.polledAt = c.runtime.GetUptime()
	}
	keyTime := c.answers.clock.ReadKeyTime(computeClockTimeout(times))
	return keyTime.HasPassed(times.GetExpiryTime()) || c.deadlines.HasPassed(times, c.eraser.RawClock.Read())
}

// isUndecided reports whether times has expired by every clock that answers, and the check still waits for a confirmation.
func (c *ExpiryCheck) isUndecided(times protocol.Times) bool {
	return !c.HasExpired(times) && c.answers.clock.ReadKeyTime(0).HasPassed(times.GetExpiryTime())
}

// waitUntilDecided returns false if ctx ends first.
func (c *ExpiryCheck) waitUntilDecided(ctx context.Context, keys []protocol.Times) bool {
	for slices.ContainsFunc(keys, c.isUndecided) {
		if !node.WaitForDelay(ctx, duePollInterval) {
			return false
		}
	}
	return true
}

// isDueByWallClock selects when to ask the collectors. It decides no erasure.
func isDueByWallClock(times protocol.Times) bool { return !time.Now().Before(times.GetExpiryTime()) }

func computeClockTimeout(times protocol.Times) time.Duration {
	return times.GetEndTime().Sub(times.ID.Time()) / clockWaitsPerRound
}

// loadDeadlines returns none if the state directory fails or hangs.
func (e *Eraser) loadDeadlines() node.KeyDeadlines {
	result := e.deadlineReads.DoChan(node.KeyDeadlinesName, func() (any, error) {
		var stored node.KeyDeadlines
		content, err := installed.Open(e.Config).GetState().Read(node.KeyDeadlinesName)
		err = errors.Join(err, codec.Decode(content, &stored))
		return stored, err
	})
	select {
	case read := <-result:
		return read.Val.(node.KeyDeadlines)
	case <-time.After(startTimeout):
		return node.KeyDeadlines{}
	}
}

// clockRuntime has the methods of a node.Runtime that a clock.Clock uses.
type clockRuntime struct {
	node.Runtime
	startedAt time.Time
}

// Now implements node.Runtime.
func (clockRuntime) Now() time.Time { return time.Now().Round(0) }

// GetUptime implements node.Runtime.
func (r clockRuntime) GetUptime() time.Duration { return time.Since(r.startedAt) }

// Wake implements node.Runtime.
func (clockRuntime) Wake() {}

// collectorAnswers is the result of one poll of every collector's nodes.
type collectorAnswers struct {
	generations network.Generations
	ownKey      identity.PublicKey
	clock       *clock.Clock
	// hasAnswer is set if any node has answered.
	hasAnswer bool
	// inventories holds those of all answers, so any node that knows of a round counts.
	inventories []protocol.Inventory
}

// pollCollectors gets no answer if the identity key or the network file cannot be loaded. The generations from that of
// firstRound on vote.
func (e *Eraser) pollCollectors(runtime clockRuntime, firstRound protocol.RoundID) *collectorAnswers {
	key, keyErr := config.LoadKey(e.Config.IdentityKey)
	generations, generationsErr := config.LoadNetwork(e.Config.Network)
	if keyErr != nil || generationsErr != nil {
		return &collectorAnswers{clock: clock.New(runtime, identity.PublicKey{})}
	}
	result := &collectorAnswers{generations: generations, ownKey: key.Public(), clock: clock.New(runtime, key.Public())}
	client := transport.NewClient(key, e.Dial)
	defer client.Close()
	endpoints := e.listEndpoints(generations, result.ownKey)
	peers := make([]clock.Peer, len(endpoints))
	responses := make([]*protocol.SyncResponse, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Add(1)
		peers[index].Collector = endpoint.PublicKey
		poll := result.clock.BeginPoll()
		client.Call(endpoint, new(protocol.SyncRequest), timeRequestTimeout, func(message protocol.Message, _ error) {
			defer calls.Done()
			if responses[index], _ = message.(*protocol.SyncResponse); responses[index] != nil {
				result.clock.RecordAnswer(&peers[index], poll, responses[index].Time)
			} else {
				peers[index].RecordFailure(poll)
			}
		})
	}
	calls.Wait()
	reachesNoCollector := true
	for index, response := range responses {
		if response != nil {
			result.hasAnswer = true
			reachesNoCollector = reachesNoCollector && endpoints[index].PublicKey == result.ownKey
			result.inventories = append(result.inventories, response.Inventories...)
		}
	}
	result.clock.SetPeers(peers, generations[slices.Index(generations, generations.FindByRoundStart(int64(firstRound))):], reachesNoCollector)
	return result
}

// listEndpoints returns each other node of the collectors that may have a round with a key, once.
func (e *Eraser) listEndpoints(generations network.Generations, ownKey identity.PublicKey) (endpoints []network.Collector) {
	memberships, _ := config.LoadMemberships(e.Config.Membership) // The network file's addresses are then the only ones.
	membership := generations.SelectMembership(ownKey, time.Now().Unix(), memberships...)
	for _, generation := range generations {
		for _, collector := range generation.ListCollectors() {
			addresses := collector.ListAddresses()
			isSibling := collector.PublicKey == ownKey
			if isSibling && membership != nil {
				addresses = membership.Addresses
			}
			for slot, address := range addresses {
				isListed := slices.ContainsFunc(endpoints, func(listed network.Collector) bool {
					return listed.PublicKey == collector.PublicKey && listed.Address == address
				})
				if !isListed && (!isSibling || slot != e.Config.NodeIndex) {
					endpoints = append(endpoints, collector.WithAddress(address))
				}
			}
		}
	}
	return endpoints
}
