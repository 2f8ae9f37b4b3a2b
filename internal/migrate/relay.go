package migrate

import (
	"errors"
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
	obsoleteNames := []string{"started-rounds", "undescribed-round", "clock", "awaited-sources", "uncounted-tick"}
	reportNames, err := store.List("reports")
	errs := []error{err, importCheckpoint(store, now)}
	for _, name := range reportNames {
		var report legacyRound
		_, err := loadFile(store, "reports/"+name, &report)
		errs = append(errs, err)
		// It lacks the heartbeats by which a relay verifies its time.
		if report.Progress["phase"] == "unverified" && report.Progress["coverage"] == nil {
			obsoleteNames = append(obsoleteNames, "reports/"+name)
		}
	}
	for _, name := range obsoleteNames {
		errs = append(errs, store.Remove(name))
	}
	return errors.Join(errs...)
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
