package relay_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	roundID     = nodetest.RoundID
	startSecond = int64(roundID)
	// timeStep is the resolution of the fixture's time.
	timeStep = 50 * time.Millisecond

	// The outcomes of a round other than a count.
	noReport, conflict = -1, -2
	// The usual numbers of declared sources.
	batchOnly, oneSource = 0, 1
)

var defaultSeed = flag.Uint64("seed", 1, "seed of the relays' random delays and IDs")

// fixture is a mock tally and the machines that run one relay key, without noise. Its rounds last 60 s, and their
// max_source_gap is 2 s. Tests give times in seconds from the start of the first round.
type fixture struct {
	*nodetest.Peers
	// machine is the first of machines.
	*machine
	t        testing.TB
	now      time.Time
	tally    *mockTally
	rounds   [3]*protocol.Round
	machines []*machine
	runCount int
	// random is the source of DrawRandom for all runs on all machines.
	random rand.PCG
}

// machine is a relay with its disk, clock and daemons.
type machine struct {
	// corruptFile names a state file that the next runs cannot read.
	corruptFile                string
	isDiskFull, isDiskReadOnly bool
	isDiskCopyOnWrite          bool
	capacities                 map[string]int
	fixture                    *fixture
	options                    relay.Options
	settings                   *node.Settings
	store                      *nodetest.Store
	// clockOffset is the wall clock minus the true time.
	clockOffset time.Duration
	bootCount   int
	uptime      time.Duration
	// isFrozen stops the machine with both of its clocks.
	isCutOff, isFrozen bool
	runtime            *heldRuntime
	// relay is nil while it is stopped.
	relay   *relay.Relay
	daemons []*daemon
	jobs    []*job
	// hasEmptyJob makes a relay without sources that has had a batch get an empty one in second 30 of each round without one.
	hasEmptyJob bool
	log         strings.Builder
	// runFiles has the latest run of each source.
	runFiles map[string]string
}

// newFixture returns a relay that holds no descriptor, at second -10.
func newFixture(t testing.TB, sourceCount int) *fixture {
	f := &fixture{Peers: nodetest.NewPeers(t), t: t, now: time.Unix(startSecond-10, 0)}
	f.setSeed(0)
	f.tally = newMockTally(f.Generations[0].Tally.Address)
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(60*index)))
	}
	f.machine = f.addMachine(sourceCount, nodetest.NewStore())
	return f
}

// newDescribedFixture returns a relay that holds all rounds.
func newDescribedFixture(t testing.TB, sourceCount int) *fixture {
	f := newFixture(t, sourceCount)
	f.announceRounds()
	return f
}

// newUnenrolledFixture is newDescribedFixture with keepers that have been down from the start.
func newUnenrolledFixture(t testing.TB, sourceCount int) *fixture {
	f := newFixture(t, sourceCount)
	f.tally.areKeepersDown = true
	f.announceRounds()
	return f
}

// setSeed selects one of the random sequences of the flag -seed.
func (f *fixture) setSeed(seed uint64) { f.random.Seed(*defaultSeed, seed) }

func (f *fixture) announceRounds() {
	f.tally.announce(f.rounds[0].Signed, f.rounds[1].Signed, f.rounds[2].Signed)
	f.advanceBy(2 * timeStep)
}

func (f *fixture) addMachine(sourceCount int, store *nodetest.Store) *machine {
	options := relay.Options{Masker: nodetest.Masker{OmitNoise: true}, Declaration: declareSources(sourceCount)}
	m := &machine{fixture: f, options: options, settings: &node.Settings{Generations: f.Generations}, store: store, runFiles: map[string]string{}}
	m.capacities = map[string]int{}
	m.options.LossMarkers = lossMarkers{m, map[protocol.RoundID]bool{}}
	f.machines = append(f.machines, m)
	m.startRelay()
	return m
}

// faultyStore applies the machine's disk faults.
type faultyStore struct {
	node.Store
	machine *machine
}

// requireUnlockedRelay precedes each file operation. A stalled one would stop a running relay that holds its mutex.
func (m *machine) requireUnlockedRelay() {
	if m.relay != nil && m.relay.IsMutexHeldByCaller() {
		m.fixture.t.Fatal("the running relay touches a file while it holds its mutex")
	}
}

func (s faultyStore) Write(name string, data []byte) error {
	s.machine.requireUnlockedRelay()
	if s.machine.isDiskFull {
		return syscall.ENOSPC
	} else if s.machine.isDiskReadOnly {
		return syscall.EROFS
	}
	return s.Store.Write(name, data)
}

// Update assumes that a full disk has blocks only for the consents, and only if a run has reserved them.
func (s faultyStore) Update(name string, data []byte, capacity int) error {
	m := s.machine
	m.requireUnlockedRelay()
	isReserved := name == "consents" && len(data) <= m.capacities[name] && !m.isDiskCopyOnWrite
	if m.isDiskReadOnly {
		return syscall.EROFS
	} else if m.isDiskFull && !isReserved {
		return syscall.ENOSPC
	}
	m.capacities[name] = capacity
	return s.Store.Update(name, data, capacity)
}

func (s faultyStore) Remove(name string) error {
	s.machine.requireUnlockedRelay()
	if s.machine.isDiskReadOnly {
		return syscall.EROFS
	}
	return s.Store.Remove(name)
}

func (s faultyStore) Read(name string) ([]byte, error) {
	s.machine.requireUnlockedRelay()
	if name == s.machine.corruptFile {
		return nil, node.ErrCorrupt
	}
	return s.Store.Read(name)
}

// listStoredReports returns the rounds whose reports the state directory has.
func (m *machine) listStoredReports() (ids []protocol.RoundID) {
	var records []struct {
		Report protocol.Report `cbor:"report"`
	}
	if data, err := m.store.Read("sealed-reports"); err == nil {
		assert.RequireNoError(m.fixture.t, codec.Decode(data, &records))
	}
	for _, record := range records {
		ids = append(ids, record.Report.Round)
	}
	return ids
}

// startRelay follows a crash if the relay is running.
func (m *machine) startRelay() {
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), faultyStore{m.store, m}, nil, m.readClock())
	m.runtime = &heldRuntime{Runtime: runtime, fixture: m.fixture}
	env.GetProgressAge = m.runtime.getProgressAge
	env.Runtime = m.runtime
	env.Logger = slog.New(slog.NewTextHandler(&m.log, nil))
	env.GetSettings = func() *node.Settings { return m.settings }
	env.RawClock = m.getRawClock()
	m.options.LockID = m.getBootID()
	m.relay = nil
	m.relay = relay.New(env, m.options)
}

func (m *machine) getRawClock() node.RawClock {
	return node.RawClock{BootID: m.getBootID(), Read: func() time.Duration { return m.uptime }}
}

func (m *machine) getBootID() string {
	return fmt.Sprintf("%02d-%04d", slices.Index(m.fixture.machines, m), m.bootCount)
}

func (m *machine) stopRelay() {
	assert.RequireNoError(m.fixture.t, m.shutDown())
}

func (m *machine) shutDown() error {
	stopping := m.relay
	m.relay = nil
	return stopping.Shutdown()
}

func (m *machine) restartCleanly() {
	m.stopRelay()
	m.startRelay()
	m.fixture.advanceBy(2 * timeStep)
}

func (m *machine) readClock() time.Time { return m.fixture.now.Add(m.clockOffset) }

func (m *machine) stepClock(step time.Duration) {
	m.clockOffset += step
	m.runtime.StepWallClock(step)
}

func (m *machine) advance(duration time.Duration) {
	if m.isFrozen {
		m.clockOffset -= duration
		return
	}
	m.uptime += duration
	m.runtime.SetTime(m.readClock())
	m.startEmptyJob()
	for _, j := range m.jobs {
		j.advance()
	}
	for _, d := range m.daemons {
		d.advance()
	}
	for range 100 {
		if m.relay == nil || m.runtime.RunUntilIdle(m.relay, nil) && !m.runtime.completeCalls(m.isCutOff) {
			return
		}
	}
	m.fixture.t.Fatal("the relay is in a busy loop")
}

func (f *fixture) advanceBy(duration time.Duration) {
	f.now = f.now.Add(duration)
	for _, m := range f.machines {
		m.advance(duration)
	}
}

// advanceTo moves the true time in steps that are too short to count as a pause.
func (f *fixture) advanceTo(second float64) {
	for f.now.Before(roundID.Time().Add(time.Duration(second * float64(time.Second)))) {
		f.advanceBy(timeStep)
	}
}

// readReport returns the unmasked report of one of the rounds, or a vector that is not allocated.
func (f *fixture) readReport(roundIndex int) vector.Vector {
	round := f.rounds[roundIndex]
	report := f.tally.reports[round.ID]
	if report == nil {
		return vector.Vector{}
	}
	assert.RequireNoError(f.t, round.VerifyReport(nodetest.GetRelayKey(0).Public(), report))
	enrollment := f.tally.enrollments[slices.IndexFunc(f.tally.enrollments, func(e protocol.Enrollment) bool { return e.Header.ComputeDigest() == report.Enrollment })]
	plain := f.RemoveMasks(f.t, round, &nodetest.Contribution{Enrollment: enrollment, Report: report})
	if plain.ComputeResidue() != (vector.Residue{}) {
		f.t.Fatal("the unmasked report fails its checksum")
	}
	return plain
}

// requireCounts runs past the end of one round per argument, and compares the reported numbers of streams.
func (f *fixture) requireCounts(expected ...int64) {
	f.t.Helper()
	f.advanceTo(float64(60*len(expected) + 9))
	actual := slices.Repeat([]int64{noReport}, len(expected))
	for index := range actual {
		if plain := f.readReport(index); plain.IsAllocated() {
			actual[index] = int64(plain.GetCounters()[0])
		} else if f.tally.conflicts[f.rounds[index].ID] {
			actual[index] = conflict
		}
	}
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("reported counts are %v, expected %v (%d is no report and %d a conflict); rounds: %+v",
			actual, expected, noReport, conflict, f.relay.GetHealth().Rounds)
	}
}

// requireHealth compares the kinds of the problems, and looks for text in the whole health.
func (f *fixture) requireHealth(text string, kinds ...node.ProblemKind) {
	f.t.Helper()
	health := f.relay.GetHealth()
	hasKinds := slices.EqualFunc(health.Problems, kinds, func(problem node.Problem, kind node.ProblemKind) bool { return problem.Kind == kind })
	if !hasKinds || !strings.Contains(fmt.Sprint(health), text) {
		f.t.Fatalf("health is %+v, expected %q and the problems %v", health, text, kinds)
	}
}

// cloneFixture returns a relay that has restarted from a copy of the store of f, with a new tally.
func (f *fixture) cloneFixture(t *testing.T) *fixture {
	peers := *f.Peers
	for index, keys := range peers.RoundKeys {
		peers.RoundKeys[index] = keys.Clone()
	}
	clone := &fixture{Peers: &peers, t: t, now: f.now, tally: newMockTally(f.Generations[0].Tally.Address), rounds: f.rounds}
	clone.setSeed(f.random.Uint64())
	clone.machine = clone.addMachine(len(f.options.Declaration.Sources), f.store.Clone())
	clone.settings = f.settings
	clone.advanceBy(timeStep)
	return clone
}
