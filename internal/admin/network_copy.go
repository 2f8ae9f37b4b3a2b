package admin

import (
	"cmp"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/network"
)

// MergeNetworkFile adopts a sibling's chain if its command has known this node's. If neither command has known the other,
// each may be a withdrawal, so only the generations of both remain, and those that can no longer be withdrawn. The caller
// holds the lock.
func MergeNetworkFile(cfg *config.Config, offered network.Chain, revision network.Revision, now time.Time) error {
	own, revisionErr := cfg.LoadNetworkRevision()
	installed, err := config.LoadNetwork(cfg.Network)
	if err := cmp.Or(revisionErr, err); err != nil || own.Includes(revision.Number) {
		return err
	}
	merged, mergedRevision := offered, revision.Join(own)
	commonCount := config.CountCommonGenerations(installed, offered)
	if !revision.Includes(own.Number) {
		// Addresses are outside the digests, and either node's will do.
		mergedRevision = own.NewMerge(revision)
		switch isOwnEndorsed, isOfferedEndorsed := isFullyEndorsed(installed[:commonCount]), isFullyEndorsed(offered[:commonCount]); {
		case commonCount == 0 || DropsEndorsedGeneration(offered, installed):
		case isOwnEndorsed && !isOfferedEndorsed || isOwnEndorsed == isOfferedEndorsed && own.Number > revision.Number:
			merged = installed[:commonCount]
		default:
			merged = offered[:commonCount]
		}
	}
	historyErr := CheckHistory(cfg, installed, merged, now)
	isFinal := commonCount > 0 && DropsEndorsedGeneration(installed, merged) || historyErr != nil && len(merged) == commonCount
	// Only a command that has known a generation withdraws it after its first descriptor.
	if mergedRevision.IsMerge() && commonCount > 0 && commonCount < len(installed) && !isFinal {
		if isFinal, err = hasRoundOfLatestGeneration(cfg, installed); err != nil {
			return err
		}
	}
	if isFinal {
		// The other node has missed an endorsement or a round that is final. A later revision makes it copy this node's file.
		merged, mergedRevision = installed, mergedRevision.NewCommand(0)
	} else if historyErr != nil {
		return historyErr
	}
	text, err := config.EncodeNetwork(merged)
	if err != nil {
		return err
	}
	return cfg.StoreNetworkText(text, mergedRevision)
}

func isFullyEndorsed(chain network.Chain) bool {
	return len(chain) > 1 && len(listMissingEndorsers(chain)) == 0
}
