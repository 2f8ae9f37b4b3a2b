package promises

import (
	"github.com/kalvane/kalcount/tests/promises/record"
)

// streamScenarios break a daemon's chain of heartbeats. Each break costs exactly the rounds in which it happens.
var streamScenarios = []scenario{
	newScenario("frames_are_damaged", []expectation{expectExcluded(1, 2, 3, 4), expectExcluded(0, 5, 6), published},
		fault{4, "relay-1", missingFrame, 0}, fault{4, "relay-2", tornFrame, 0},
		fault{4, "relay-3", repeatedEvent, 0}, fault{4, "relay-4", alteredEvent, 0},
		// The frames around the corruption are then repeated, or the relay restarts, or the corruption is in a backlog.
		fault{7, "relay-1", record.Replay, 0}, fault{7, "relay-2", record.Stop, 1},
		fault{23, "relay-0", record.Stop, 5}, fault{24, "relay-0", missingFrame, 0},
		fault{23, "relay-5", record.Pause, 5}, fault{24, "relay-5", tornFrame, 0},
		// One of two daemons.
		fault{34, "relay-6", missingFrame, 0},
	),
	newScenario("frames_are_repeated", threePublished,
		// Around a cut, after the report, and to a relay that has resumed from its checkpoint.
		fault{19.2, "relay-0", record.Replay, 0}, fault{19.95, "relay-1", record.Replay, 0}, fault{20.05, "relay-2", record.Replay, 0},
		fault{26, "relay-3", record.Replay, 0}, fault{18, "relay-4", record.Stop, 3}, fault{22, "relay-4", record.Replay, 0},
		fault{38, "relay-5", record.Pause, 4}, fault{39, "relay-5", record.Replay, 0}, fault{41, "relay-5", record.Replay, 0},
		fault{5, "relay-6", record.SourceStop, 1}, fault{8, "relay-6", record.Replay, 0}, fault{41, "relay-6", record.Replay, 0},
	),
	newScenario("memory_of_daemons_is_reverted", []expectation{expectExcluded(1, 2), expectExcluded(3, 4), published},
		// The reverted run passes the relay's cursor again, with the same numbers.
		fault{3, "relay-1", revertMemory, 1.2}, fault{3, "relay-2", revertMemory, 6},
		fault{18, "relay-3", revertMemory, 5},
		fault{23, "relay-4", record.Stop, 6}, fault{24, "relay-4", revertMemory, 2},
	),
	newScenario("runs_overlap", []expectation{expectExcluded(1, 2, 5), expectExcluded(2, 3, 5), expectExcluded(5)},
		fault{4, "relay-1", overlapRuns, 0.5}, fault{17, "relay-2", overlapRuns, 6},
		fault{23, "relay-3", record.Stop, 4}, fault{24, "relay-3", overlapRuns, 2},
		// An undeclared second daemon.
		fault{-4, "relay-5", overlapRuns, permanent},
	),
}
