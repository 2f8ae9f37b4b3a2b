package erasure

import (
	"bufio"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const waitTimeout = time.Minute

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
// and a relay seals only after its source's goodbye, so a test sets the pace until the expiry.
type fixture struct {
	*harness.Network
	relays []*relay
	round  *protocol.Round
}

type relay struct {
	*harness.Node
	traffic    *recorder
	metricsURL string
	// source has been connected since the round's start.
	source *source
}

// relayCount is the least that a roster allows.
const relayCount = 4

func startFixture(t *testing.T, publishTimeout time.Duration, keeperNodeCount int) *fixture {
	return startNetwork(t, harness.Options{RelayCount: relayCount, KeeperNodeCount: keeperNodeCount, Measurement: measurementText, PublishTimeout: publishTimeout})
}

// startNetwork sets the number of keepers, the round's duration and the grace period in options.
func startNetwork(t *testing.T, options harness.Options) *fixture {
	requirePtraceCapability(t)
	options.KeeperCount, options.RoundDuration, options.ReportGrace = 2, 6*time.Second, time.Second
	f := &fixture{Network: harness.NewNetwork(t, options)}
	for _, collector := range f.ListCollectors() {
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
		// A relay enrolls only once it has had a source.
		s := openSource(t, r, time.Now().Unix())
		s.openTick()
		s.sendGoodbye()
	}
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "every relay has enrolled in one round", func() bool { return f.selectRound(t) }))
	time.Sleep(time.Until(f.round.ID.Time()))
	for _, r := range f.relays {
		r.source = openSource(t, r, int64(f.round.ID))
	}
	return f
}

func (f *fixture) selectRound(t *testing.T) bool {
	chain, err := config.LoadNetwork(f.GetNetworkFile())
	assert.RequireNoError(t, err)
	for _, status := range listMessages[protocol.Status](t, f.relays[0].traffic) {
		for _, signed := range status.Descriptors {
			f.round, err = protocol.VerifyDescriptor(chain, signed)
			assert.RequireNoError(t, err)
			if !slices.ContainsFunc(f.relays, func(r *relay) bool { return len(f.listEnrollments(t, r)) == 0 }) {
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

// reportEmptyRound ends the round at a relay, and returns its report once that is confirmed.
func (f *fixture) reportEmptyRound(t *testing.T, r *relay) *protocol.Report {
	s := r.getSource(t)
	s.openTick()
	s.sendGoodbye()
	return f.waitForReport(t, r)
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

// source speaks the event socket protocol, and sends each tick when the test says so.
type source struct {
	t          *testing.T
	connection net.Conn
	replies    *bufio.Scanner
	start      int64
	nextTick   int64
}

// getSource returns the relay's source for use in t, which may be a subtest.
func (r *relay) getSource(t *testing.T) *source {
	r.source.t = t
	return r.source
}

func openSource(t *testing.T, r *relay, start int64) *source {
	s := &source{t: t, start: start, nextTick: start}
	s.connect(r)
	return s
}

func (s *source) connect(r *relay) {
	assert.RequireNoError(s.t, r.WaitUntilListening(waitTimeout))
	connection, err := net.Dial("unix", r.GetEventSocket())
	assert.RequireNoError(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	assert.RequireNoError(s.t, connection.SetDeadline(time.Now().Add(2*waitTimeout)))
	s.connection, s.replies = connection, bufio.NewScanner(connection)
	s.write(tick.Append(nil, tick.Hello{Version: tick.Version, Source: fmt.Sprint("erasure-", s.start), Start: s.start, Acknowledged: s.nextTick - 1}))
	waitForReply[tick.Welcome](s)
}

func (s *source) write(data []byte) {
	_, err := s.connection.Write(data)
	assert.RequireNoError(s.t, err)
}

func (s *source) openTick() { s.write(tick.Append(nil, tick.Begin(s.nextTick))) }

func (s *source) closeTick() {
	s.write(tick.Append(nil, tick.End(s.nextTick)))
	if ack := waitForReply[tick.Ack](s); ack.Tick != s.nextTick || !ack.Counted {
		s.t.Fatalf("reply is %+v, expected that tick %d is counted", ack, s.nextTick)
	}
	s.nextTick++
}

func (s *source) sendGoodbye() {
	s.write(tick.Append(nil, tick.Goodbye{}))
	waitForReply[tick.Bye](s)
}

// waitForReply skips replies of other types.
func waitForReply[Reply tick.Message](s *source) (reply Reply) {
	for s.replies.Scan() {
		message, err := tick.Parse(s.replies.Bytes())
		assert.RequireNoError(s.t, err)
		if reply, isMatch := message.(Reply); isMatch {
			return reply
		}
	}
	s.t.Fatalf("the connection ended before a reply of type %T: %v", reply, s.replies.Err())
	return reply
}
