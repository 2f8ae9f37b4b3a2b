package record

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// mergeRounds merges one observation from each of the last hosts of 5, of which only the last has relays.
func mergeRounds(t *testing.T, rounds ...Round) *Record {
	plan, err := workload.Parse("w.toml", []byte("round_duration = '10s'\nreport_grace = '2s'\npublish_timeout = '5s'\nnetwork = { relays = 10 }"))
	assert.RequireNoError(t, err)
	var records []*Record
	for position, round := range rounds {
		records = append(records, &Record{HostIndex: 4 - position, HostCount: 5, Rounds: []Round{round}})
	}
	merged, err := Merge(plan, records)
	assert.RequireNoError(t, err)
	return merged
}

func TestMergeTakesResultAndEarliestTimedDownload(t *testing.T) {
	merged := mergeRounds(t,
		Round{State: StatePublished, ClosedAt: time.Unix(1, 0)},
		Round{State: StatePublished, ClosedAt: time.Unix(2, 0), IsTimed: true, ResultDigest: codec.Digest{1}},
		Round{State: StatePublished, ClosedAt: time.Unix(3, 0), IsTimed: true, ResultDigest: codec.Digest{1}, Result: []byte{1}},
		Round{State: StateUnconfirmed},
	)
	if round := merged.Rounds[0]; round.ClosedAt.Unix() != 2 || round.Result == nil || len(merged.Violations) > 0 || len(merged.LostHosts) != 1 {
		t.Errorf("merged record is %+v, expected the result at time 2, one lost host and no violation", merged)
	}
}

func TestMergeCatchesDifferentOutcomes(t *testing.T) {
	for _, other := range []Round{{State: StateAborted}, {State: StatePublished, ResultDigest: codec.Digest{2}}} {
		merged := mergeRounds(t, other, Round{State: StatePublished}, Round{State: StatePublished, ResultDigest: codec.Digest{1}})
		if len(merged.Violations) != 1 {
			t.Errorf("with %+v, the violations are %q, expected one", other, merged.Violations)
		}
	}
}
