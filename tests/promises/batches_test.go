package promises

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// batchKills holds the actions that kill `kalcount send` within a batch, and repeat it at the fault's end.
var batchKills = map[record.Action]probe.Kill{
	"job_killed_before_commit":  {Line: `["commit"`, Form: record.CommandForm},
	"job_killed_after_commit":   {Line: `["outcome"`, Form: record.CommandForm},
	"file_killed_after_commit":  {Line: `["outcome"`, Form: record.FileForm},
	"saved_killed_after_commit": {Line: `["outcome"`, Form: record.KilledForm},
}

func listBatchKills() []record.Action { return slices.Collect(maps.Keys(batchKills)) }

// A job's plain repeat has no ID, so only the exclusion of the first attempt's round keeps it from counting twice.
var batchScenario = newScenario("killed_batches_are_repeated", []expectation{expectExcluded(2), expectExcluded(5), published},
	fault{4, "relay-1", "job_killed_before_commit", 2}, fault{4, "relay-2", "job_killed_after_commit", 2},
	fault{4, "relay-3", "file_killed_after_commit", 2}, fault{4, "relay-4", "saved_killed_after_commit", 2},
	// These repeats come in the next round.
	fault{36, "relay-5", "job_killed_after_commit", 4.5}, fault{36, "relay-6", "file_killed_after_commit", 4.5},
)

// killBatch is applySourceAction for batchKills.
func (r *run) killBatch(index int, entry *record.Fault) (undo func() error, err error) {
	kill := batchKills[entry.Action]
	repeat, err := kill.SendBatch(r.network.Binaries.Kalcount, r.buildProbeRelay(index, r.network.Relays[index].GetEventSocket()), r.writer)
	if repeat == nil {
		repeat = func() error { return nil }
	}
	// The checker allows an exclusion only for a crash, and the scenario's expectations say in which round.
	if entry.Action == "job_killed_after_commit" {
		entry.Action = record.SourceCrash
	} else {
		entry.Action = record.Replay
	}
	return repeat, err
}
