package relay_test

import (
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

var (
	batchHello = formatLine(stream.Hello{Version: stream.Version, Batch: true})
	commitLine = formatLine(stream.Commit{})
)

// job sends one batch. It gives up if it gets no ID, and otherwise connects until it has an outcome.
type job struct {
	client
	id         string
	eventCount int
}

// sendBatch runs a job with eventCount events for long enough to enroll.
func (m *machine) sendBatch(eventCount int) *job { return m.repeatBatch("", eventCount) }

func (m *machine) repeatBatch(id string, eventCount int) *job {
	j := &job{client: client{machine: m}, id: id, eventCount: eventCount}
	m.hasEmptyJob = m.hasEmptyJob || len(m.jobs) == 0 && len(m.options.Declaration.Sources) == 0
	m.jobs = append(m.jobs, j)
	j.advance()
	m.fixture.advanceBy(timeStep)
	m.fixture.advanceBy(timeStep)
	return j
}

func (m *machine) startEmptyJob() {
	elapsed := m.fixture.now.Sub(roundID.Time())
	if !m.hasEmptyJob || elapsed%time.Minute != 30*time.Second {
		return
	}
	current := roundID + protocol.RoundID(60*(elapsed/time.Minute))
	if !slices.ContainsFunc(m.jobs, func(j *job) bool { return strings.Contains(j.id, current.String()) }) {
		m.jobs = append(m.jobs, &job{client: client{machine: m}})
	}
}

func (j *job) advance() {
	if j.hasEnded || j.machine.relay == nil {
		return
	}
	if j.connect() {
		j.session.Consume(stream.Append(nil, stream.Hello{Version: stream.Version, Batch: true, BatchID: j.id}))
	}
	if id := findReply[stream.Welcome](j.readReplies()).BatchID; id != "" {
		j.id = id
		j.session.Consume([]byte(strings.Repeat(streamEvent, j.eventCount) + commitLine))
		j.readReplies()
	}
	j.hasEnded = j.id == "" || j.getOutcome() != ""
}

func (j *job) getOutcome() stream.BatchState { return findReply[stream.Outcome](j.replies).State }

// requireOutcome takes "" for no outcome.
func (j *job) requireOutcome(expected stream.BatchState) {
	j.machine.fixture.t.Helper()
	if j.getOutcome() != expected {
		j.machine.fixture.t.Fatalf("replies are %+v, expected the outcome %q", j.replies, expected)
	}
}

// requireRefusal requires a welcome without an ID, whose reason has text.
func (j *job) requireRefusal(text string) {
	j.machine.fixture.t.Helper()
	if welcome := findReply[stream.Welcome](j.replies); j.id != "" || welcome.Counting || !strings.Contains(welcome.Reason, text) {
		j.machine.fixture.t.Fatalf("replies are %+v, expected no ID and the reason %q", j.replies, text)
	}
}
