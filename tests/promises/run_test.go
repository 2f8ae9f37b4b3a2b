package promises

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// The network and schedule of every scenario. Times are in seconds.
const (
	defaultRelayCount   = 8
	keeperCount         = 3
	roundSeconds        = 20
	graceSeconds        = 10
	timeoutSeconds      = 30
	settleSeconds       = 5
	maxSourceGapSeconds = 4

	startupTimeout = 2 * time.Minute
	recordFileName = "record.jsonl"
)

func convertSeconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }

// run is one scenario in progress.
type run struct {
	t        *testing.T
	scenario scenario
	network  *harness.Network
	writer   *record.Writer
	setup    record.Setup
	// cleanups end the sources and relays that the scenario has started.
	cleanupMutex sync.Mutex
	cleanups     []func()
	// sources holds each relay's first daemon. Only that relay's source faults access an element during the run.
	sources []daemon
	// leavingNodes are those of the collector that a successor replaces.
	leavingNodes []*harness.Node
	// logDirectory holds the followed logs and the batches. It is outside the network's directory, because they hold raw events.
	logDirectory string
	// relayMetricsURLs is indexed by a relay's name, and empty without breakdowns.
	relayMetricsURLs map[string]string
}

func runScenario(t *testing.T, s scenario) check.Report {
	relayCount := s.getRelayCount()
	r := &run{t: t, scenario: s, sources: make([]daemon, relayCount), logDirectory: t.TempDir()}
	r.network = harness.NewNetwork(t, harness.Options{
		RelayCount: relayCount, KeeperCount: keeperCount, Proxied: !s.changesAddresses(), TallyNodeCount: s.tallyNodeCount, KeeperNodeCount: s.keeperNodeCount,
		RoundDuration: s.scaleSeconds(roundSeconds), ReportGrace: s.scaleSeconds(graceSeconds), PublishTimeout: s.scaleSeconds(timeoutSeconds),
		Measurement: record.FormatMeasurement(relayCount, s.getTickBinsPerRelay(), s.scaleSeconds(maxSourceGapSeconds)),
	})
	recordFile := filepath.Join(r.network.Directory, recordFileName)
	var err error
	r.writer, err = record.OpenWriter(recordFile)
	requireNoError(t, err)
	r.recordRun()
	r.checkResumptions()
	r.checkFlippedBits()
	r.checkTallyLogs()
	r.recordNodeFailures()
	for _, relay := range r.network.Relays {
		requireNoError(t, probe.RecordLog(relay.Name, relay.GetLogFile(), r.writer))
	}
	requireNoError(t, r.writer.Close())
	input, err := record.ReadFiles(recordFile)
	requireNoError(t, err)
	return check.VerifyRecord(input)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *run) recordRun() {
	r.configureNodes()
	nodes := r.network.ListNodes()
	if r.scenario.change == rekeying {
		nodes = r.detachLeavingCollector()
	}
	for _, planned := range r.scenario.faults {
		if node := r.network.FindNode(planned.node); planned.action == record.Unlisted {
			requireNoError(r.t, r.network.UnlistNode(node))
			nodes = slices.DeleteFunc(nodes, func(other *harness.Node) bool { return other == node })
		}
	}
	for _, node := range nodes {
		requireNoError(r.t, node.Start())
	}
	for _, node := range nodes {
		requireNoError(r.t, node.WaitUntilListening(startupTimeout))
	}
	stopProbes := r.startProbes()
	defer stopProbes()

	earliestStart := time.Now().Add(r.scenario.scaleSeconds(settleSeconds))
	first, err := nodes[0].WaitForRound(startupTimeout, "a future round", func(round api.Round) bool {
		return round.Start.After(earliestStart)
	})
	requireNoError(r.t, err)
	timeScale := r.scenario.getTimeScale()
	r.setup = record.Setup{
		RelayCount: len(r.sources), KeeperCount: keeperCount, HasPendingChanges: r.scenario.change != "",
		TallyNodeCount: r.scenario.tallyNodeCount, KeeperNodeCount: r.scenario.keeperNodeCount, MaxSourceGapSeconds: timeScale * maxSourceGapSeconds,
		RoundSeconds: timeScale * roundSeconds, GraceSeconds: timeScale * graceSeconds,
		PublishTimeoutSeconds: timeScale * timeoutSeconds, SettleSeconds: timeScale * settleSeconds,
		FirstRound: first.Start, RoundCount: r.scenario.roundCount,
	}
	if r.scenario.hasBreakdowns {
		r.setup.Rosters = r.scenario.listRosters()
	}
	if r.scenario.hasLiar {
		r.setup.Liar = record.FormatRelayName(liarIndex)
	}
	r.setup.MinIncludedCount = record.ComputeMinIncludedCount(r.setup.CountListedRelays())
	r.writer.Append(record.Record{Setup: &r.setup})
	initialSamples := r.scrapeMetrics()
	r.injectFaults()
	r.waitForOutcomes()
	if r.scenario.checksAlerts {
		r.checkAlerts(initialSamples)
	}
	r.checkCollectorStatuses()
}

func (r *run) configureNodes() {
	if r.scenario.hasBreakdowns {
		r.writeVersions()
		r.exportRelayMetrics()
	}
	if r.scenario.change == followedRosters {
		r.configureFollowing()
	}
	for _, node := range r.network.ListNodes() {
		r.resetLinkRate(node)
	}
	for _, node := range r.network.Tally.Siblings {
		node.SetOpenFileLimit(r.scenario.tallyOpenFileLimit)
		if r.scenario.isSuspended {
			requireNoError(r.t, node.SetConfigValue(heldConnectionsKey, 1))
		}
	}
	for index, relay := range r.network.Relays {
		plan := r.scenario.getDaemonPlan(index)
		if plan.count > 0 {
			requireNoError(r.t, relay.SetConfigValue("source_mode", "continuous"))
			requireNoError(r.t, relay.SetConfigValue("source_count", plan.getDeclaredCount()))
		}
	}
	for _, planned := range r.scenario.faults {
		if planned.needsClockBinary() {
			requireNoError(r.t, r.network.FindNode(planned.node).EnableClockOffset())
		}
	}
}

// startProbes returns a function that makes the final read and then ends the load.
func (r *run) startProbes() func() {
	readerContext, stopReaders := context.WithCancel(context.Background())
	senderContext, stopSenders := context.WithCancel(context.Background())
	var readers, senders sync.WaitGroup
	for _, collector := range r.network.ListCollectors() {
		reader := &probe.Reader{
			Node: collector.Name, URL: collector.URL, KeyDirectory: collector.GetRoundKeyDirectory(),
			Kalcount: r.network.Binaries.Kalcount, NetworkFile: r.network.GetNetworkFile(), Writer: r.writer,
		}
		readers.Go(func() { reader.Run(readerContext) })
	}
	if r.scenario.hasBreakdowns {
		scanner := &probe.Scanner{Directory: r.network.Directory, RecordFile: r.getPath(recordFileName), Writer: r.writer}
		readers.Go(func() { scanner.Run(readerContext) })
	}
	for index, relay := range r.network.Relays {
		r.startDaemons(index)
		if r.scenario.getDaemonPlan(index).sendsBatches {
			senders.Go(func() {
				probe.SendBatches(senderContext, r.network.Binaries.Kalcount, r.buildProbeRelay(index, relay.GetEventSocket()), nil, r.writer)
			})
		}
		readers.Go(func() {
			probe.PollStatus(readerContext, r.network.Binaries.Kalcount, relay.Name, relay.GetConfigFile(), convertSeconds(cmp.Or(r.scenario.statusSeconds, roundSeconds)), r.writer)
		})
	}
	return func() {
		stopReaders()
		readers.Wait()
		stopSenders()
		senders.Wait()
		for _, cleanup := range r.cleanups {
			cleanup()
		}
	}
}

func (r *run) addCleanup(cleanup func()) {
	r.cleanupMutex.Lock()
	defer r.cleanupMutex.Unlock()
	r.cleanups = append(r.cleanups, cleanup)
}

// waitForOutcomes returns once every running collector has closed the scenario's rounds, or a grace
// period after the last expiry. The checker reports a round that is still open.
func (r *run) waitForOutcomes() {
	lastEnd := r.setup.FirstRound.Add(r.scenario.scaleSeconds(float64(r.setup.RoundCount * roundSeconds)))
	time.Sleep(time.Until(lastEnd))
	limit := lastEnd.Add(r.scenario.scaleSeconds(graceSeconds + timeoutSeconds + graceSeconds))
	_ = harness.WaitUntil(max(time.Until(limit), convertSeconds(graceSeconds)), "all rounds are closed", func() bool {
		return !slices.ContainsFunc(r.network.ListCollectors(), func(collector *harness.Node) bool {
			rounds, err := api.FetchRounds(collector.URL)
			return collector.GetProcessID() != 0 && (err != nil || slices.ContainsFunc(rounds, func(round api.Round) bool {
				return !round.End.After(lastEnd) && !round.IsClosed()
			}))
		})
	})
	// Results spread to every collector, and keys are erased, within the settle time.
	time.Sleep(r.scenario.scaleSeconds(settleSeconds + 2))
}

// recordNodeFailures records each node that exited by itself, and each file, snapshot or log that
// holds the client address or unmasked counters.
func (r *run) recordNodeFailures() {
	for _, node := range slices.Concat(r.network.ListNodes(), r.leavingNodes) {
		for _, status := range node.ListUnexpectedExits() {
			r.writer.AppendFailure("stays-up", "%s exited by itself: %s", node.Name, status)
		}
	}
	r.network.KillAll()
	requireNoError(r.t, filepath.WalkDir(r.network.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(record.ClientAddress)) {
			r.writer.AppendFailure("no-raw-events", "%s holds the client address", path)
		}
		// A collector's results and summaries hold the published totals, and the record holds the sources' counts.
		holdsTotals := slices.Contains([]string{"results", "summaries"}, filepath.Base(filepath.Dir(path))) || filepath.Ext(path) == resultSuffix
		if !holdsTotals && entry.Name() != recordFileName && probe.ContainsUnmaskedCounters(content) {
			r.writer.AppendFailure("no-unmasked-counters", "%s holds counters without a mask", path)
		}
		return err
	}))
}
