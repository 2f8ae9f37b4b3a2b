package keeper

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Releases up to v0.2.0 record neither their keys nor the directory of those. A part log alone shows no key: a node
// also opens one to poll its siblings. See journal/bugs/upgrade-after-node-add.md.

// FindReleasedRound returns the latest round after the given one of which, by env.Store, an earlier release has left a
// key or a share at this node, or 0.
func FindReleasedRound(env *node.Environment, after protocol.RoundID) (latest protocol.RoundID, _ error) {
	names, partsErr := env.Store.List(ReleasedPartDirectory)
	ballots, ballotsErr := env.Store.List(ballotDirectory)
	firstSplitRound, splitErr := loadFirstSplitRound(env.Store)
	if err := errors.Join(partsErr, ballotsErr, splitErr); err != nil {
		return 0, err
	}
	for _, name := range slices.Backward(names) {
		id, err := protocol.ParseRoundID(name)
		if err != nil || id <= max(after, latest) || slices.Contains(ballots, name) {
			continue
		}
		hasKey := env.NodeIndex == 0
		if isReleasedKeySplit(env, firstSplitRound, id) {
			// A node marks its log before it stores a new key's share, and as it joins through both siblings.
			if hasKey, err = containsCompleteMarker(env.Store, ReleasedPartDirectory+"/"+name); err != nil {
				return 0, err
			}
		}
		if hasKey {
			latest = id
		}
	}
	return latest, nil
}

// loadFirstSplitRound returns 0 if the file is missing or corrupt.
func loadFirstSplitRound(store node.Store) (id protocol.RoundID, _ error) {
	content, err := store.Read(firstSplitRoundName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return 0, nil
	} else if err == nil {
		err = codec.Decode(content, &id)
	}
	return id, err
}

// isReleasedKeySplit reports whether a round has a split key, and not a whole one on slot 0. Without an announcement from
// slot 0, the other nodes of v0.2.0 split keys only if every generation gives their keeper three addresses.
func isReleasedKeySplit(env *node.Environment, firstSplitRound, id protocol.RoundID) bool {
	if firstSplitRound != 0 {
		return id >= firstSplitRound
	}
	return env.NodeIndex != 0 && !slices.ContainsFunc(env.GetSettings().Chain, func(generation *network.Generation) bool {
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
