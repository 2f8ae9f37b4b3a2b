package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// minIncludedPercent is min_included_fraction in measurementTemplate.
	minIncludedPercent = 60
	maxClockSkew       = 100 * time.Millisecond

	// No event counts in the first bin of a statistic, so the first word of a vector identifies its masks.
	measurementTemplate = `
[schedule]
round_duration = "%s"
enroll_window = "%s"
report_grace = "%s"
publish_timeout = "%s"
max_source_gap = "%s"
[privacy]
epsilon = %d
delta = 1e-6
min_included_fraction = 0.6
max_colluding_fraction = 0.1
noise_fraction = %s
[[statistic]]
name = "events"
event = "stream"
sum = ["digit"]
user_bound = 1
group_by = "bin"
value_ranges = ["0-%d"]
[[statistic]]
name = "exit_events"
event = "exit_stream"
role = "exit"
sum = ["digit"]
user_bound = 1
group_by = "bin"
values = [0]
[[statistic]]
name = "guard_events"
event = "guard_stream"
role = "guard"
sum = ["digit"]
user_bound = 1
group_by = "bin"
values = [0]
[[statistic]]
name = "bridge_events"
event = "exit_stream"
role = "bridge"
sum = ["digit"]
user_bound = 1
group_by = "bin"
values = [0]
[[distinct]]
name = "clients"
role = "guard"
event = "guard_stream"
field = "client"
epsilon = 4
bits = %d
expected_total = 10
[audit]
enabled = %t
`
)

// layout is the size of a network.
type layout struct {
	schedule   measurement.Schedule
	relayCount int
	// nodeCounts has the tally's number of nodes, followed by each keeper's.
	nodeCounts []int
	// sketchBitCount is 0 for a report that fits in one packet.
	sketchBitCount int
}

// collector is one party. Its hosts share key.
type collector struct {
	name string
	role role
	key  identity.PrivateKey
	// nodes holds the current host of each slot. hosts also holds replaced and duplicated ones.
	nodes, hosts      []*host
	membershipVersion uint64
	// replicatedAt is when the collector got its third node.
	replicatedAt time.Duration
	// mayLoseState is false for a majority of the keepers, on which fencing relies.
	mayLoseState bool
	// withdrawn holds the digests of the files that the operator has approved and then withdrawn.
	withdrawn []codec.Digest
	// escrows holds every share that a keeper's node has sealed to an escrow key, by round.
	escrows map[protocol.RoundID][]nodetest.SealedEscrow
	// replicatedParts holds the digests of the parts that a keeper's node has confirmed to a sibling.
	replicatedParts map[codec.Digest]bool
	// readableProposals holds, by descriptor, the proposal whose sum of masks a keeper's disks have given.
	readableProposals map[codec.Digest]codec.Digest
}

// relayIdentity is one entry of the roster.
type relayIdentity struct {
	name string
	key  identity.PrivateKey
	// host is the machine that the operator uses. Copies run on others.
	host    *host
	isBatch bool
	// isBlocked is set if the tally's operator blocks the relay, and usesAdapter if its daemons write undated heartbeats.
	isBlocked, usesAdapter bool
	// daemonCount is the number of daemons on a host.
	daemonCount int
	// hiddenReverts lists the time lost in each revert to a memory image with which the clocks have advanced.
	hiddenReverts intervalList
	// reverts lists the time lost in each revert of the whole machine, with any clocks.
	reverts intervalList
	// reservedUntil keeps further faults from the relay.
	reservedUntil time.Duration
	// commits holds the batches whose outcome is committed.
	commits []*batch
	// learnedNetwork is the content of the networkBackup, or nil.
	learnedNetwork []byte
}

func (s *simulator) drawLayout() layout {
	drawn := layout{relayCount: drawElement(s, []int{6, 6, 7, 7}), schedule: measurement.Schedule{
		RoundDuration: s.drawSeconds(8, 8, 10, 10, 12, 16), EnrollWindow: 8 * time.Second, ReportGrace: s.drawSeconds(6, 8, 8, 8), MaxSourceGap: s.drawSeconds(2, 2, 3),
	}}
	drawn.schedule.PublishTimeout = drawn.schedule.ReportGrace * time.Duration(2+s.random.IntN(2))
	isReplicated := s.drawChance(s.profile.replicationProbability)
	drawNodeCount := func(fixed int, choices ...int) int {
		if count := drawElement(s, choices); isReplicated {
			return cmp.Or(fixed, count)
		}
		return cmp.Or(fixed, 1)
	}
	drawn.nodeCounts = []int{drawNodeCount(*tallyNodeCount, 1, 3, 3, 3, 3, 3, 4, 5), drawNodeCount(*keeperNodeCount, 1, 3, 3, 3, 3, 3)}
	for range drawElement(s, []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 3}) {
		drawn.nodeCounts = append(drawn.nodeCounts, drawNodeCount(*keeperNodeCount, 1, 1, 3))
	}
	return drawn
}

func (s *simulator) formatMeasurement(schedule measurement.Schedule, epsilon int) []byte {
	template := measurementTemplate
	if s.profile.hasInterval {
		template += fmt.Sprintf(intervalStatisticTemplate, eventBinCount, statisticInterval)
	}
	return fmt.Appendf(nil, template, schedule.RoundDuration, schedule.EnrollWindow, schedule.ReportGrace, schedule.PublishTimeout,
		schedule.GetMaxSourceGap(), epsilon, []string{"0.93", `"auto"`}[s.seed%2], eventBinCount, s.sketchBitCount, s.profile.hasAudit)
}

func (s *simulator) buildMeasurement(schedule measurement.Schedule, epsilon int) *measurement.Measurement {
	parsed, err := measurement.Parse("measurement.toml", s.formatMeasurement(schedule, epsilon))
	if err != nil {
		s.t.Fatal(err)
	}
	return parsed
}

// buildRoster lists one relay with each single role and, if there are seven, one without a role. The others have both.
// Every exit is also a bridge.
func buildRoster(relayCount int) *roster.Roster {
	relays := protocoltest.NewRoster(relayCount)
	relays.Relays[1].Roles, relays.Relays[2].Roles = roster.Guard, roster.Exit
	if relayCount > 6 {
		relays.Relays[3].Roles = ""
	}
	for index := range relays.Relays {
		if relay := &relays.Relays[index]; relay.HasRole(roster.Exit) {
			relay.Roles = relay.Roles.Union("bridge")
		}
	}
	return relays
}

// buildNetwork creates the hosts and starts them shortly before the first round can be described.
func (s *simulator) buildNetwork() {
	drawn := s.drawLayout()
	if s.profile.layout != nil {
		drawn = *s.profile.layout
	}
	s.schedule = drawn.schedule
	s.sketchBitCount = cmp.Or(drawn.sketchBitCount, 1024)
	s.now = -s.schedule.EnrollWindow - s.schedule.ReportGrace/2
	s.startedAt, s.successorInstalledAt = s.now, s.now
	s.writeLog("simulator", "profile %s, %+v", s.profile.name, drawn)
	s.statistics["profile: "+s.profile.name]++

	generation := &network.Generation{Name: "simulation"}
	s.generations = network.Generations{generation}
	settings := &node.Settings{Generations: s.generations}
	settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(s.buildMeasurement(s.schedule, 1)))
	settings.Rosters = append(settings.Rosters, node.ApproveRoster(buildRoster(drawn.relayCount)))
	generation.Tally = s.addCollector("tally", tallyRole, drawn.nodeCounts[0], settings)
	for index, nodeCount := range drawn.nodeCounts[1:] {
		generation.Keepers = append(generation.Keepers, s.addCollector(fmt.Sprint("keeper-", index), keeperRole, nodeCount, settings))
	}
	if slices.Max(drawn.nodeCounts) > 1 {
		s.statistics["schedules with replicated collectors"]++
	}
	for index := range drawn.relayCount {
		s.addRelay(index, &node.Settings{Generations: s.generations})
	}
	if s.profile.hasChanges {
		s.planChanges(settings)
	}
	for _, h := range s.hosts {
		s.runAfter(s.drawDuration(0, 200*time.Millisecond), h.start)
	}
}

func (s *simulator) addCollector(name string, role role, nodeCount int, settings *node.Settings) network.Collector {
	c := &collector{name: name, role: role, key: protocoltest.NewKey(name), replicatedAt: -never}
	s.collectors = append(s.collectors, c)
	for slot := range nodeCount {
		c.nodes = append(c.nodes, s.addNode(c, slot, settings))
	}
	if nodeCount == 1 {
		c.replicatedAt = never
	}
	addresses := c.listAddresses()
	return network.Collector{Name: name, PublicKey: c.key.Public(), Address: addresses[0], OtherAddresses: addresses[1:]}
}

// addNode returns a stopped host at a new address. The caller puts it in c.nodes.
func (s *simulator) addNode(c *collector, slot int, settings *node.Settings) *host {
	h := s.addHost(fmt.Sprint(c.name, ".", slot), c.role, c.key, settings)
	if slot < len(c.nodes) {
		h.name += fmt.Sprint("-", len(c.hosts))
	}
	h.collector = c
	h.slot = slot
	h.address = h.name + ".invalid:7000"
	c.hosts = append(c.hosts, h)
	return h
}

func (c *collector) listAddresses() (addresses []string) {
	for _, h := range c.nodes {
		addresses = append(addresses, h.address)
	}
	return addresses
}

func (s *simulator) findCollector(key identity.PublicKey) *collector {
	return s.collectors[slices.IndexFunc(s.collectors, func(c *collector) bool { return c.key.Public() == key })]
}

// addRelay varies the first relays, on which most faults fall.
func (s *simulator) addRelay(index int, settings *node.Settings) {
	name := fmt.Sprint("relay-", index)
	r := &relayIdentity{name: name, key: protocoltest.NewKey(name), daemonCount: 1, reservedUntil: s.now}
	if index < 2 && s.profile.hasChanges {
		switch s.random.IntN(8) {
		case 0, 1:
			r.isBatch = true
		case 2, 3:
			r.daemonCount = 2
		}
		s.writeLog(name, "batch mode: %t, %d daemons", r.isBatch, r.daemonCount)
	}
	s.relays = append(s.relays, r)
	r.host = s.addRelayHost(r, name, settings)
	r.host.startDaemons()
}

func (s *simulator) addRelayHost(r *relayIdentity, name string, settings *node.Settings) *host {
	h := s.addHost(name, relayRole, r.key, settings)
	h.identity = r
	h.daemons = make([]*daemon, r.daemonCount)
	h.runFiles = map[int]string{}
	h.frames = map[framePosition]*frame{}
	return h
}
