package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const (
	// maxSourceCount is the number of bins. Each source has its own, so a wrong total names its source.
	maxSourceCount = 64
	// minIncludedPercent is min_included_fraction in measurementTemplate.
	minIncludedPercent = 60
	maxClockSkew       = 200 * time.Millisecond

	measurementTemplate = `
[schedule]
round_duration = "%s"
enroll_window = "%s"
report_grace = "%s"
publish_timeout = "%s"
[privacy]
epsilon = %d
delta = 1e-6
min_included_fraction = 0.6
max_colluding_fraction = 0.2
[[statistic]]
name = "bytes_by_source"
event = "stream"
sum = ["bytes"]
user_bound = 100
group_by = "source"
value_ranges = ["0-63"]
[[distinct]]
name = "clients"
event = "stream"
field = "client"
epsilon = 4
bits = 1024
expected_total = 10
`
)

func (w *world) buildMeasurement(schedule measurement.Schedule, epsilon int) *measurement.Measurement {
	text := fmt.Sprintf(measurementTemplate, schedule.RoundDuration, schedule.EnrollWindow, schedule.ReportGrace, schedule.PublishTimeout, epsilon)
	parsed, err := measurement.Parse("measurement.toml", []byte(text))
	if err != nil {
		w.t.Fatal(err)
	}
	return parsed
}

func (w *world) addHost(name string, role role, settings *node.Settings) *host {
	h := &host{
		world: w, name: name, role: role, key: protocoltest.NewKey(name), settings: settings, disk: newDisk(),
		clockOffset: w.drawDuration(-maxClockSkew, maxClockSkew), pausedUntil: w.now, downUntil: w.now,
	}
	w.hosts = append(w.hosts, h)
	if role == relayRole {
		w.relays = append(w.relays, h)
	} else {
		w.collectors = append(w.collectors, h)
	}
	if role == keeperRole {
		w.keepers = append(w.keepers, h)
	}
	return h
}

func (h *host) getCollector() network.Collector {
	return network.Collector{Name: h.name, Address: h.name + ".invalid:7000", PublicKey: h.key.Public()}
}

// buildNetwork creates the hosts and starts them shortly before the first round can be described.
func (w *world) buildNetwork() {
	drawSeconds := func(choices ...time.Duration) time.Duration { return drawElement(w, choices) * time.Second }
	w.schedule = measurement.Schedule{RoundDuration: drawSeconds(8, 10, 12, 16, 20), EnrollWindow: drawSeconds(6, 8), ReportGrace: drawSeconds(6, 8, 10)}
	w.schedule.PublishTimeout = w.schedule.ReportGrace * time.Duration(2+w.random.IntN(2))
	w.now = -w.schedule.EnrollWindow - 3*time.Second
	keeperCount, relayCount := drawElement(w, []int{2, 2, 3, 3, 3, 4}), drawElement(w, []int{6, 6, 7, 8, 10})
	if w.lateReturn != nil {
		w.schedule, relayCount = lateReturnSchedule, lateReturnRelayCount
		w.now = -w.schedule.EnrollWindow - 5*time.Minute
	}
	w.measurement = w.buildMeasurement(w.schedule, 1)
	w.writeLog("world", "%d keepers, %d relays, %+v", keeperCount, relayCount, w.schedule)

	generation := &network.Generation{Name: "simulation"}
	w.chain = network.Chain{generation}
	settings := &node.Settings{Chain: w.chain}
	settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(w.measurement))
	settings.Rosters = append(settings.Rosters, node.ApproveRoster(protocoltest.NewRoster(relayCount)))
	generation.Tally = w.addHost("tally", tallyRole, settings).getCollector()
	for index := range keeperCount {
		generation.Keepers = append(generation.Keepers, w.addHost(fmt.Sprintf("keeper-%d", index), keeperRole, settings).getCollector())
	}
	for index := range relayCount {
		h := w.addHost(fmt.Sprintf("relay-%d", index), relayRole, &node.Settings{Chain: settings.Chain})
		if w.drawChance(0.25) {
			h.checkpointInterval = drawSeconds(3, 5)
		}
		h.hasShortSourcesOnly = index == 0 && w.drawChance(0.5)
		if h.hasShortSourcesOnly {
			h.repeatShortSources()
		} else {
			h.startSource(false)
		}
	}
	if w.drawChance(0.12) && !w.hasOutagesOnly {
		w.planSuccessor(generation, settings)
	}
	if w.drawChance(0.2) && !w.hasOutagesOnly {
		w.planApprovals(relayCount)
	}
	for _, h := range w.hosts {
		w.runAfter(w.drawDuration(0, 200*time.Millisecond), h.start)
	}
	w.diskLossKeepers = slices.Clone(w.keepers)
	w.random.Shuffle(len(w.keepers), func(i, j int) {
		w.diskLossKeepers[i], w.diskLossKeepers[j] = w.diskLossKeepers[j], w.diskLossKeepers[i]
	})
	w.diskLossKeepers = w.diskLossKeepers[:generation.Majority()-1]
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

// planApprovals has each collector approve a new measurement or roster at a time of its own.
func (w *world) planApprovals(relayCount int) {
	w.statistics["change: approval"]++
	schedule := w.schedule
	w.hasRoundDurationChange = w.drawChance(0.3)
	if w.hasRoundDurationChange {
		schedule.RoundDuration = drawElement(w, []time.Duration{8, 10, 12}) * time.Second
	}
	approvedMeasurement := node.ApproveMeasurement(w.buildMeasurement(schedule, 2))
	approvedRoster := node.ApproveRoster(protocoltest.NewRoster(relayCount - 1))
	changes := []func(*node.Settings){
		func(s *node.Settings) { s.Measurements = append(slices.Clip(s.Measurements), approvedMeasurement) },
		func(s *node.Settings) { s.Rosters = append(slices.Clip(s.Rosters), approvedRoster) },
	}
	for _, change := range drawElement(w, [][]func(*node.Settings){changes[:1], changes[1:], changes}) {
		for _, h := range w.collectors {
			w.runAt(w.drawDuration(w.now, w.schedule.RoundDuration), func() {
				w.writeLog(h.name, "approves a file")
				h.install(change)
			})
		}
	}
}

// planSuccessor replaces the tally, a keeper or both from the third round on, and relays learn of it from the tally. Every
// collector installs the successor before that round is due to be described or, with every fourth seed, as late as its middle.
func (w *world) planSuccessor(previous *network.Generation, settings *node.Settings) {
	w.statistics["change: successor"]++
	successor := &network.Generation{
		Name: previous.Name, Start: firstStart.Add(2 * w.schedule.RoundDuration).Unix(), Previous: previous.Digest(),
		Tally: previous.Tally, Keepers: slices.Clone(previous.Keepers),
	}
	w.chain = network.Chain{previous, successor}
	chain, endorsers := w.chain, w.collectors
	successorSettings := &node.Settings{Chain: chain, Measurements: settings.Measurements, Rosters: settings.Rosters}
	kind := w.random.IntN(3)
	if kind != 0 {
		successor.Tally = w.addHost("new-tally", tallyRole, successorSettings).getCollector()
	}
	if kind != 1 {
		successor.Keepers[w.random.IntN(len(successor.Keepers))] = w.addHost("new-keeper", keeperRole, successorSettings).getCollector()
	}
	latestInstallation := time.Duration(0)
	if w.seed%4 == 1 {
		w.statistics["change: late successor"]++
		latestInstallation = convertTick(successor.Start) + w.schedule.RoundDuration/2
	}
	for _, h := range endorsers {
		successor.Endorsements = append(successor.Endorsements, successor.Endorse(h.key))
		installedAt := w.drawDuration(w.now, latestInstallation)
		w.runAt(installedAt, func() { h.install(func(s *node.Settings) { s.Chain = chain }) })
		if h.role == tallyRole || successor.HasCollector(h.key.Public()) {
			w.successorInstalledAt = max(w.successorInstalledAt, installedAt)
		}
	}
	w.writeLog("world", "successor at %s: %v", convertTick(successor.Start), successor.ListCollectors())
}
