package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
)

// firstStart is the start of the first round. It is a multiple of every simulated round duration.
var firstStart = time.Unix(1_800_000_000, 0).UTC()

// never is later than the end of every schedule.
const never = 1000 * time.Hour

// runOptions holds the inputs of a schedule.
type runOptions struct {
	seed uint64
	// eventSeed determines the daemons' events and nothing else.
	eventSeed uint64
	// isTraced records everything that relays store, log, show and send.
	isTraced bool
	isLogged bool
	// profile is nil to draw one from the seed.
	profile *profile
	defects fakeDefects
}

// fakeDefects makes the fakes break their contracts, to show that the checks notice.
type fakeDefects struct {
	// skipsFsync loses a process's latest writes when it crashes, although they were reported durable.
	skipsFsync   bool
	skipsErasure bool
}

type task struct {
	dueAt    time.Duration
	sequence uint64
	run      func()
}

type taskQueue []*task

func (q taskQueue) Len() int      { return len(q) }
func (q taskQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q taskQueue) Less(i, j int) bool {
	return q[i].dueAt < q[j].dueAt || q[i].dueAt == q[j].dueAt && q[i].sequence < q[j].sequence
}
func (q *taskQueue) Push(element any) { *q = append(*q, element.(*task)) }
func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulator runs one schedule. Its times are true times, relative to firstStart.
type simulator struct {
	runOptions
	t                   testing.TB
	random, eventRandom *rand.Rand
	now                 time.Duration
	queue               taskQueue
	sequence            uint64

	// chain includes the successor, which its collectors and the previous tally have installed by successorInstalledAt.
	generations          network.Generations
	successorInstalledAt time.Duration
	// schedule is that of the first measurement. Later ones differ from it in round duration only.
	schedule               measurement.Schedule
	hasRoundDurationChange bool
	sketchBitCount         int
	startedAt              time.Duration
	hosts                  []*host
	// collectors starts with the first generation's tally, followed by its keepers.
	collectors []*collector
	relays     []*relayIdentity
	// events holds every event that a daemon has handled.
	events                []*handledEvent
	daemonCount, runCount int

	conditions networkConditions
	links      links
	// encodesPolls is false in most schedules, whose polls then skip the codec and have the least latency, so that one
	// Step follows all their responses. That halves the run time. See journal/deterministic-simulation.md.
	encodesPolls bool
	// dropsNeedlessReports keeps relays from repairing the loss of a confirmed report, as if each had died after its confirmation.
	dropsNeedlessReports bool
	// isFinished ends the schedule without the checks of liveness.
	isFinished bool
	faultPlan
	// operators is nil except in commandsProfile, whose checks replace those of observations.
	operators    *operators
	intervals    intervalList
	observations observations
	trace        []string
	violation    string
	statistics   statistics
}

// statistics counts what schedules have exercised, by name.
type statistics map[string]int

// runSchedule runs one schedule to its end or to its first violation.
func runSchedule(t *testing.T, options runOptions) *simulator {
	cryptotest.SetGlobalRandom(t, options.seed)
	s := &simulator{
		runOptions: options, t: t, statistics: statistics{"schedules": 1}, observations: newObservations(),
		random: rand.New(rand.NewPCG(options.seed, 1)), eventRandom: rand.New(rand.NewPCG(options.seed, 2+options.eventSeed)),
	}
	s.profile, s.encodesPolls, s.dropsNeedlessReports = s.selectProfile(), s.drawChance(0.06), s.drawChance(0.5)
	s.buildNetwork()
	s.profile.plan(s)
	if s.operators != nil {
		defer s.operators.stopCoroutines()
	}
	for nextCheck := s.faultHorizon; s.violation == ""; {
		next := heap.Pop(&s.queue).(*task)
		s.now = next.dueAt
		next.run()
		if s.isFinished || s.operators != nil && s.operators.procedureCount == 0 {
			break
		}
		if s.operators == nil && s.now >= nextCheck {
			nextCheck = s.now + time.Second/2
			if s.hasRecovered() {
				s.checkLiveness()
				break
			}
		}
	}
	return s
}

func (s *simulator) runAt(dueAt time.Duration, run func()) {
	s.sequence++
	heap.Push(&s.queue, &task{max(dueAt, s.now), s.sequence, run})
}

func (s *simulator) runAfter(delay time.Duration, run func()) { s.runAt(s.now+delay, run) }

func (s *simulator) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(max(high-low, 0))+1))
}

func (s *simulator) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *simulator) drawSeconds(choices ...time.Duration) time.Duration {
	return drawElement(s, choices) * time.Second
}

func drawElement[Element any](s *simulator, elements []Element) Element {
	return elements[s.random.IntN(len(elements))]
}

// convertTick returns the time at which a Unix second starts.
func convertTick[Tick ~int64](tick Tick) time.Duration {
	return time.Duration(int64(tick)-firstStart.Unix()) * time.Second
}

// floorTime returns the latest multiple of period that is not after instant, which may be negative.
func floorTime(instant, period time.Duration) time.Duration {
	return instant - (instant%period+period)%period
}

// reportViolation ends the schedule. rule is the name of an invariant.
func (s *simulator) reportViolation(rule, format string, arguments ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf("%s: %s (at %.3fs, %s)", rule, fmt.Sprintf(format, arguments...), s.now.Seconds(), s.profile.name)
	}
}

func (s *simulator) writeLog(subject, format string, arguments ...any) {
	if s.isLogged {
		fmt.Printf("%8.3f %-12s %s\n", s.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}
