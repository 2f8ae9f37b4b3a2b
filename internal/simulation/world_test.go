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

// runOptions holds the inputs of a schedule.
type runOptions struct {
	seed uint64
	// eventSeed determines the sources' events and nothing else.
	eventSeed uint64
	// isTraced records everything that relays store, log, show and send.
	isTraced bool
	isLogged bool
	// hasOutagesOnly selects planOutages instead of planFaults, and plans no successor or approval.
	hasOutagesOnly bool
	// lateReturn, with hasOutagesOnly, selects planLateReturn and its network instead.
	lateReturn *lateReturn
	defects    fakeDefects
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

// world is one schedule. Its times are true times, relative to firstStart.
type world struct {
	runOptions
	t                   testing.TB
	random, eventRandom *rand.Rand
	now                 time.Duration
	queue               taskQueue
	sequence            uint64

	// chain includes the successor, which its collectors and the previous tally have installed by successorInstalledAt.
	successorInstalledAt time.Duration
	chain                network.Chain
	measurement          *measurement.Measurement
	// schedule is that of the first measurement. Later ones differ from it in round duration only.
	schedule                  measurement.Schedule
	hosts, collectors, relays []*host
	keepers, diskLossKeepers  []*host
	sources                   []*source
	conditions                networkConditions
	disturbances              []disturbance
	faultHorizon              time.Duration
	lastDelayedRestartAt      time.Duration
	hasRoundDurationChange    bool
	observations              observations
	trace                     []string
	violation                 string
	statistics                statistics
}

// statistics counts what schedules have exercised, by name.
type statistics map[string]int

// runSchedule runs one schedule to its end or to its first violation.
func runSchedule(t *testing.T, options runOptions) *world {
	cryptotest.SetGlobalRandom(t, options.seed)
	w := &world{
		runOptions: options, t: t, statistics: statistics{"schedules": 1}, observations: newObservations(),
		random: rand.New(rand.NewPCG(options.seed, 1)), eventRandom: rand.New(rand.NewPCG(options.seed, 2+options.eventSeed)),
	}
	w.buildNetwork()
	switch {
	case w.lateReturn != nil:
		w.planLateReturn()
	case w.hasOutagesOnly:
		w.planOutages()
	default:
		w.planFaults()
	}
	for nextCheck := w.faultHorizon; w.violation == ""; {
		next := heap.Pop(&w.queue).(*task)
		w.now = next.dueAt
		next.run()
		if w.now >= nextCheck {
			nextCheck = w.now + time.Second/2
			if w.hasRecovered() {
				w.checkLiveness()
				break
			}
		}
	}
	return w
}

func (w *world) runAt(dueAt time.Duration, run func()) {
	w.sequence++
	heap.Push(&w.queue, &task{max(dueAt, w.now), w.sequence, run})
}

func (w *world) runAfter(delay time.Duration, run func()) { w.runAt(w.now+delay, run) }

func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(max(high-low, 0))+1))
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

func drawElement[Element any](w *world, elements []Element) Element {
	return elements[w.random.IntN(len(elements))]
}

// convertTick returns the time at which a Unix second starts.
func convertTick[Tick ~int64](tick Tick) time.Duration {
	return time.Duration(int64(tick)-firstStart.Unix()) * time.Second
}

// reportViolation ends the schedule. rule is the name of an invariant.
func (w *world) reportViolation(rule, format string, arguments ...any) {
	if w.violation == "" {
		w.violation = fmt.Sprintf("%s: %s (at %.3fs)", rule, fmt.Sprintf(format, arguments...), w.now.Seconds())
	}
}

func (w *world) writeLog(subject, format string, arguments ...any) {
	if w.isLogged {
		fmt.Printf("%8.3f %-10s %s\n", w.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}
