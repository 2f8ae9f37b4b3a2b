package relay_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// With equal masks, the difference of a checkpoint and a report would be a true count. Here it would be zero.
func TestCheckpointsAndReportShareNoMasks(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.sendBatch(1)
	checkpointed := f.takeSnapshot()
	f.requireCounts(1)
	f.stopRelay()
	if prefix := f.tally.reports[roundID].Vector[:8]; checkpointed.Contains(prefix) || !f.store.Contains(prefix) {
		t.Error("expected the masked counter in the saved report and not in the checkpoint")
	}
	if layerCount := len(f.tally.enrollments[1].Header.Layers); layerCount != 3 {
		t.Errorf("the resumed vector has %d layers, expected 3", layerCount)
	}
}

func TestRelayRepeatsSameReportAfterCrash(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.sendBatch(1)
	f.advanceTo(81) // A grace period after the deadline, the round is overdue.
	first := f.tally.reports[roundID]
	clear(f.tally.reports)
	f.startRelay()
	f.advanceTo(85)
	if second := f.tally.reports[roundID]; second == nil || !bytes.Equal(protocol.EncodeMessage(first), protocol.EncodeMessage(second)) {
		t.Fatal("the relay did not send the same report again")
	}
	f.tally.closeRound(roundID)
	f.advanceTo(86)
	if f.store.Contains(first.Vector) {
		t.Error("the relay kept the report of a closed round")
	}
}

func TestRelaySavesUnconfirmedReport(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(0)
	f.sendBatch(1)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	f.advanceTo(69)
	f.startRelay()
	f.tally.nodes[0].reportRefusal = nil
	f.requireCounts(1, conflict)
}

func TestRejectedReportIsDeleted(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.sendBatch(0)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Unavailable, "catching up")
	f.advanceTo(69)
	f.tally.nodes[0].reportRefusal = protocol.Refuse(protocol.Rejected, "too late")
	f.advanceTo(72)
	f.requireHealth("the result shows whether the tally had a report")
	if ids := f.listStoredReports(); len(ids) > 0 {
		t.Errorf("the relay kept the reports %v", ids)
	}
}

// testdata/v0.1.0 holds the records that the relay of that release stored for the fixture's network, with the first round
// sealed and the second in a checkpoint.
func TestStateOfFirstReleaseOpensWithoutItsRounds(t *testing.T) {
	f := newFixture(t, batchOnly)
	f.store = nodetest.NewStore()
	names := []string{"checkpoint", "reports/" + roundID.String(), "started-rounds", "undescribed-round", "schedule"}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join("testdata", "v0.1.0", filepath.Base(name)))
		assert.RequireNoError(t, err)
		assert.RequireNoError(t, f.store.Write(name, data))
	}
	assert.RequireNoError(t, migrate.ImportRelayState(f.store, f.now))
	f.startRelay()
	if rounds := f.relay.GetHealth().Rounds; len(rounds) > 0 {
		t.Errorf("the relay holds the rounds %v", rounds)
	}
	for _, name := range names[:len(names)-1] {
		if _, err := f.store.Read(name); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("reading %s returned %v, expected the file to be deleted", name, err)
		}
	}
	f.announceRounds()
	f.advanceTo(0)
	f.sendBatch(1)
	f.requireCounts(1)
}

func TestSavedReportHasOneSizeWhetherOrNotItIsConfirmed(t *testing.T) {
	var sizes []int
	for _, refusal := range []*protocol.Refusal{nil, protocol.Refuse(protocol.Unavailable, "catching up")} {
		f := newDescribedFixture(t, batchOnly)
		f.sendBatch(0)
		f.tally.nodes[0].reportRefusal = refusal
		f.advanceTo(66)
		f.stopRelay()
		data, err := f.store.Read("sealed-reports")
		assert.RequireNoError(t, err)
		sizes = append(sizes, len(data))
	}
	if sizes[0] != sizes[1] {
		t.Errorf("the confirmed report has %d bytes and the unconfirmed one %d, expected equal sizes", sizes[0], sizes[1])
	}
}

// The checkpoint has a field that this version lacks, and none of its optional ones.
func TestCheckpointWithAnUnknownFieldResumes(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.stopRelayBetween(20, 21, func() {
		data, err := f.store.Read("checkpoint")
		assert.RequireNoError(t, err)
		var record map[string]any
		assert.RequireNoError(t, codec.Decode(data, &record))
		tracker, _ := record["tracker"].(map[any]any)
		tracker["idle_until"] = map[string]any{"boot": f.getBootID(), "uptime": 1}
		delete(tracker, "verified_stops")
		assert.RequireNoError(t, f.store.Write("checkpoint", codec.Encode(record)))
	})
	f.requireCounts(60)
}
