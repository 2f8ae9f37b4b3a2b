package promises

import (
	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// relayScenarios fail relays and their sources.
var relayScenarios = []scenario{
	{
		// 1,987 counters, with every relay and then with half of them.
		name: "real_noise", roundCount: 2, tickBinsPerRelay: 184,
		expected: []expectation{published, expectExcluded(1, 2, 3, 4)},
		faults: []fault{
			{33, "relay-1", record.Kill, permanent}, {33, "relay-2", record.Kill, permanent},
			{33, "relay-3", record.Kill, permanent}, {33, "relay-4", record.Kill, permanent},
		},
	},
	newScenario("clean_restarts_and_replays", []expectation{published, published, published},
		// While counting, and over the opening of an enroll window, a report and a report deadline.
		fault{3, "relay-0", record.Stop, 2}, fault{9, "relay-0", record.Stop, 2}, fault{20.05, "relay-0", record.Stop, 1}, fault{26, "relay-0", record.Stop, 5},
		fault{5, "relay-1", record.SourceStop, 0}, fault{18, "relay-1", record.SourceStop, 4}, fault{39.6, "relay-1", record.SourceStop, 0},
		// Reboots, in which the source stops first and returns last, or returns first.
		fault{4, "relay-2", record.SourceStop, 3}, fault{5, "relay-2", record.Stop, 1},
		fault{37, "relay-2", record.SourceStop, 2}, fault{38, "relay-2", record.Stop, 5},
		fault{8, "relay-3", record.Replay, 0}, fault{21, "relay-3", record.Replay, 0}, fault{27, "relay-3", record.Stop, 1}, fault{31, "relay-3", record.Replay, 0},
		// Paused over round boundaries, and resubmitting a report that the tally has accepted.
		fault{16, "relay-4", record.Pause, 7}, fault{38, "relay-4", record.Pause, 4},
		fault{19, "relay-5", record.DropInbound, 4}, fault{39, "relay-5", record.Partition, 4}, fault{58, "relay-5", record.Stop, 4},
		// Stopped for a whole enroll window and the start.
		fault{8, "relay-6", record.Stop, 14}, fault{28, "relay-6", record.SourceStop, 2}, fault{33, "relay-6", record.Stop, 0},
		fault{5, "relay-7", record.Stop, 3}, fault{18, "relay-7", record.Stop, 4}, fault{38, "relay-7", record.Pause, 4},
	),
	newScenario("relay_crashes", []expectation{expectExcluded(0, 1, 2, 6), {outcome: check.MustPublish, excluded: []int{3, 4, 7}, includedOrConflicted: []int{6}}, expectExcluded(5)},
		fault{6, "relay-0", record.Kill, 1},
		fault{3, "relay-1", record.Stop, 1}, fault{7, "relay-1", record.Kill, 1},
		fault{8, "relay-2", record.SourceCrash, 1},
		// It keeps round 1 only if it reaches the tally before the start, for which it has less than the settle time.
		fault{16, "relay-6", record.Kill, 1},
		fault{27, "relay-3", record.Wipe, 1}, fault{27, "relay-7", record.Kill, 1},
		fault{38, "relay-4", record.Partition, 16}, fault{58, "relay-5", record.Pause, 18},
	),
	newScenario("relay_crashes_in_the_enroll_window", []expectation{expectExcluded(2, 3, 6, 7), expectExcluded(2, 3)},
		// Each has enrolled for round 1. relay-2 returns after its start, and relay-3 without its disk.
		fault{13, "relay-6", record.Kill, 1}, fault{13, "relay-7", record.Kill, 1},
		fault{13, "relay-2", record.Kill, 8}, fault{13, "relay-3", record.Wipe, 1},
	),
	newScenario("relay_old_disks", []expectation{expectExcluded(1, 2, 3, 6), expectExcluded(2, 4, 6), expectExcluded(4)},
		fault{3, "relay-1", record.Stop, 1}, fault{8, "relay-1", record.Rollback, 1},
		// Only the keepers can know of the source that ran between the checkpoint and its second use.
		fault{2, "relay-2", record.SourceStop, 3}, fault{3, "relay-2", record.Stop, 1}, fault{12, "relay-2", record.SourceStop, 2}, fault{13, "relay-2", record.Rollback, 0.5},
		fault{4, "relay-3", saveSnapshot, 0}, fault{8, "relay-3", record.Rollback, 1},
		fault{4, "relay-6", saveSnapshot, 0}, fault{14, "relay-6", record.Rollback, 1},
		// The snapshot holds the report of round 0 and returns after its result.
		fault{23, "relay-4", record.Stop, 1}, fault{34, "relay-4", record.Rollback, 1},
	),
	newScenario("relay_old_disks_after_clean_exit", []expectation{
		// A run from an old checkpoint cannot tell whether the report of round 0 has the runs that its source has had since.
		{outcome: check.MustPublish, excluded: []int{1}, includedOrConflicted: []int{2, 3}}, expectExcluded(2, 3, 4), published,
	},
		// Each checkpoint follows a daemon's clean exit, and a whole source runs before it is restored. The first
		// meets a wiped tally; the others return a round later, with and without that round's vector.
		fault{1, "relay-1", record.SourceStop, 2}, fault{2, "relay-1", record.Stop, 0.5}, fault{5, "relay-1", record.SourceStop, 3},
		fault{6, "tally", record.Wipe, 1}, fault{7, "relay-1", record.Rollback, 0.5},
		fault{1, "relay-2", record.SourceStop, 3}, fault{2, "relay-2", record.Stop, 1}, fault{26, "relay-2", record.SourceStop, 3}, fault{27, "relay-2", record.Rollback, 1},
		fault{14, "relay-3", record.SourceStop, 3}, fault{15, "relay-3", record.Stop, 1}, fault{26, "relay-3", record.SourceStop, 3}, fault{27, "relay-3", record.Rollback, 1},
		fault{22, "relay-4", record.SourceStop, 2}, fault{23, "relay-4", record.Stop, 0.5}, fault{26, "relay-4", record.SourceStop, 2}, fault{27, "relay-4", record.Rollback, 0.5},
	),
	newScenario("sources_and_relays_fail_together", []expectation{expectExcluded(3, 4, 6), {outcome: check.MustPublish, excluded: []int{5, 6}, undecided: []int{3}}, published},
		// A new source starts while its relay is away, and the relay returns after the round's end.
		fault{14, "relay-0", record.SourceStop, 3}, fault{16, "relay-0", record.Stop, 6},
		fault{14, "relay-2", record.SourceStop, 3}, fault{16, "relay-2", record.Pause, 6},
		// A source dies in the last tick, while its relay is stopped, and just before its relay stops.
		fault{19.5, "relay-3", record.SourceCrash, 0},
		fault{4, "relay-4", record.Stop, 4}, fault{6, "relay-4", record.SourceCrash, 4},
		fault{31, "relay-5", record.SourceCrash, 3}, fault{32, "relay-5", record.Stop, 1},
		// Power loss just after the start of a source.
		fault{4, "relay-6", record.SourceStop, 3}, fault{7.8, "relay-6", record.SourceCrash, 3}, fault{7.8, "relay-6", record.Kill, 1},
		fault{29, "relay-6", record.SourceStop, 3}, fault{33.2, "relay-6", record.SourceCrash, 2}, fault{33.2, "relay-6", record.Kill, 1},
	),
	newScenario("source_restarts_in_an_outage_over_the_end", threePublished,
		fault{14, "relay-1", record.SourceStop, 3}, fault{16, "relay-1", record.Stop, 6},
		fault{14, "relay-3", record.SourceStop, 3}, fault{16, "relay-3", record.Pause, 6},
	),
	// The new source records events in the round's last 50 ms, or starts just after its end.
	newScenario("source_starts_at_round_end", []expectation{published, published},
		fault{17, "relay-1", record.SourceStop, 2.95}, fault{17, "relay-2", record.SourceStop, 2.999}, fault{17, "relay-3", record.SourceStop, 3.1},
	),
	newScenario("relay_copies", []expectation{expectUndecided(0, 1, 6, 7), expectUndecided(7), expectUndecided(7)},
		// A copy without a source can take only the round that it resumes, or in batch mode any.
		fault{4, "relay-0", record.Duplicate, 28}, fault{4, "relay-1", record.Duplicate, 4},
		fault{6, "relay-6", record.Duplicate, 26}, fault{4, "relay-7", record.Duplicate, 28},
	),
	newScenario("relay_copies_after_clean_exit", []expectation{expectUndecided(1, 2, 3, 4), published},
		// A rebooted machine and its copy resume one checkpoint, and only the original has traffic.
		fault{2, "relay-1", record.SourceStop, 3}, fault{3, "relay-1", record.Duplicate, 28},
		fault{2, "relay-2", record.SourceStop, 3}, fault{3, "relay-2", record.Duplicate, 28},
		fault{2, "relay-3", record.SourceStop, 3}, fault{3, "relay-3", record.Duplicate, 28},
		fault{2, "relay-4", record.SourceStop, 3}, fault{3, "relay-4", record.Duplicate, 28},
	),
	newScenario("concurrent_resubmissions", []expectation{published},
		// Every copy holds the sealed report on its disk, and sends it to a tally that has lost it.
		fault{23, "tally", record.Wipe, 9}, fault{24, "relay-1", resubmit, 20},
	),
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
	newScenario("relay_enrolls_again_after_start", []expectation{expectUndecided(1, 2, 3, 7)},
		// Each relay has enrolled, crashes before the start, and reaches the tally with a new vector after it.
		fault{-4, "relay-1", record.Kill, 1}, fault{-5, "relay-1", record.Partition, 6},
		fault{-4, "relay-2", record.Kill, 1}, fault{-5, "relay-2", record.Partition, 6},
		fault{-4, "relay-3", record.Kill, 1}, fault{-5, "relay-3", record.Partition, 6},
		fault{-4, "relay-7", record.Kill, 1}, fault{-5, "relay-7", record.Partition, 6},
	),
	newScenario("corrupt_state_files", []expectation{{outcome: check.MustPublish, excluded: []int{1, 6}, undecided: []int{2}}, published, published},
		fault{4, "relay-1", corruptAll, 1}, fault{4, "relay-6", corruptAll, 1}, fault{4, "relay-2", corruptSome, 1},
		// While counting, with the reports, and after the last publication.
		fault{6, "tally", corruptAll, 1}, fault{23, "tally", corruptSome, 1}, fault{43, "tally", corruptAll, 1},
		fault{80, "keeper-0", corruptAll, 1},
	),
	newScenario("relay_restarts_without_collectors", []expectation{published, published},
		// Each relay resumes from its disk while the tally, and then a majority of keepers, is down.
		fault{2, "tally", record.Kill, 14}, fault{4, "relay-1", record.Stop, 1}, fault{4, "relay-7", record.Stop, 1},
		fault{0.3, "relay-6", record.Stop, 0}, fault{4, "relay-6", record.Stop, 1},
		fault{21, "keeper-1", record.Kill, 14}, fault{21, "keeper-2", record.Partition, 14},
		fault{23, "relay-0", record.Stop, 1}, fault{23, "relay-2", record.Stop, 1}, fault{23, "relay-6", record.Stop, 1},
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
