package simulation

import (
	"regexp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// profile is a kind of schedule. The checks are the same for all: they derive what must hold from the faults that occurred.
type profile struct {
	name string
	// weight is the profile's share of the seeds.
	weight                 int
	replicationProbability float64
	// layout is nil to draw one.
	layout *layout
	// hasChanges allows operators' changes and relays with other sources than one daemon.
	hasChanges bool
	// hasAudit enables the measurement's audit.
	hasAudit bool
	// hasInterval adds a statistic with an interval.
	hasInterval bool
	// keepsMajorities limits node faults to one node of each replicated collector at a time.
	keepsMajorities bool
	plan            func(*simulator)
}

var profiles = []*profile{
	{name: "relays", weight: 5, replicationProbability: 0.1, hasChanges: true, keepsMajorities: true, plan: func(s *simulator) {
		s.planFaults(slices.Concat(relayFaults, copyFaults))
	}},
	{name: "minority", weight: 7, replicationProbability: 1, hasChanges: true, keepsMajorities: true, plan: func(s *simulator) {
		s.planFaults(nodeFaults, slices.Concat(nodeFaults, sharedClockFaults), slices.Concat(relayFaults, copyFaults, copyFaults))
	}},
	{name: "majority", weight: 8, replicationProbability: 0.5, hasChanges: true, plan: func(s *simulator) {
		s.planFaults(nodeFaults, slices.Concat(nodeFaults, networkFaults, networkFaults, majorityReturnFaults), relayFaults)
	}},
	{name: "writes", weight: 1, replicationProbability: 1, keepsMajorities: true, plan: (*simulator).planCrashesAtWrite},
	{name: "equivocation", weight: 2, replicationProbability: 0.9, plan: (*simulator).planEquivocation},
	{name: "expiry", weight: 1, replicationProbability: 0.3, plan: (*simulator).planOutagesAtExpiry},
	{name: "restores", weight: 2, replicationProbability: 0.3, plan: (*simulator).planRestores},
	commandsProfile,
	blocksProfile,
	adaptersProfile,
	collusionProfile,
}

// fault is a kind of fault. inject applies one now, to hosts and for a duration that it draws, or reports that it found none.
type fault struct {
	name   string
	inject func(*simulator) (isInjected bool)
}

// faultPlan is the state that the faults of a schedule share.
type faultPlan struct {
	// No fault begins after faultHorizon, apart from the later steps of one, which are complete by lastFaultStepAt.
	faultHorizon, lastFaultStepAt time.Duration
	// triggers holds the faults that wait for a request other than a poll, and focus the two hosts of that request.
	triggers []func()
	focus    []*host
	// callHooks run for each request other than a poll, with a nil response, and for each response, until they are done.
	callHooks []func(c *call, response protocol.Message) (isDone bool)
	// onProposal, unless nil, runs when a tally's node sends a round's first proposal.
	onProposal func(*observedRound, *protocol.Proposal)
	// verifiesRecovery extends the schedule by a round that is described and enrolled after every fault.
	verifiesRecovery bool
}

func (s *simulator) selectProfile() *profile {
	if s.profile != nil {
		return s.profile
	}
	var weighted []*profile
	for _, candidate := range profiles {
		if *profileName == candidate.name && candidate.weight == 0 {
			return candidate
		}
		if *profileName == "" || *profileName == candidate.name {
			weighted = append(weighted, slices.Repeat([]*profile{candidate}, candidate.weight)...)
		}
	}
	if len(weighted) == 0 {
		s.t.Fatalf("no profile has the name %q", *profileName)
	}
	return drawElement(s, weighted)
}

// setHorizon lets faults begin until shortly after the report deadline of the given number of rounds.
func (s *simulator) setHorizon(roundCount int) {
	s.faultHorizon = time.Duration(roundCount)*s.schedule.RoundDuration + s.schedule.ReportGrace + time.Second
	s.verifiesRecovery = s.drawChance(0.2)
	s.collectors[0].mayLoseState = true
	keepers := s.collectors[1:][:len(s.generations[0].Keepers)]
	for _, index := range s.random.Perm(len(keepers))[:s.generations[0].GetMajority()-1] {
		keepers[index].mayLoseState = true
	}
}

// planFaults draws a few kinds of fault from groups, so that the same kinds meet often, and then the times of the faults.
func (s *simulator) planFaults(groups ...[]fault) {
	roundCount := drawElement(s, []int{1, 1, 2})
	s.setHorizon(roundCount)
	selector := regexp.MustCompile(*faultNames)
	var kinds []fault
	for range 1 + s.random.IntN(6) {
		if group := slices.DeleteFunc(slices.Clone(drawElement(s, groups)), func(kind fault) bool { return !selector.MatchString(kind.name) }); len(group) > 0 {
			kinds = append(kinds, drawElement(s, group))
		}
	}
	for range min(len(kinds), 1) * (1 + s.random.IntN(12)) {
		kind := drawElement(s, kinds)
		dueAt := s.drawDuration(s.now+time.Second, s.faultHorizon)
		if s.drawChance(0.4) {
			// The protocol's steps follow these instants within milliseconds.
			boundary := time.Duration(s.random.IntN(roundCount+1)) * s.schedule.RoundDuration
			offset := drawElement(s, []time.Duration{-s.schedule.EnrollWindow, -s.schedule.EnrollWindow / 2, 0, s.schedule.ReportGrace, s.schedule.ReportGrace})
			dueAt = boundary + offset + s.drawDuration(-maxClockSkew, maxClockSkew+100*time.Millisecond)
		}
		s.runAt(dueAt, func() {
			if s.drawChance(0.4) {
				s.triggers = append(s.triggers, func() { s.injectFault(kind) })
			} else {
				s.injectFault(kind)
			}
		})
	}
}

func (s *simulator) injectFault(kind fault) {
	s.writeLog("simulator", "fault: %s", kind.name)
	if kind.inject(s) {
		s.statistics["faults"]++
		s.statistics["fault: "+kind.name]++
	}
}

// fireTriggers starts a waiting fault, with some probability, just after the callee has handled the request.
func (c *call) fireTriggers() {
	s := c.caller.simulator
	if _, isStatus := c.request.(*protocol.StatusRequest); isStatus || isPoll(c.request) || len(s.triggers) == 0 || s.now > s.faultHorizon || !s.drawChance(0.03) {
		return
	}
	trigger := s.triggers[0]
	s.triggers = s.triggers[1:]
	s.runAfter(s.drawDuration(0, 10*time.Millisecond), func() {
		s.focus = []*host{c.callee, c.caller.host}
		trigger()
		s.focus = nil
	})
}

func (c *call) runHooks(response protocol.Message) {
	c.checkAuditResponse(response)
	if s := c.caller.simulator; s.now < s.faultHorizon {
		s.callHooks = slices.DeleteFunc(s.callHooks, func(hook func(*call, protocol.Message) bool) bool { return hook(c, response) })
	}
}

// runFaultStep schedules a later step of a fault.
func (s *simulator) runFaultStep(delay time.Duration, run func()) {
	s.lastFaultStepAt = max(s.lastFaultStepAt, s.now+delay)
	s.runAfter(delay, run)
}

// computeNextExpiry returns the expiry of the earliest round whose report deadline has not long passed.
func (s *simulator) computeNextExpiry() time.Duration {
	end := max(s.now-s.schedule.ReportGrace-time.Second, 0).Truncate(s.schedule.RoundDuration) + s.schedule.RoundDuration
	return end + s.schedule.ReportGrace + s.schedule.PublishTimeout
}

// drawOutage sometimes returns the longest outage that a round must survive.
func (s *simulator) drawOutage() time.Duration {
	if s.drawChance(0.06) {
		return s.computeNextExpiry() - s.schedule.ReportGrace - 2*maxClockSkew - s.now
	}
	return s.drawDuration(0, drawElement(s, []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, s.schedule.RoundDuration}))
}

// drawClockStep returns whole seconds in either direction: within max_source_gap, within two rounds, or far more.
func (s *simulator) drawClockStep() time.Duration {
	size := time.Second + s.drawDuration(0, drawElement(s, []time.Duration{3 * time.Second, 6 * time.Second, 2 * s.schedule.RoundDuration})).Truncate(time.Second)
	if s.drawChance(0.15) {
		size = drawElement(s, []time.Duration{3 * time.Hour, 34 * 24 * time.Hour})
	}
	return drawElement(s, []time.Duration{size, -size})
}

// planCrashesAtWrite crashes one node of every collector, each at a write of its own among all those of a round.
func (s *simulator) planCrashesAtWrite() {
	s.setHorizon(1)
	for _, c := range s.collectors {
		if len(c.nodes) > 1 {
			d := drawElement(s, c.nodes).disk
			d.crashCountdown = 1 + s.random.IntN(drawElement(s, []int{30, 60, 120}))
			d.armedUntil = s.faultHorizon
			s.statistics["faults"]++
		}
	}
}
