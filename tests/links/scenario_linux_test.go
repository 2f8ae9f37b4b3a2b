package links

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/lightrelay"
)

var (
	outputDirectory = flag.String("output-dir", "", "existing directory that keeps the files and logs of each run")
	runTimeout      = flag.Duration("run-timeout", time.Hour, "time after which a run ends with its figures so far")
)

const (
	bytesPerMegabit     = 125_000
	wideRoundTrip       = 150 * time.Millisecond
	wideLossProbability = 0.01
	// slowRelayRate is 8 kbit/s.
	slowRelayRate    = 1000
	degradedFraction = 0.03

	pollInterval       = 10 * time.Millisecond
	traceInterval      = 100 * time.Millisecond
	collectionTime     = 8 * time.Second
	resultPollInterval = 200 * time.Millisecond
	restartDowntime    = time.Second
	// minStartTime is what the collectors have to start and to reach each other.
	minStartTime = 8 * time.Second

	// workloadFormat has the shares of examples/workloads/full-size.toml. chooseSchedule replaces its schedule. Its
	// noise_fraction keeps the collectors from adding noise.
	workloadFormat = `
round_duration = "60s"
report_grace = "10s"
publish_timeout = "10s"
traffic = {events_per_round = 20_000_000, clients = 2_000_000}
privacy = {min_included_fraction = %[1]g, noise_fraction = %[1]g}
network = {relays = %d, tally_nodes = %d, guard_fraction = 0.53, exit_fraction = 0.24, %s}
`
	usualNetworkKeys = "keepers = 6, counters = 2000"
	smallNetworkKeys = "keepers = 2, counters = 2000"
	largeNetworkKeys = "keepers = 6, counters = 8000, countries = 250, bridge_fraction = 0.13, keeper_nodes = 3"
)

// scenario describes the first round of a new network.
type scenario struct {
	relayCount, tallyNodeCount int
	// slowRelayCount of the relays have slowRelayRate, and need not be included.
	slowRelayCount int
	// The last missingRelayCount of the relays never start.
	missingRelayCount int
	// isLarge selects largeNetworkKeys, and isSmall smallNetworkKeys without a sketch.
	isLarge, isSmall bool
	// megabitRate applies to each direction of the link of each collector's node.
	megabitRate float64
	// rateFactor, unless it is 0, replaces megabitRate by that multiple of what plan states for each node, from the opening of the first
	// enroll window. It needs reportGrace and enrollWindow.
	rateFactor float64
	// roundTrip applies between any two hosts, and lossProbability to each packet.
	roundTrip       time.Duration
	lossProbability float64
	// destroysNode has the first node of each replicated collector destroyed once the tally's has a quarter of its reports' bytes.
	destroysNode bool
	// restartsNodes has each of the tally's nodes stopped for restartDowntime, at equal distances in the time that the links need.
	restartsNodes bool
	// The links of the tally's last degradedNodeCount nodes fall to degradedFraction of their rate, a second before the round's end.
	degradedNodeCount int
	// startsAtOnce starts all relays at the same time, instead of one after another.
	startsAtOnce bool
	// overlapsLaterRounds makes a round as short as its enroll window, and lets the relays enroll for and end every later one.
	overlapsLaterRounds bool
	// reportGrace and enrollWindow are 0 for periods that suffice for the links.
	reportGrace, enrollWindow time.Duration
	// endsAfterReports omits the closing.
	endsAfterReports bool
}

// outcome holds the measurements of a scenario.
type outcome struct {
	includedCount int
	// megabitRate is that of the tally's links.
	megabitRate float64
	// enrollTime is from the opening of the enroll window to the last confirmed enrollment.
	enrollTime time.Duration
	// confirmationTimes counts from the first report's request, and is in ascending order.
	confirmationTimes []time.Duration
	// linkTime is what the links of the remaining nodes need for all reports.
	linkTime time.Duration
	// publishDelay is from the scheduled deadline until a client has the result.
	publishDelay time.Duration
	// byteRatio is the greatest ratio of the IP bytes that a node has received to its relays' enrollments and reports. It covers one
	// burst of each, from the opening of the next round's enroll window. burstByteRatio omits the time between the two bursts.
	byteRatio, burstByteRatio float64
	reportAttempts            int
	// peakMemory is the most bytes that have been resident in any remaining node of the tally, and of a keeper.
	peakMemory map[workload.Target]int
}

// run is a scenario in progress.
type run struct {
	scenario
	t       testing.TB
	files   *layout.Layout
	traffic *trafficRecord
	// hosts is in the order of files.ListNodes.
	hosts []*host
	// meanReportSize is in bytes.
	meanReportSize int
	// keeperMegabitRate replaces megabitRate at the keepers, unless it is 0.
	keeperMegabitRate float64
	relays            sync.WaitGroup
}

func (s scenario) getByteRate() float64 { return s.megabitRate * bytesPerMegabit }

func (s scenario) countHealthyRelays() int {
	return s.relayCount - s.slowRelayCount - s.missingRelayCount
}

func (s scenario) countRemainingNodes() int {
	if s.destroysNode {
		return s.tallyNodeCount - 1
	}
	return s.tallyNodeCount
}

// chooseSchedule returns the schedule whose first round ends soonest, among those with time for each phase on 4 cores.
func (s scenario) chooseSchedule(meanReportSize int) (schedule measurement.Schedule, id protocol.RoundID) {
	estimateTime := func(fixedTime, timePerRelay time.Duration, sizePerRelay, nodeCount int) time.Duration {
		transferTime := computeTransferTime(s.relayCount*sizePerRelay/nodeCount, s.getByteRate())
		return (fixedTime + time.Duration(s.relayCount)*timePerRelay + transferTime).Round(time.Second)
	}
	connectTime := estimateTime(10*time.Second, 2*time.Millisecond, 18_000, s.tallyNodeCount)
	schedule.EnrollWindow = cmp.Or(s.enrollWindow, estimateTime(10*time.Second, 4*time.Millisecond, 22_000, s.tallyNodeCount))
	schedule.ReportGrace = cmp.Or(s.reportGrace, estimateTime(20*time.Second, 0, meanReportSize*4/3, s.countRemainingNodes()))
	schedule.PublishTimeout = estimateTime(time.Minute, 0, meanReportSize*2, s.countRemainingNodes())
	if s.rateFactor > 0 {
		connectTime = estimateTime(15*time.Second, 3*time.Millisecond, 0, 1)
	}
	if s.overlapsLaterRounds {
		// The network starts just too late for the previous round.
		schedule.RoundDuration = schedule.EnrollWindow
		seconds := int64(schedule.RoundDuration.Seconds())
		id = protocol.RoundID((time.Now().Unix()/seconds + 3) * seconds)
		time.Sleep(time.Until(id.Time().Add(time.Second - 2*schedule.RoundDuration)))
		return schedule, id
	}
	// The tally describes its first round only two sync intervals before the enroll window, or earlier.
	connectTime = max(connectTime, 2*protocol.ComputeSyncInterval(schedule)+minStartTime)
	earliestStart := time.Now().Add(connectTime + schedule.EnrollWindow).Unix()
	var bestEnd time.Time
	minDuration := schedule.EnrollWindow
	if s.rateFactor > 0 {
		minDuration = plannedWindowCount * schedule.EnrollWindow
		schedule.PublishTimeout = plannedGraceCount * schedule.ReportGrace
	}
	for duration := minDuration; duration < 3*minDuration; duration += time.Second {
		seconds := int64(duration.Seconds())
		start := protocol.RoundID((earliestStart + seconds - 1) / seconds * seconds)
		isFirstRound := time.Until(start.Time().Add(-duration)) < schedule.EnrollWindow
		if end := start.Time().Add(duration); isFirstRound && (id == 0 || end.Before(bestEnd)) {
			schedule.RoundDuration = duration
			id = start
			bestEnd = end
		}
	}
	return schedule, id
}

// runScenario fails t unless the round is published with an exact total and every relay that is not slow, or s.endsAfterReports is set.
func runScenario(t testing.TB, s scenario) (measured outcome) {
	requireNamespaces(t)
	binary := harness.GetBinaries(t).Kalcount
	r := &run{scenario: s, t: t}
	id := r.writeFiles()
	r.startCollectors(binary, id)
	r.startRelays(id)
	schedule := r.files.Measurement.Schedule
	times := protocol.ComputeTimes(id, schedule)
	ctx, cancel := context.WithTimeout(t.Context(), min(time.Until(times.GetExpiryTime()), *runTimeout))
	defer cancel()
	deadline := times.GetEndTime().Add(schedule.ReportGrace)
	client, err := results.NewClient("http://"+r.files.GetHTTPAddress(workload.Node{Collector: 1, Index: r.files.KeeperNodeCount - 1}), r.files.BuildGenerations())
	assert.RequireNoError(t, err)
	defer client.Close()
	published := make(chan *results.View, 1)
	go func() {
		defer cancel()
		published <- waitForResult(ctx, client, id, deadline)
	}()
	measured = r.measureBurst(ctx, id.Time().Add(-schedule.EnrollWindow))
	measured.megabitRate = r.megabitRate
	if s.endsAfterReports {
		return measured
	}
	if view := <-published; view == nil {
		t.Errorf("round %s has no result by its expiry or by -run-timeout", id)
	} else {
		measured.includedCount = view.Totals.IncludedCount
		r.checkResult(view)
	}
	measured.publishDelay = time.Since(deadline)
	measured.peakMemory = map[workload.Target]int{}
	for index, collectorNode := range r.files.ListNodes() {
		role := collectorNode.GetRole()
		measured.peakMemory[role] = max(measured.peakMemory[role], r.hosts[index].readPeakMemory())
	}
	return measured
}

func (r *run) writeFiles() (id protocol.RoundID) {
	minIncludedFraction := 0.85
	networkKeys := usualNetworkKeys
	if r.isLarge {
		minIncludedFraction = 0.6
		networkKeys = largeNetworkKeys
	} else if r.isSmall {
		networkKeys = smallNetworkKeys
	}
	plan, err := workload.Parse("links", fmt.Appendf(nil, workloadFormat, minIncludedFraction, r.relayCount, r.tallyNodeCount, networkKeys))
	assert.RequireNoError(r.t, err)
	if r.isSmall {
		plan.Measurement.Distincts = nil
	}
	sumShape := plan.Measurement.ComputeLayout(measurement.AllRoles).Shape
	for _, listed := range plan.Relays {
		r.meanReportSize += measurement.SelectSegments(sumShape, listed.Roles).GetByteCount()
	}
	r.meanReportSize /= r.relayCount
	directory, err := os.MkdirTemp(cmp.Or(*outputDirectory, r.t.TempDir()), "")
	assert.RequireNoError(r.t, err)
	if r.rateFactor > 0 {
		r.applyPlannedRates(plan)
	}
	plan.Measurement.Schedule, id = r.chooseSchedule(r.meanReportSize)
	r.files = &layout.Layout{
		Topology: plan.Network.Topology, Directory: directory, BasePort: 3000, Measurement: plan.Measurement, Relays: plan.Relays,
		DeriveKey: func(name string) [32]byte { return workload.DeriveSeed(1, name) },
	}
	address := networkPrefix.Addr()
	for range r.files.ListNodes() {
		address = address.Next()
		r.files.Hosts = append(r.files.Hosts, address.String())
	}
	assert.RequireNoError(r.t, r.files.Write(r.files.ListNodes(), nil))
	return id
}

func (r *run) createLog(name string) *os.File {
	file, err := os.Create(filepath.Join(r.files.Directory, name+".log"))
	assert.RequireNoError(r.t, err)
	r.t.Cleanup(func() { file.Close() })
	return file
}

func (r *run) startCollectors(binary string, id protocol.RoundID) {
	links := topology{Rates: map[netip.Addr]float64{}, Delay: r.roundTrip / 2, LossProbability: r.lossProbability}
	for index := range r.slowRelayCount {
		links.Rates[getRelayAddress(index)] = slowRelayRate
	}
	for index, collectorNode := range r.files.ListNodes() {
		command := exec.Command(binary, string(collectorNode.GetRole()), "--config", r.files.GetPath(collectorNode.GetName(), config.FileName))
		command.Stderr = r.createLog(collectorNode.GetName())
		address := netip.MustParseAddr(r.files.Hosts[index])
		links.Rates[address] = r.getByteRate()
		if collectorNode.GetRole() == workload.Keeper {
			links.Rates[address] = cmp.Or(r.keeperMegabitRate, r.megabitRate) * bytesPerMegabit
		}
		r.hosts = append(r.hosts, startHost(r.t, address, command))
	}
	for _, address := range r.files.Hosts[r.tallyNodeCount-r.degradedNodeCount : r.tallyNodeCount] {
		links.Degraded = append(links.Degraded, netip.MustParseAddr(address))
	}
	links.DegradedAt = id.Time().Add(r.files.Measurement.Schedule.RoundDuration - time.Second)
	if r.rateFactor > 0 {
		for address := range links.Rates {
			links.Rates[address] /= degradedFraction
			links.Degraded = append(links.Degraded, address)
		}
		links.DegradedAt = id.Time().Add(-r.files.Measurement.Schedule.EnrollWindow)
	}
	startEmulator(r.t, append(slices.Clip(r.hosts), createRelayHost(r.t)), links)
}

func (r *run) startRelays(id protocol.RoundID) {
	logger := slog.New(slog.NewTextHandler(r.createLog("relays"), nil))
	r.traffic = &trafficRecord{
		round: id, logger: logger, slowRelayCount: r.slowRelayCount, burstStarted: make(chan struct{}),
		uploads: map[uploadKey]upload{}, enrolledAt: map[int]time.Time{}, isEnrolledNext: map[int]bool{},
	}
	r.relays.Go(r.traceReceivedBytes)
	settings := &node.Settings{Generations: r.files.BuildGenerations()}
	r.t.Cleanup(r.relays.Wait)
	start := time.Now()
	interval := id.Time().Add(-r.files.Measurement.Schedule.EnrollWindow).Sub(start) * 3 / 4 / time.Duration(r.relayCount)
	for index := range r.relayCount - r.missingRelayCount {
		if !r.startsAtOnce {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		}
		r.startRelay(index, settings)
	}
}

func waitUntil(ctx context.Context, isReached func() bool) {
	for ctx.Err() == nil && !isReached() {
		time.Sleep(pollInterval)
	}
}

// listReceivedBytes returns a count for each node of the tally.
func (r *run) listReceivedBytes() (byteCounts []int) {
	for _, h := range r.hosts[:r.tallyNodeCount] {
		byteCounts = append(byteCounts, h.countReceivedBytes())
	}
	return byteCounts
}

// traceReceivedBytes logs the counts until the end of the test.
func (r *run) traceReceivedBytes() {
	for r.t.Context().Err() == nil {
		r.traffic.logger.Info("received", "time_ms", time.Now().UnixMilli(), "bytes", r.listReceivedBytes())
		time.Sleep(traceInterval)
	}
}

// measureBurst returns once every report is confirmed, or ctx has ended.
func (r *run) measureBurst(ctx context.Context, enrollStart time.Time) (measured outcome) {
	addresses := r.files.BuildGenerations().GetLatest().Tally.ListAddresses()
	time.Sleep(time.Until(enrollStart.Add(r.files.Measurement.Schedule.RoundDuration)))
	bytesAtEnrollStart := r.listReceivedBytes()
	burstStart := r.traffic.round.Time().Add(r.files.Measurement.Schedule.RoundDuration)
	waitUntil(ctx, func() bool {
		return r.traffic.countNextEnrollments() == r.countHealthyRelays() || time.Until(burstStart) < collectionTime
	})
	bytesAtEnrollEnd := r.listReceivedBytes()
	// A collection of all relays' memory would pause them in the burst.
	time.Sleep(time.Until(burstStart) - collectionTime)
	runtime.GC()
	time.Sleep(time.Until(burstStart))
	bytesAtBurstStart := r.listReceivedBytes()
	select {
	case <-r.traffic.burstStarted:
	case <-ctx.Done():
		r.t.Fatal("no relay has sent a report")
	}
	if r.destroysNode {
		// The enrollments of the seals precede the reports.
		sealSize := protocol.SealLayerCount * len(r.files.BuildGenerations()[0].Keepers) * mask.EncapsulationSize
		threshold := bytesAtBurstStart[0] + r.countHealthyRelays()*(sealSize+r.meanReportSize/4)/r.tallyNodeCount
		waitUntil(ctx, func() bool { return r.hosts[0].countReceivedBytes() >= threshold })
		for index, collectorNode := range r.files.ListNodes() {
			if collectorNode.Index == 0 && r.files.CountNodes(collectorNode.GetRole()) > 1 {
				r.hosts[index].destroyHost()
			}
		}
		r.traffic.logger.Info("the test has destroyed the first nodes")
	}
	if r.restartsNodes {
		r.restartNodesInTurn()
	}
	waitUntil(ctx, func() bool { return r.traffic.countConfirmations() == r.countHealthyRelays() })
	for slot, byteCount := range r.listReceivedBytes() {
		enrollmentSize, reportSize := r.traffic.sumUploads(addresses[slot])
		measured.linkTime += computeTransferTime(reportSize/r.countRemainingNodes(), r.getByteRate())
		if isDestroyed := r.destroysNode && slot == 0; !isDestroyed {
			receivedSize := byteCount - bytesAtEnrollStart[slot]
			uploadSize := float64(enrollmentSize + reportSize)
			idleSize := bytesAtBurstStart[slot] - bytesAtEnrollEnd[slot]
			measured.byteRatio = max(measured.byteRatio, float64(receivedSize)/uploadSize)
			measured.burstByteRatio = max(measured.burstByteRatio, float64(receivedSize-idleSize)/uploadSize)
		}
	}
	r.traffic.mutex.Lock()
	defer r.traffic.mutex.Unlock()
	for enrolledAt := range maps.Values(r.traffic.enrolledAt) {
		measured.enrollTime = max(measured.enrollTime, enrolledAt.Sub(enrollStart))
	}
	for _, confirmedAt := range r.traffic.confirmations {
		measured.confirmationTimes = append(measured.confirmationTimes, confirmedAt.Sub(r.traffic.burstStart))
	}
	measured.reportAttempts = r.traffic.reportAttempts
	return measured
}

func (r *run) restartNodesInTurn() {
	linkTime := computeTransferTime(r.countHealthyRelays()*r.meanReportSize/r.tallyNodeCount, r.getByteRate())
	for slot, h := range r.hosts[:r.tallyNodeCount] {
		time.Sleep(linkTime / time.Duration(r.tallyNodeCount+1))
		r.traffic.logger.Info("the test restarts a node", "slot", slot)
		h.stopProcess(syscall.SIGTERM)
		time.Sleep(restartDowntime)
		assert.RequireNoError(r.t, h.startProcess(h.command))
	}
}

// waitForResult returns nil if ctx ends first.
func waitForResult(ctx context.Context, client *results.Client, id protocol.RoundID, deadline time.Time) (view *results.View) {
	waitUntil(ctx, func() bool {
		time.Sleep(resultPollInterval)
		if time.Now().After(deadline) {
			view, _ = client.FetchResult(ctx, id)
		}
		return view != nil
	})
	return view
}

func (r *run) checkResult(view *results.View) {
	excludedIndexes, err := lightrelay.CheckTotals(view.Result, r.files.Relays)
	healthyIndexes := slices.DeleteFunc(excludedIndexes, func(index int) bool { return index < r.slowRelayCount || index >= r.relayCount-r.missingRelayCount })
	if len(healthyIndexes) > 0 {
		r.t.Errorf("round %s excludes %d healthy relays", view.Round.ID, len(healthyIndexes))
	} else if err != nil {
		r.t.Errorf("round %s: %v", view.Round.ID, err)
	}
}
