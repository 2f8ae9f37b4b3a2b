package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Releases up to v0.2.0 record neither their keys nor the directory of those. A part log alone shows no key: a node
// also opens one to poll its siblings. See journal/bugs/upgrade-after-node-add.md.

const (
	// LegacyPartDirectory is the directory of the store in which v0.1.0 and v0.2.0 have the part logs.
	LegacyPartDirectory = "parts"
	ballotDirectory     = "ballots"
	recordDirectory     = "rounds"
	firstSplitRoundName = "first-split-round"
)

var completeMarker = codec.Encode(true)

// roundRecord is the part of a file in recordDirectory that the migrations read.
type roundRecord struct {
	Times protocol.Times `cbor:"times"`
	// Summary is zero without a result.
	Summary codec.Digest `cbor:"summary"`
}

// CheckRoundKeys returns keystore.ErrKeysAbsent in the first start after an upgrade, if the state directory shows a round
// that needs its key and none of keyDirectories has it.
func CheckRoundKeys(env *node.Environment, keyDirectories []string) error {
	if _, err := env.Store.Read(keystore.LocationFileName); err == nil {
		return nil
	}
	var latestKeyRound protocol.RoundID
	for _, directory := range keyDirectories {
		keys, _ := keystore.ListKeyTimes(directory)
		for _, times := range keys {
			latestKeyRound = max(latestKeyRound, times.ID)
		}
	}
	id, err := findLegacyKeyRound(env, latestKeyRound)
	isUnexpired := func(approved node.Approved[*measurement.Measurement]) bool {
		return env.Now().Before(protocol.ComputeTimes(id, approved.Content.Schedule).GetExpiryTime())
	}
	if err != nil || id == 0 || !slices.ContainsFunc(env.GetSettings().Measurements, isUnexpired) {
		return err
	}
	return fmt.Errorf("%w: the previous release had a key for round %s, which is not in %s", keystore.ErrKeysAbsent, id, keyDirectories[0])
}

// findLegacyKeyRound returns the latest round after the given one of which, by env.Store, an earlier release has left a
// key or a share at this node, or 0.
func findLegacyKeyRound(env *node.Environment, after protocol.RoundID) (latest protocol.RoundID, _ error) {
	names, partsErr := env.Store.List(LegacyPartDirectory)
	ballots, ballotsErr := env.Store.List(ballotDirectory)
	var firstSplitRound protocol.RoundID
	_, splitErr := loadFile(env.Store, firstSplitRoundName, &firstSplitRound)
	if err := errors.Join(partsErr, ballotsErr, splitErr); err != nil {
		return 0, err
	}
	for _, name := range slices.Backward(names) {
		id, err := protocol.ParseRoundID(name)
		if err != nil || id <= max(after, latest) || slices.Contains(ballots, name) {
			continue
		}
		hasKey := env.NodeIndex == 0
		if isLegacyKeySplit(env, firstSplitRound, id) {
			// A node marks its log before it stores a new key's share, and as it joins through both siblings.
			if hasKey, err = containsCompleteMarker(env.Store, LegacyPartDirectory+"/"+name); err != nil {
				return 0, err
			}
		}
		if hasKey {
			latest = id
		}
	}
	return latest, nil
}

// isLegacyKeySplit reports whether a round has a split key, and not a whole one on slot 0. Without an announcement from
// slot 0, the other nodes of v0.2.0 split keys only if every generation gives their keeper three addresses.
func isLegacyKeySplit(env *node.Environment, firstSplitRound, id protocol.RoundID) bool {
	if firstSplitRound != 0 {
		return id >= firstSplitRound
	}
	return env.NodeIndex != 0 && !slices.ContainsFunc(env.GetSettings().Generations, func(generation *network.Generation) bool {
		index := generation.FindKeeper(env.Key.Public())
		return index >= 0 && len(generation.Keepers[index].ListAddresses()) < keyshare.NodeCount
	})
}

func containsCompleteMarker(store node.Store, logName string) (isFound bool, _ error) {
	log, err := store.OpenLog(logName, func(_ int64, record []byte) { isFound = isFound || bytes.Equal(record, completeMarker) })
	if err != nil {
		return false, err
	}
	return isFound, log.Close()
}
