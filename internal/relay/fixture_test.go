package relay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	roundID     = nodetest.RoundID
	startTick   = int64(roundID)
	streamEvent = `{"type":"exit_stream"}` + "\n"
	noReport    = -1
)

// fixture is an honest relay without noise. The test plays its tally and its sources.
type fixture struct {
	*nodetest.Peers
	t        testing.TB
	settings *node.Settings
	options  relay.Options
	store    *nodetest.Store
	runtime  *nodetest.Runtime
	relay    *relay.Relay

	// rounds holds roundID and the next round, which last 60 ticks each.
	rounds [2]*protocol.Round
	// nextStatus answers the next poll. Later polls get a status without news.
	nextStatus    *protocol.Status
	latestPoll    *protocol.StatusRequest
	isUnreachable bool
	// clockOffset is the relay's clock minus the tally's.
	clockOffset time.Duration
	enrollments []protocol.Enrollment
	reports     []*protocol.Report
}

// newFixture returns a relay that holds no descriptor, 10 ticks before roundID.
func newFixture(t testing.TB) *fixture {
	f := &fixture{Peers: nodetest.NewPeers(t), t: t, store: nodetest.NewStore(), options: relay.Options{Masker: nodetest.Masker{OmitNoise: true}}}
	f.settings = &node.Settings{Chain: f.Chain}
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(60*index)))
	}
	f.startRelay(time.Unix(startTick-10, 0))
	return f
}

// newDescribedFixture returns a relay that holds both rounds.
func newDescribedFixture(t testing.TB, checkpointInterval time.Duration) *fixture {
	f := newFixture(t)
	f.options.CheckpointInterval = checkpointInterval
	f.restartRelay()
	roles := nodetest.GetRelayRoles(0)
	f.sendStatus(&protocol.Status{Descriptors: []protocol.SignedDescriptor{f.rounds[0].Signed, f.rounds[1].Signed}, Roles: []roster.Role{roles, roles}})
	return f
}

func (f *fixture) startRelay(now time.Time) {
	var env *node.Environment
	env, f.runtime = nodetest.NewEnvironment(nodetest.GetRelayKey(0), f.store, f.settings, now)
	startedAt := now.Add(-f.clockOffset)
	f.options.GetUptime = func() time.Duration { return f.runtime.Now().Add(-f.clockOffset).Sub(startedAt) }
	f.relay = relay.New(env, f.options)
}

// restartRelay is a crash, unless the test has called Shutdown.
func (f *fixture) restartRelay() { f.startRelay(f.runtime.Now().Add(time.Millisecond)) }

func (f *fixture) answerAsTally(_ network.Collector, request protocol.Message) protocol.Message {
	if f.isUnreachable {
		return nil
	}
	switch request := request.(type) {
	case *protocol.StatusRequest:
		status := f.nextStatus
		f.latestPoll, f.nextStatus = request, nil
		if status == nil {
			status = new(protocol.Status)
			for _, held := range request.Rounds {
				status.Rounds = append(status.Rounds, protocol.RoundStatus{Round: held.Round})
			}
		}
		status.Incarnation, status.Time = 1, f.runtime.Now().Add(-f.clockOffset).UnixMilli()
		return status
	case *protocol.EnrollRequest:
		for _, known := range f.enrollments {
			if known.Header.Descriptor == request.Enrollment.Header.Descriptor && request.Enrollment.Header.Lineage.Contradicts(known.Header.Lineage) {
				return protocol.Refuse(protocol.Rejected, "outdated checkpoint")
			}
		}
		f.enrollments = append(f.enrollments, request.Enrollment)
	case *protocol.Report:
		f.reports = append(f.reports, request)
	}
	return &protocol.Confirmation{Incarnation: 1}
}

func (f *fixture) advanceBy(duration time.Duration) {
	f.runtime.SetTime(f.runtime.Now().Add(duration))
	if !f.runtime.RunUntilIdle(f.relay, f.answerAsTally) {
		f.t.Fatal("the relay is in a busy loop")
	}
}

// advanceTo moves the clock to a tick, relative to startTick, in steps that are too short to count as a pause.
func (f *fixture) advanceTo(offset int64) {
	for f.runtime.Now().Unix() < startTick+offset {
		f.advanceBy(time.Second)
	}
}

// sendStatus delivers status, and lets the relay poll once more so that latestPoll shows the effect.
func (f *fixture) sendStatus(status *protocol.Status) {
	f.nextStatus = status
	f.advanceBy(100 * time.Millisecond)
	f.advanceBy(100 * time.Millisecond)
}

// readReport returns the unmasked report of one of the rounds, or a vector that is not allocated.
func (f *fixture) readReport(roundIndex int) vector.Vector {
	round := f.rounds[roundIndex]
	index := slices.IndexFunc(f.reports, func(report *protocol.Report) bool { return report.Round == round.ID })
	if index < 0 {
		return vector.Vector{}
	}
	report := f.reports[index]
	assert.RequireNoError(f.t, round.VerifyReport(nodetest.GetRelayKey(0).Public(), report))
	enrollment := f.enrollments[slices.IndexFunc(f.enrollments, func(e protocol.Enrollment) bool { return e.Header.Digest() == report.Enrollment })]
	plain := f.RemoveMasks(f.t, round, &nodetest.Contribution{Enrollment: enrollment, Report: report})
	if plain.ComputeResidue() != (vector.Residue{}) {
		f.t.Fatal("the unmasked report fails its checksum")
	}
	return plain
}

// requireCounts runs past the end of both rounds and compares their reported numbers of streams.
func (f *fixture) requireCounts(expected [2]int64) {
	f.t.Helper()
	f.advanceTo(125)
	actual := [2]int64{noReport, noReport}
	for index := range actual {
		if plain := f.readReport(index); plain.IsAllocated() {
			actual[index] = int64(plain.Counters()[0])
		}
	}
	if actual != expected {
		f.t.Fatalf("reported counts are %v, expected %v (%d stands for no report)", actual, expected, noReport)
	}
}

// connectSource opens a session and sends text.
func (f *fixture) connectSource(text string) *relay.Session {
	session := f.relay.OpenSession(func() {})
	sendChunks(session, text, len(text))
	return session
}

// sendChunks passes text to session as a reader with reads of chunkSize bytes would.
func sendChunks(session *relay.Session, text string, chunkSize int) (maxRemainder int) {
	var buffer []byte
	for chunk := range slices.Chunk([]byte(text), max(chunkSize, 1)) {
		buffer = append(buffer, chunk...)
		buffer = buffer[session.Consume(buffer):]
		maxRemainder = max(maxRemainder, len(buffer))
	}
	return maxRemainder
}

func readOutput(session *relay.Session) string {
	output, _ := session.TakeOutput(nil)
	return string(output)
}

func requireOutput(t *testing.T, session *relay.Session, expected string, isExpectedClosing bool) {
	t.Helper()
	if output, isClosing := session.TakeOutput(nil); !bytes.Contains(output, []byte(expected)) || isClosing != isExpectedClosing {
		t.Fatalf("output is %.500q and isClosing is %t, expected %q and %t", output, isClosing, expected, isExpectedClosing)
	}
}

func formatLine(message tick.Message) string { return string(tick.Append(nil, message)) }

// formatHello and formatTicks take ticks relative to startTick. Every source starts at -10.
func formatHello(source string, acknowledged int64) string {
	return formatLine(tick.Hello{Version: tick.Version, Source: source, Start: startTick - 10, Acknowledged: startTick + acknowledged})
}

func formatTicks(first, last int64, streamCount int) string {
	return formatLine(tick.Begin(startTick+first)) + strings.Repeat(streamEvent, streamCount) + formatLine(tick.End(startTick+last))
}

var (
	// prologue takes source "a" to the start of the first round.
	prologue = formatHello("a", -11) + formatTicks(-10, -1, 0)
	goodbye  = formatLine(tick.Goodbye{})
)
