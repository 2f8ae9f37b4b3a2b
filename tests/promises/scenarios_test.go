package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// scenario is a list of faults. In seconds from the first start, rounds begin at 0, 20 and 40, their
// report deadlines are at 30, 50 and 70, and they expire at 60, 80 and 100.
type scenario struct {
	name       string
	roundCount int
	faults     []fault
	// expected pins the outcome of each round, so that the scenario cannot pass because the checker
	// derived a weaker obligation than intended. It is empty in a random scenario.
	expected []expectation
	// tickBinsPerRelay is 16 if zero.
	tickBinsPerRelay int
	// minUnavailableCount is the least number of responses with status 503 that the readers must get.
	minUnavailableCount int
	// comparesStatuses requires a checked prediction of inclusion and one of exclusion.
	comparesStatuses bool
	// statusSeconds is the mean interval between the runs of `kalcount status` on a relay, or a round if zero.
	statusSeconds float64
	// relayCount is defaultRelayCount if zero.
	relayCount int
	// timeScale multiplies the schedule, the settle time and the faults' times. It is 1 if zero.
	timeScale int
	// daemonRelays names the relays whose first source has run for daemonSeconds when the scenario starts.
	daemonRelays []string
	// isSuspended sets max_held_connections = 1.
	isSuspended bool
	// tallyOpenFileLimit is the tally's RLIMIT_NOFILE, unless it is zero.
	tallyOpenFileLimit int
}

type expectation struct {
	outcome check.Obligation
	// excluded lists exactly the relays that a published round omits, apart from undecided ones.
	excluded, undecided []int
}

var (
	published = expectation{outcome: check.MustPublish}
	noResult  = expectation{outcome: check.MustNotPublish}
	either    = expectation{outcome: check.Either}
)

func expectExcluded(relays ...int) expectation {
	return expectation{outcome: check.MustPublish, excluded: relays}
}

func (s scenario) getTickBinsPerRelay() int { return max(s.tickBinsPerRelay, 16) }

func (s scenario) getRelayCount() int { return max(s.relayCount, defaultRelayCount) }

func (s scenario) isRandom() bool { return len(s.expected) == 0 }

func (s scenario) getTimeScale() int { return max(s.timeScale, 1) }

func (s scenario) scaleSeconds(count float64) time.Duration {
	return convertSeconds(count * float64(s.getTimeScale()))
}

func newScenario(name string, expected []expectation, faults ...fault) scenario {
	return scenario{name: name, roundCount: len(expected), faults: faults, expected: expected}
}

var scriptedScenarios = []scenario{
	{
		// 1,987 counters, with every relay and then with half of them.
		name: "real_noise", roundCount: 2, tickBinsPerRelay: 184,
		expected: []expectation{published, expectExcluded(1, 2, 3, 4)},
		faults: []fault{
			{33, "relay-1", record.Kill, permanent}, {33, "relay-2", record.Kill, permanent},
			{33, "relay-3", record.Kill, permanent}, {33, "relay-4", record.Kill, permanent},
		},
	},
	newScenario("all_collectors_killed", []expectation{published, published, published},
		// While counting, and then from the reports until one grace period before the expiry at 80.
		fault{3, "tally", record.Kill, 4}, fault{3, "keeper-0", record.Kill, 2}, fault{3, "keeper-1", record.Kill, 4}, fault{3, "keeper-2", record.Stop, 3},
		fault{39, "tally", record.Kill, 29}, fault{39, "keeper-0", record.Kill, 29}, fault{39, "keeper-1", record.Kill, 29}, fault{39, "keeper-2", record.Kill, 29},
	),
	newScenario("collectors_paused_and_partitioned", []expectation{published, published, published},
		fault{18, "keeper-0", record.Pause, 14}, fault{25, "keeper-1", record.Partition, 8},
		fault{39, "tally", record.Partition, 13}, fault{59, "tally", record.Pause, 6}, fault{68, "keeper-2", record.DropInbound, 6},
	),
	newScenario("collectors_killed_at_the_vote", []expectation{published, published, published},
		fault{30.01, "keeper-0", record.Kill, 2}, fault{50.02, "tally", record.Kill, 2}, fault{70.03, "keeper-2", record.Kill, 2}, fault{70.05, "tally", record.Kill, 1},
	),
	newScenario("tally_wiped", []expectation{published, published, published},
		// While enrolling, counting, reporting and voting, and after the last publication.
		fault{-4, "tally", record.Wipe, 1}, fault{6, "tally", record.Wipe, 1}, fault{23, "tally", record.Wipe, 1},
		fault{50.02, "tally", record.Wipe, 1}, fault{82, "tally", record.Wipe, 1},
	),
	newScenario("tally_rolled_back", []expectation{published, published, published},
		fault{5, "tally", saveSnapshot, 0}, fault{23, "tally", record.Rollback, 1},
		// The snapshot holds the reports of round 1 and returns after their result.
		fault{44, "tally", saveSnapshot, 0}, fault{64, "tally", record.Rollback, 1},
	),
	newScenario("keeper_wiped", []expectation{noResult, published, published}, fault{4, "keeper-1", record.Wipe, 2}),
	// The wipe costs the current round, and the next one's descriptor is revised shortly before its start.
	newScenario("late_revision", []expectation{noResult, published},
		fault{15, "keeper-2", record.Wipe, 1.2}, fault{13, "relay-4", record.Pause, 2.5}, fault{13, "relay-5", record.Pause, 2.5},
	),
	newScenario("keeper_gone", []expectation{published, noResult}, fault{36, "keeper-0", record.Kill, permanent}),
	newScenario("keeper_back_after_expiry", []expectation{noResult, published}, fault{17, "keeper-2", record.Kill, 45}),
	newScenario("keeper_rolled_back", []expectation{published, either, either},
		// The snapshot holds the key of round 0 and returns after its result.
		fault{8, "keeper-0", saveSnapshot, 0}, fault{46, "keeper-0", record.Rollback, 1}, fault{84, "keeper-1", record.Wipe, 1},
	),
	newScenario("clean_restarts_and_replays", []expectation{published, published, published},
		fault{3, "relay-0", record.Stop, 2}, fault{9, "relay-0", record.Stop, 0}, fault{26, "relay-0", record.Stop, 4},
		fault{5, "relay-1", record.SourceStop, 0}, fault{18, "relay-1", record.SourceStop, 4}, fault{39.6, "relay-1", record.SourceStop, 0},
		// A reboot: the source stops first and returns last.
		fault{4, "relay-2", record.SourceStop, 8}, fault{7, "relay-2", record.Stop, 3},
		fault{8, "relay-3", record.Replay, 0}, fault{21, "relay-3", record.Replay, 0}, fault{27, "relay-3", record.Stop, 1}, fault{31, "relay-3", record.Replay, 0},
		// Paused over round boundaries, and resubmitting a report that the tally has accepted.
		fault{16, "relay-4", record.Pause, 7}, fault{38, "relay-4", record.Pause, 4},
		fault{19, "relay-5", record.DropInbound, 4}, fault{39, "relay-5", record.Partition, 4}, fault{58, "relay-5", record.Stop, 4},
		fault{8, "relay-6", record.Stop, 2}, fault{28, "relay-6", record.SourceStop, 2},
		fault{5, "relay-7", record.Stop, 3}, fault{38, "relay-7", record.Pause, 4},
	),
	newScenario("relay_crashes", []expectation{expectExcluded(0, 1, 2), expectExcluded(3, 4, 7), expectExcluded(5)},
		fault{6, "relay-0", record.Kill, 1},
		fault{3, "relay-1", record.Stop, 1}, fault{9, "relay-1", record.Kill, 1},
		fault{8, "relay-2", record.SourceCrash, 3},
		fault{31, "relay-3", record.Wipe, 1}, fault{31, "relay-7", record.Kill, 1},
		fault{38, "relay-4", record.Partition, 16}, fault{58, "relay-5", record.Pause, 18},
		fault{8, "relay-6", record.Kill, 2}, fault{31, "relay-6", record.Kill, 0}, fault{33, "relay-6", record.Kill, 1}, fault{59, "relay-6", record.Kill, 3},
	),
	newScenario("relay_old_disks", []expectation{{check.MustPublish, []int{1, 2, 3}, []int{6}}, {check.MustPublish, nil, []int{4}}, published},
		fault{3, "relay-1", record.Stop, 1}, fault{10, "relay-1", record.Rollback, 1},
		// Only the tally can know of the source that ran between the checkpoint and its second use.
		fault{2, "relay-2", record.SourceStop, 4}, fault{4, "relay-2", record.Stop, 1}, fault{9, "relay-2", record.SourceStop, 5}, fault{12, "relay-2", record.Rollback, 1},
		fault{4, "relay-3", saveSnapshot, 0}, fault{10, "relay-3", record.Rollback, 1},
		fault{4, "relay-6", saveSnapshot, 0}, fault{12, "relay-6", record.Rollback, 1},
		// The snapshot holds the report of round 0 and returns after its result.
		fault{23, "relay-4", record.Stop, 1}, fault{33, "relay-4", record.Rollback, 1},
	),
	newScenario("relay_old_disks_after_goodbye", []expectation{expectExcluded(1), expectExcluded(2, 3, 4), published},
		// Each checkpoint follows a goodbye, and a whole source runs before it is restored. The first
		// meets a wiped tally; the others return a round later, with and without that round's vector.
		fault{1, "relay-1", record.SourceStop, 4}, fault{3, "relay-1", record.Stop, 1}, fault{9, "relay-1", record.SourceStop, 6},
		fault{11, "tally", record.Wipe, 1}, fault{12, "relay-1", record.Rollback, 1},
		fault{1, "relay-2", record.SourceStop, 4}, fault{3, "relay-2", record.Stop, 1}, fault{31, "relay-2", record.SourceStop, 4}, fault{33, "relay-2", record.Rollback, 1},
		fault{14, "relay-3", record.SourceStop, 4}, fault{16, "relay-3", record.Stop, 1}, fault{31, "relay-3", record.SourceStop, 4}, fault{33, "relay-3", record.Rollback, 1},
		fault{22, "relay-4", record.SourceStop, 4}, fault{24, "relay-4", record.Stop, 1}, fault{31, "relay-4", record.SourceStop, 4}, fault{33, "relay-4", record.Rollback, 1},
	),
	newScenario("sources_and_relays_fail_together", []expectation{{check.MustPublish, []int{3, 4}, []int{6}}, {check.MustPublish, []int{5}, []int{1, 3, 6}}, published},
		// A new source starts while its relay is away, and the relay returns after the round's end.
		fault{13, "relay-1", record.SourceStop, 4}, fault{16, "relay-1", record.Stop, 6},
		fault{13, "relay-2", record.SourceStop, 4}, fault{16, "relay-2", record.Pause, 6},
		// A source dies in the last tick, while its relay is stopped, and just before its relay stops.
		fault{19.5, "relay-3", record.SourceCrash, 0},
		fault{4, "relay-4", record.Stop, 4}, fault{6, "relay-4", record.SourceCrash, 4},
		fault{31, "relay-5", record.SourceCrash, 3}, fault{32, "relay-5", record.Stop, 1},
		// Power loss before the first checkpoint of a new source.
		fault{4, "relay-6", record.SourceStop, 3}, fault{7.8, "relay-6", record.SourceCrash, 3}, fault{7.8, "relay-6", record.Kill, 1},
		fault{28, "relay-6", record.SourceStop, 3}, fault{32.2, "relay-6", record.SourceCrash, 2}, fault{32.2, "relay-6", record.Kill, 1},
	),
	newScenario("source_starts_at_round_end", []expectation{{check.MustPublish, nil, []int{1}}},
		// The new source records events in the last tick and says hello 250 ms later, after the round's
		// end. Reduced from seed 311 with -rounds 12 -fault-rate 0.5.
		fault{16, "relay-1", record.SourceStop, 3.95},
	),
	newScenario("two_tallies", []expectation{{check.MustPublish, nil, []int{0, 1, 2, 3, 4, 5, 6, 7}}, published, published},
		// Each tally gets enough reports of round 0 to propose it.
		fault{12, "tally", record.Duplicate, 22},
	),
	newScenario("relay_copies", []expectation{{check.MustPublish, nil, []int{0, 1, 6, 7}}, {check.MustPublish, nil, []int{0, 1, 6, 7}}, published},
		fault{4, "relay-0", record.Duplicate, 28}, fault{4, "relay-1", record.Duplicate, 4},
		fault{6, "relay-6", record.Duplicate, 26}, fault{4, "relay-7", record.Duplicate, 28},
	),
	newScenario("relay_copies_after_goodbye", []expectation{{check.MustPublish, nil, []int{1, 2, 3, 4}}, {check.MustPublish, nil, []int{1, 2, 3, 4}}},
		// A rebooted machine and its copy resume one checkpoint, and only the original has traffic.
		fault{2, "relay-1", record.SourceStop, 4}, fault{4, "relay-1", record.Duplicate, 28},
		fault{2, "relay-2", record.SourceStop, 4}, fault{4, "relay-2", record.Duplicate, 28},
		fault{2, "relay-3", record.SourceStop, 4}, fault{4, "relay-3", record.Duplicate, 28},
		fault{2, "relay-4", record.SourceStop, 4}, fault{4, "relay-4", record.Duplicate, 28},
	),
	newScenario("concurrent_resubmissions", []expectation{published, published, published, published},
		// Every copy holds the sealed report on its disk, and sends it when the tally returns. On 2 cores the
		// copies delay every process by seconds, so they run late, when the scenarios that began with this one have closed.
		fault{79, "tally", record.Kill, 13}, fault{84, "relay-1", resubmit, 14},
	),
	{
		// Each collector returns without its results, and reaches no other collector for 4 s.
		name: "catching_up", roundCount: 1, expected: []expectation{published}, minUnavailableCount: 3,
		faults: []fault{
			{39, "tally", record.Partition, 6}, {40, "tally", record.Wipe, 1},
			{51, "keeper-1", record.Partition, 6}, {52, "keeper-1", record.Wipe, 1},
			{63, "keeper-2", record.Partition, 6}, {64, "keeper-2", corruptAll, 1},
		},
	},
	{
		// Each of these relays is back early in a round that it cannot report.
		name: "relay_status", roundCount: 3, comparesStatuses: true,
		expected: []expectation{expectExcluded(1, 2, 3), expectExcluded(0, 4, 5), expectExcluded(1, 2, 3)},
		faults: []fault{
			{2, "relay-1", record.Kill, 0}, {2, "relay-2", record.Wipe, 0}, {2, "relay-3", record.SourceCrash, 0},
			{26, "relay-0", record.Kill, 0}, {26, "relay-4", record.Wipe, 0}, {26, "relay-5", corruptAll, 0},
			{46, "relay-1", record.Kill, 0}, {46, "relay-2", record.Kill, 0}, {46, "relay-3", record.Kill, 0},
		},
	},
	newScenario("relay_enrolls_again_after_start", []expectation{{check.MustPublish, nil, []int{1, 2, 3, 7}}},
		// Each relay has enrolled, crashes before the start, and reaches the tally with a new vector after it.
		fault{-4, "relay-1", record.Kill, 1}, fault{-5, "relay-1", record.Partition, 6},
		fault{-4, "relay-2", record.Kill, 1}, fault{-5, "relay-2", record.Partition, 6},
		fault{-4, "relay-3", record.Kill, 1}, fault{-5, "relay-3", record.Partition, 6},
		fault{-4, "relay-7", record.Kill, 1}, fault{-5, "relay-7", record.Partition, 6},
	),
	newScenario("corrupt_state_files", []expectation{{check.MustPublish, []int{1, 6}, []int{2}}, published, published},
		fault{4, "relay-1", corruptAll, 1}, fault{4, "relay-6", corruptAll, 1}, fault{4, "relay-2", corruptSome, 1},
		// While counting, with the reports, and after the last publication.
		fault{6, "tally", corruptAll, 1}, fault{23, "tally", corruptSome, 1}, fault{43, "tally", corruptAll, 1},
		fault{80, "keeper-0", corruptAll, 1},
	),
	newScenario("relay_restarts_without_collectors", []expectation{published, published},
		// Each relay resumes from its disk while the tally, and then a majority of keepers, is down.
		fault{2, "tally", record.Kill, 14}, fault{4, "relay-1", record.Stop, 1}, fault{4, "relay-7", record.Stop, 1},
		fault{0.3, "relay-6", record.Kill, 0}, fault{4, "relay-6", record.Kill, 1},
		fault{21, "keeper-1", record.Kill, 14}, fault{21, "keeper-2", record.Partition, 14},
		fault{23, "relay-0", record.Stop, 1}, fault{23, "relay-2", record.Stop, 1}, fault{23, "relay-6", record.Kill, 1},
	),
	newScenario("set_changes_after_forecast", []expectation{{check.MustPublish, nil, []int{1}}, expectExcluded(2)},
		// The forecasts are at 28 and 48. The first set gains a relay, which seals 2.5 s after its pause,
		// and a keeper loses its prepared sum.
		fault{19, "relay-1", record.Pause, 7}, fault{28.5, "keeper-1", record.Kill, 0},
		// The second set loses a relay, whose report only the tally's disk held.
		fault{48, "relay-2", record.Kill, permanent}, fault{48.6, "tally", record.Wipe, 0},
	),
	newScenario("relay_copies_with_sources", []expectation{expectExcluded(1, 6), expectExcluded(1, 6)},
		// The copies resume round 0 from one checkpoint, and count round 1 from its start.
		fault{4, "relay-1", duplicateWithSource, 48}, fault{4, "relay-6", duplicateWithSource, 48},
	),
	newScenario("too_few_relays", []expectation{noResult, published},
		fault{5, "relay-0", record.Kill, 1}, fault{5, "relay-1", record.Kill, 1}, fault{5, "relay-2", record.Kill, 1},
		fault{5, "relay-3", record.Kill, 1}, fault{5, "relay-4", record.Wipe, 1},
	),
}

// generateScenario draws faults for every node. Their times are uniform, or just after a round
// boundary or report deadline. One node's faults never overlap, because the events of a source that
// starts and dies while its relay is down are outside the threat model.
func generateScenario(seed uint64, roundCount int, faultRate float64, corruptsFiles, corruptsLinks bool) scenario {
	random := rand.New(rand.NewPCG(seed, 0))
	s := scenario{name: fmt.Sprint("seed_", seed), roundCount: roundCount}
	recoverable := []record.Action{record.Kill, record.Stop, record.Pause, record.Partition, record.DropInbound}
	diskLoss := []record.Action{record.Wipe, record.Rollback}
	if corruptsLinks {
		recoverable = append(recoverable, linkCorruptions...)
	}
	if corruptsFiles {
		diskLoss = append(diskLoss, corruptSome, corruptSome)
	}

	addFaults := func(node string, meanGap float64, actions []record.Action) {
		s.faults = append(s.faults, fault{-1, node, saveSnapshot, 0})
		for offset := 0.0; ; {
			offset += random.ExpFloat64() * meanGap / faultRate
			if random.IntN(3) == 0 {
				offset = float64(int(offset)/graceSeconds+1)*graceSeconds + random.Float64()*0.15
			}
			if offset > float64(roundCount*roundSeconds+graceSeconds+1) {
				return
			}
			planned := fault{offset, node, actions[random.IntN(len(actions))], random.Float64() * 5}
			s.faults = append(s.faults, planned)
			offset += planned.duration + 1
		}
	}
	addFaults("tally", 25, slices.Concat(recoverable, diskLoss))
	// Disk loss at a majority of keepers is outside the threat model, and any costs a round.
	diskLossKeeper := random.IntN(2 * keeperCount)
	for index := range keeperCount {
		actions := recoverable
		if index == diskLossKeeper {
			actions = slices.Concat(recoverable, diskLoss)
		}
		addFaults(fmt.Sprint("keeper-", index), 50, actions)
	}
	for index := range s.getRelayCount() {
		actions := slices.Concat(recoverable, diskLoss, []record.Action{record.Stop, record.Stop})
		if index != sendOnlyRelay {
			actions = append(actions, record.SourceStop, record.SourceStop, record.SourceCrash, record.Replay)
		}
		addFaults(record.FormatRelayName(index), 40, actions)
	}
	return s
}
