package erasure

import (
	"cmp"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	waitTimeout          = time.Minute
	defaultRoundDuration = 6 * time.Second
	// longPublishTimeout is for a test that needs no expiry, after which the keepers have no secret for a positive control.
	longPublishTimeout = 10 * time.Minute
)

// measurementText has wide noise and a small, densely filled sketch, so that neither matches memory by chance.
const measurementText = `
[privacy]
epsilon = 0.3
delta = 1e-11

[[statistic]]
name = "bytes_by_port"
event = "exit_stream"
role = "exit"
sum = ["bytes_read"]
user_bound = 400_000_000_000
group_by = "port"
value_ranges = ["1-32"]

[[distinct]]
name = "clients"
event = "guard_connection"
role = "guard"
field = "client"
epsilon = 0.5
bits = 4096
expected_total = 100
`

// fixture is a running network in which every relay has enrolled in round. The round needs every relay's report,
// and a relay seals only after its source's ending cut, so a test sets the pace until the expiry.
type fixture struct {
	*harness.Network
	relays []*relay
	round  *protocol.Round
	// isRepeatable is set in runKeeperTest.
	isRepeatable bool
}

type relay struct {
	*harness.Node
	traffic    *recorder
	metricsURL string
	// source has written the round's starting cut.
	source *source
}

// relayCount is the least that a roster allows.
const relayCount = 4

// minKeeperCountWithPause leaves a majority to store the pending set while one keeper is paused.
const minKeeperCountWithPause = 3

func startFixture(t *testing.T) *fixture {
	return startNetwork(t, harness.Options{RelayCount: relayCount, Measurement: measurementText, PublishTimeout: longPublishTimeout})
}

// runKeeperTest runs a test whose positive controls must precede the round's expiry and the unloading of its keys. An attempt whose
// controls end later shows nothing about the product, so it is skipped, and the next one has twice the round duration and publishTimeout.
func runKeeperTest(t *testing.T, options harness.Options, test func(*testing.T, *fixture)) {
	options.RelayCount, options.Measurement = cmp.Or(options.RelayCount, relayCount), cmp.Or(options.Measurement, measurementText)
	publishTimeout := cmp.Or(options.PublishTimeout, longPublishTimeout)
	repeatWhileSkipped(t, defaultRoundDuration, func(t *testing.T, roundDuration time.Duration) {
		options.RoundDuration = roundDuration
		options.PublishTimeout = min(publishTimeout*(roundDuration/defaultRoundDuration), longPublishTimeout)
		f := startNetwork(t, options)
		f.isRepeatable = true
		test(t, f)
	})
}

// repeatWhileSkipped doubles duration after each attempt that skips itself because its set-up has outlasted that.
func repeatWhileSkipped(t *testing.T, duration time.Duration, attempt func(*testing.T, time.Duration)) {
	requirePtraceCapability(t)
	for isSkipped := true; isSkipped; duration *= 2 {
		if duration > longPublishTimeout {
			t.Fatalf("the set-up has outlasted %v", duration/2)
		}
		t.Run(duration.String(), func(t *testing.T) {
			defer func() { isSkipped = t.Skipped() && !t.Failed() }()
			attempt(t, duration)
		})
	}
}

// requireUnexpiredRound follows the capture for a positive control.
func (f *fixture) requireUnexpiredRound(t *testing.T) {
	t.Helper()
	const message = "the round has expired before the end of the positive controls"
	if isExpired := !time.Now().Before(f.round.Times.GetExpiryTime()); isExpired && f.isRepeatable {
		t.Skip(message)
	} else if isExpired {
		t.Fatal(message)
	}
}

// skipIfKeysMayBeUnloaded follows a failed positive control. A keeper's workers have only the keys of the latest rounds.
func (f *fixture) skipIfKeysMayBeUnloaded(t *testing.T) {
	t.Helper()
	const roundCount = node.MaxActiveRoundCount - protocol.MaxRoundsAhead - 1
	if time.Since(f.round.ID.Time()) > roundCount*f.round.Times.GetEndTime().Sub(f.round.ID.Time()) {
		t.Skip("later rounds may have displaced the round's keys before the end of the positive controls")
	}
}

// startNetwork sets the default number of keepers, round duration and grace period in options.
func startNetwork(t *testing.T, options harness.Options) *fixture {
	requirePtraceCapability(t)
	options.KeeperCount = cmp.Or(options.KeeperCount, 2)
	options.RoundDuration = cmp.Or(options.RoundDuration, defaultRoundDuration)
	options.ReportGrace = cmp.Or(options.ReportGrace, time.Second)
	options.HasDaemons = true
	f := &fixture{Network: harness.NewNetwork(t, options)}
	for _, collector := range f.ListCollectors() {
		// The default retention of 7 rounds can be shorter than the grace period.
		assert.RequireNoError(t, collector.SetConfigValue("audit_retained_rounds", 1000))
		assert.RequireNoError(t, collector.Start())
	}
	assert.RequireNoError(t, f.Tally.WaitUntilListening(waitTimeout))
	for _, node := range f.Relays {
		address := f.AllocateAddress()
		assert.RequireNoError(t, node.SetConfigValue("metrics_listen", address))
		assert.RequireNoError(t, node.SetConfigValue("log_level", "debug"))
		f.relays = append(f.relays, &relay{Node: node, traffic: insertRecorder(t, f.Network, node), metricsURL: "http://" + address + "/metrics"})
		assert.RequireNoError(t, node.Start())
	}
	for _, r := range f.relays {
		r.source = openSource(t, r)
	}
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "every relay has enrolled in one round", func() bool {
		for _, r := range f.relays {
			r.source.advanceTo(time.Now().Unix())
		}
		return f.selectRound(t)
	}))
	time.Sleep(time.Until(f.round.ID.Time()))
	for _, r := range f.relays {
		r.source.advanceTo(int64(f.round.ID))
	}
	return f
}

func (f *fixture) selectRound(t *testing.T) bool {
	generations, err := config.LoadNetwork(f.GetNetworkFile())
	assert.RequireNoError(t, err)
	for _, status := range listMessages[protocol.Status](t, f.relays[0].traffic) {
		for _, signed := range status.Descriptors {
			f.round, err = protocol.VerifyDescriptor(generations, signed)
			assert.RequireNoError(t, err)
			isUnready := func(r *relay) bool {
				return r.source.stream.Second >= int64(f.round.ID) || len(f.listEnrollments(t, r)) == 0
			}
			if !slices.ContainsFunc(f.relays, isUnready) {
				return true
			}
		}
	}
	return false
}

// listEnrollments returns the enrollments that a relay has sent for the round, oldest first.
func (f *fixture) listEnrollments(t *testing.T, r *relay) (enrollments []*protocol.Enrollment) {
	for _, request := range listMessages[protocol.EnrollRequest](t, r.traffic) {
		if request.Enrollment.Header.Descriptor == f.round.Digest {
			enrollments = append(enrollments, &request.Enrollment)
		}
	}
	return enrollments
}

func (f *fixture) waitForReport(t *testing.T, r *relay) (report *protocol.Report) {
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the tally has confirmed the report of "+r.Name, func() bool {
		for _, candidate := range listMessages[protocol.Report](t, r.traffic) {
			if candidate.Round == f.round.ID {
				report = candidate
			}
		}
		return report != nil && f.isReportConfirmed(t, r)
	}))
	return report
}

// reportRound ends the round at a relay without further events, and returns its report once that is confirmed.
func (f *fixture) reportRound(t *testing.T, r *relay) *protocol.Report {
	r.getSource(t).advanceTo(f.round.Times.GetEndTime().Unix())
	return f.waitForReport(t, r)
}

// reportBeforePause is reportRound for the last relay of the round's set, after which it pauses keepers. A report needs every keeper, so the
// other relays are paused meanwhile: without their consent no vote begins.
func (f *fixture) reportBeforePause(t *testing.T, r *relay, keepers ...*harness.Node) *protocol.Report {
	others := slices.DeleteFunc(slices.Clone(f.Relays), func(other *harness.Node) bool { return other == r.Node })
	for _, other := range others {
		assert.RequireNoError(t, other.Pause())
	}
	report := f.reportRound(t, r)
	for _, keeper := range keepers {
		assert.RequireNoError(t, keeper.Pause())
	}
	for _, other := range others {
		assert.RequireNoError(t, other.Resume())
	}
	return report
}

func (f *fixture) isReportConfirmed(t *testing.T, r *relay) bool {
	return slices.ContainsFunc(f.listLogLines(captureDisk(t, r.Node)), confirmationLine.MatchString)
}

// captureOutput returns a relay's files, log, metrics and status output.
func (f *fixture) captureOutput(t *testing.T, r *relay) snapshot {
	metrics, err := api.FetchBytes(r.metricsURL)
	assert.RequireNoError(t, err)
	result := append(captureDisk(t, r.Node), region{"metrics", metrics})
	for _, format := range []string{"text", "json"} {
		// The exit status is not 0 while the relay reports a problem.
		output, err := exec.Command(f.Binaries.Kalcount, "status", "--config", r.GetConfigFile(), "--format", format).Output()
		if len(output) == 0 {
			t.Fatalf("kalcount status of %s printed nothing: %v", r.Name, err)
		}
		result = append(result, region{"status " + format, output})
	}
	return result
}
