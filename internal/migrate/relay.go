package migrate

import (
	"bytes"
	"errors"
	"io/fs"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const upgradeExclusion = "it had started before the relay's upgrade to event protocol 2; " +
	"rebuild or update each daemon and job that still uses event protocol 1"

// legacyCheckpoint has the fields of a relay's checkpoint that event protocol 2 still uses. Only a later one has Tracker.
type legacyCheckpoint struct {
	Relay             cbor.RawMessage `cbor:"relay"`
	Tracker           cbor.RawMessage `cbor:"tracker,omitempty"`
	Rounds            []legacyRound   `cbor:"rounds"`
	SourceTable       cbor.RawMessage `cbor:"source_table,omitempty"`
	UnconfirmedRounds cbor.RawMessage `cbor:"unconfirmed_rounds,omitempty"`
}

type legacyRound struct {
	Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	// Progress is nil in v0.1.0, whose rounds the relay drops for their descriptors.
	Progress map[string]any `cbor:"progress"`
	Vector   []byte         `cbor:"vector,omitempty"`
}

// ImportRelayState gives up what a relay has counted with event protocol 1, unless that is a final report.
func ImportRelayState(store node.Store, now time.Time) error {
	if err := errors.Join(importCheckpoint(store, now), importSchedule(store), importReports(store), createConsents(store)); err != nil {
		return err
	}
	var err error
	for _, name := range []string{"started-rounds", "undescribed-round", "clock", "awaited-sources", "uncounted-tick", "schedule-log", "reports"} {
		err = errors.Join(err, store.Remove(name))
	}
	return err
}

// createConsents records that a release before v0.3.0 has given no consent. A relay takes a missing file for a lost one.
func createConsents(store node.Store) error {
	if _, err := store.Read("consents"); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return store.Write("consents", codec.Encode(struct{}{}))
}

// importSchedule replaces the schedule by its latest version in the log. A log may be left over from an earlier file.
func importSchedule(store node.Store) error {
	type header struct {
		Sequence int64 `cbor:"sequence"`
	}
	var latest header
	var latestData []byte
	if _, err := loadFile(store, "schedule", &latest); err != nil {
		return err
	}
	var decodeErr error
	log, err := store.OpenLog("schedule-log", func(_ int64, data []byte) {
		var version header
		if decodeErr = errors.Join(decodeErr, codec.Decode(data, &version)); version.Sequence > latest.Sequence {
			latest = version
			latestData = bytes.Clone(data)
		}
	})
	if err != nil {
		return err
	}
	if err := errors.Join(decodeErr, log.Close()); err != nil || latestData == nil {
		return err
	}
	return store.Write("schedule", latestData)
}

// importReports moves the files of the directory reports into one list.
func importReports(store node.Store) error {
	names, err := store.List("reports")
	if err != nil || len(names) == 0 {
		return err
	}
	var records []cbor.RawMessage
	for _, name := range names {
		var record cbor.RawMessage
		var report legacyRound
		isFound, err := loadFile(store, "reports/"+name, &record)
		if isFound {
			err = codec.Decode(record, &report)
		}
		if err != nil {
			return err
		}
		// An unverified report lacks the heartbeats by which a relay verifies its time.
		if isFound && report.Progress["phase"] != "unverified" {
			records = append(records, record)
		}
	}
	// An interrupted run may have written the list, and removed some of the files.
	if _, err = store.Read("sealed-reports"); errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		err = store.Write("sealed-reports", codec.Encode(records))
	}
	for _, name := range names {
		if err == nil {
			err = store.Remove("reports/" + name)
		}
	}
	return err
}

func importCheckpoint(store node.Store, now time.Time) error {
	var checkpoint legacyCheckpoint
	if isFound, err := loadFile(store, "checkpoint", &checkpoint); !isFound || checkpoint.Tracker != nil {
		return err
	}
	for index := range checkpoint.Rounds {
		round := &checkpoint.Rounds[index]
		var descriptor struct {
			Start int64 `cbor:"round"`
		}
		if err := codec.Decode(round.Descriptor.Body, &descriptor); err != nil {
			return err
		}
		phase := round.Progress["phase"]
		isCounting := phase == "described" || phase == "enrolling" || phase == "counting"
		if hasStarted := len(round.Vector) > 0 || descriptor.Start <= now.Unix(); isCounting && hasStarted {
			round.Progress["phase"] = "fencing"
			round.Progress["exclusion"] = upgradeExclusion
			round.Vector = nil
		}
	}
	return store.Write("checkpoint", codec.Encode(checkpoint))
}
