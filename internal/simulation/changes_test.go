package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// planChanges plans what operators do apart from faults.
func (s *simulator) planChanges(settings *node.Settings) {
	if s.drawChance(0.1) {
		s.planSuccessor(settings)
	}
	if s.drawChance(0.15) {
		s.planApprovals()
	}
	for _, c := range s.collectors {
		if len(c.nodes) == 1 && *tallyNodeCount+*keeperNodeCount == 0 && s.drawChance(0.08) {
			s.runAt(s.drawDuration(s.now, s.schedule.RoundDuration), func() { s.growCollector(c) })
		}
	}
}

// install changes a copy of the host's settings.
func (h *host) install(change func(*node.Settings)) {
	settings := *h.settings
	change(&settings)
	h.settings = &settings
	if h.process != nil {
		h.process.Wake()
	}
}

func (c *collector) install(change func(*node.Settings)) {
	for _, h := range c.hosts {
		h.install(change)
	}
}

// installMembership signs the collector's current addresses, and installs the record on the given nodes only.
func (c *collector) installMembership(nodes ...*host) {
	c.membershipVersion++
	membership := network.SignMembership(c.key, c.membershipVersion, c.listAddresses())
	for _, h := range nodes {
		h.install(func(settings *node.Settings) { settings.Memberships = network.Memberships{membership} })
	}
}

// growCollector adds two nodes to a collector that has one. The first node's disk may hold the only copy of its state.
func (s *simulator) growCollector(c *collector) {
	s.statistics["change: growth"]++
	s.writeLog(c.name, "grows to %d nodes", network.ReplicaCount)
	for slot := 1; slot < network.ReplicaCount; slot++ {
		c.nodes = append(c.nodes, s.addNode(c, slot, c.nodes[0].settings))
	}
	c.replicatedAt = s.now + time.Second
	firstIndex := s.random.IntN(2)
	c.installMembership(c.nodes[firstIndex:]...)
	if firstIndex > 0 && c.role == keeperRole {
		// A keeper's node 0 takes the record only from its own files. It reloads them after the added nodes have started.
		s.runAt(c.replicatedAt, func() {
			c.nodes[0].install(func(settings *node.Settings) { settings.Memberships = c.nodes[1].settings.Memberships })
		})
	}
	for _, h := range c.nodes[1:] {
		s.runAfter(s.drawDuration(0, time.Second), h.start)
	}
}

// planApprovals has each collector approve a new measurement or roster at a time of its own.
func (s *simulator) planApprovals() {
	s.statistics["change: approval"]++
	schedule := s.schedule
	s.hasRoundDurationChange = s.drawChance(0.3)
	if s.hasRoundDurationChange {
		schedule.RoundDuration = s.drawSeconds(8, 10, 12)
	}
	approvedMeasurement := node.ApproveMeasurement(s.buildMeasurement(schedule, 2))
	approvedRoster := node.ApproveRoster(buildRoster(len(s.relays) - 1))
	changes := []func(*node.Settings){
		func(s *node.Settings) { s.Measurements = append(slices.Clip(s.Measurements), approvedMeasurement) },
		func(s *node.Settings) { s.Rosters = append(slices.Clip(s.Rosters), approvedRoster) },
	}
	for _, change := range drawElement(s, [][]func(*node.Settings){changes[:1], changes[1:], changes}) {
		for _, c := range s.collectors {
			s.runAt(s.drawDuration(s.now, s.schedule.RoundDuration), func() {
				s.writeLog(c.name, "approves a file")
				c.install(change)
			})
		}
	}
	if s.seed%3 == 0 && !s.hasRoundDurationChange {
		s.planWithdrawal()
	}
}

// planWithdrawal has one collector approve its first files again, before or after the first descriptor with the new ones.
// It uses a generator of its own, which leaves the seed's other draws as they are.
func (s *simulator) planWithdrawal() {
	s.statistics["change: withdrawal"]++
	random := rand.New(rand.NewPCG(s.seed, 0))
	c := s.collectors[random.IntN(len(s.collectors))]
	s.runAt(s.schedule.RoundDuration+time.Duration(random.Int64N(int64(2*s.schedule.RoundDuration))), func() {
		s.writeLog(c.name, "withdraws its later approvals")
		installed := c.nodes[0].settings
		c.withdrawn = slices.Concat(node.ListDigests(installed.Measurements[1:]), node.ListDigests(installed.Rosters[1:]))
		c.install(func(settings *node.Settings) {
			settings.Measurements = settings.Measurements[:1]
			settings.Rosters = settings.Rosters[:1]
		})
		// The first generation describes its last round before a late successor is installed.
		s.runAt(max(s.now, s.successorInstalledAt)+propagationDelay, func() { s.reapproveFilesInUse(c, installed, s.now) })
	})
}

// reapproveFilesInUse restores an incoming collector's approval of each withdrawn file that only the others have put in
// use. No round of its generation may be described without it. The operator acts only on a status that names the
// collector and the file, which is due once the faults after since have ended.
func (s *simulator) reapproveFilesInUse(c *collector, installed *node.Settings, since time.Duration) {
	if s.generations[0].HasCollector(c.key.Public()) {
		return
	}
	inUse, ownInUse := listFilesInUse(s.hosts), listFilesInUse(c.hosts)
	lacking := slices.DeleteFunc(slices.Clone(c.withdrawn), func(digest codec.Digest) bool {
		settings := c.nodes[0].settings
		isApproved := node.FindApproved(settings.Measurements, digest) != nil || node.FindApproved(settings.Rosters, digest) != nil
		return !slices.Contains(inUse, digest) || slices.Contains(ownInUse, digest) || isApproved
	})
	if len(lacking) == 0 {
		return
	}
	for _, digest := range lacking {
		if !s.isReportedAsMissing(c, digest) {
			continue
		}
		s.statistics["change: approval of a file in use"]++
		s.writeLog(c.name, "approves %.16s again", digest)
		s.successorInstalledAt, since = s.now, s.now
		c.install(func(settings *node.Settings) {
			if node.FindApproved(installed.Measurements, digest) != nil {
				settings.Measurements = installed.Measurements
			} else {
				settings.Rosters = installed.Rosters
			}
		})
	}
	if s.now > s.intervals.findEnd(since)+propagationDelay {
		s.reportViolation("reasons", "no status says that %s lacks the approval of %.16s, which is in use", c.name, lacking)
		return
	}
	s.runAfter(time.Second, func() { s.reapproveFilesInUse(c, installed, since) })
}

func listFilesInUse(hosts []*host) (digests []codec.Digest) {
	for _, h := range hosts {
		if h.process != nil && h.process.ledger != nil {
			for _, kind := range approval.Kinds {
				if usage := h.process.ledger.GetUsage(kind); usage.IsSigned {
					digests = append(digests, usage.Digest)
				}
			}
		}
	}
	return digests
}

// isReportedAsMissing reports whether the status of a collector's node names c and the file that c has not approved.
func (s *simulator) isReportedAsMissing(c *collector, digest codec.Digest) bool {
	return slices.ContainsFunc(s.hosts, func(h *host) bool {
		if h.process == nil || h.process.ledger == nil {
			return false
		}
		return slices.ContainsFunc(h.process.machine.(interface{ GetHealth() node.Health }).GetHealth().Problems, func(problem node.Problem) bool {
			return (problem.Kind == node.ApprovalMissing || problem.Kind == node.NoDescriptor) &&
				strings.Contains(problem.Description, c.name) && strings.Contains(problem.Description, fmt.Sprintf("%.16s", digest))
		})
	})
}

// planSuccessor replaces the tally, a keeper or both from the third round on, and relays learn of it from the tally. Every
// collector installs the successor before that round is due to be described or, with every fourth seed, as late as its middle.
func (s *simulator) planSuccessor(settings *node.Settings) {
	s.statistics["change: successor"]++
	previous := s.generations[0]
	successor := &network.Generation{
		Name: previous.Name, Start: firstStart.Add(2 * s.schedule.RoundDuration).Unix(), Previous: previous.ComputeDigest(),
		Tally: previous.Tally, Keepers: slices.Clone(previous.Keepers),
	}
	s.generations = network.Generations{previous, successor}
	endorsers := s.collectors
	successorSettings := &node.Settings{Generations: s.generations, Measurements: settings.Measurements, Rosters: settings.Rosters}
	kind := s.random.IntN(3)
	if kind != 0 {
		successor.Tally = s.addCollector("new-tally", tallyRole, len(endorsers[0].nodes), successorSettings)
	}
	if kind != 1 {
		index := s.random.IntN(len(successor.Keepers))
		successor.Keepers[index] = s.addCollector("new-keeper", keeperRole, len(endorsers[1+index].nodes), successorSettings)
	}
	latestInstallation := time.Duration(0)
	if s.seed%4 == 1 {
		s.statistics["change: late successor"]++
		latestInstallation = convertTick(successor.Start) + s.schedule.RoundDuration/2
	}
	for _, c := range endorsers {
		successor.Endorsements = append(successor.Endorsements, successor.Endorse(c.key))
		installedAt := s.drawDuration(s.now, latestInstallation)
		s.runAt(installedAt, func() {
			s.writeLog(c.name, "installs the successor")
			c.install(func(settings *node.Settings) { settings.Generations = s.generations })
		})
		if c.role == tallyRole || successor.HasCollector(c.key.Public()) {
			s.successorInstalledAt = max(s.successorInstalledAt, installedAt)
		}
	}
	s.writeLog("simulator", "successor at %s: %v", convertTick(successor.Start), successor.ListCollectors())
}
