package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A part log that has lost records may have held any chain of any relay. Its node still holds the parts that follow, so
// that one disk excludes no relay, but marks their tags. The tally refuses an enrollment if a majority of the keepers do.

// repairRecord, the CBOR value null, follows the merging of every part that the log may have lost.
var repairRecord = codec.Encode(nil)

// appendMarker durably adds a record that is no part, and applies it.
func (p *partLog) appendMarker(record []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log != nil {
		_, err := p.log.Append([][]byte{record})
		p.env.ExitOnError(err)
		p.replayRecord(0, record)
	}
}

// partCountsName is the file of the state directory with a lower bound of the parts in each log.
const partCountsName = "part-counts"

type partCount struct {
	Round protocol.RoundID `cbor:"round"`
	Count int64            `cbor:"count"`
	// IsCorrupt repeats the mark in the log, which the next corruption may remove.
	IsCorrupt bool `cbor:"damaged,omitempty"`
}

// detectShortenedPartLogs marks as corrupt the logs that have been deleted or reverted beside a key. Without a key, a
// round needs a revision, which no earlier run of a relay can report.
func (k *Keeper) detectShortenedPartLogs() {
	k.env.LoadOrExit(partCountsName, &k.savedPartCounts)
	for _, saved := range k.savedPartCounts {
		if !k.hasKeyForRound(saved.Round) {
			continue
		}
		if log := k.openPartLog(saved.Round); (saved.IsCorrupt || log.durableCount.Load() < saved.Count) && !log.isCorrupt.Load() {
			k.env.Logger.Error("the part log of a round has lost parts: check round_key_directory", "round", saved.Round)
			log.appendMarker(node.PartLogCorruptionRecord)
		}
	}
	k.savePartCounts(k.env.SaveOrExit)
}

// savePartCounts stores the counts if they have changed, at most once per sync interval. The caller holds decisionMutex.
func (k *Keeper) savePartCounts(save func(name string, value any)) {
	var counts []partCount
	for _, r := range k.replicas {
		if log := k.findPartLog(r.times.ID); log != nil && (log.durableCount.Load() > 0 || log.isCorrupt.Load()) {
			counts = append(counts, partCount{r.times.ID, log.durableCount.Load(), log.isCorrupt.Load()})
		}
	}
	if uptime := k.env.GetUptime(); uptime >= k.nextPartCountSave && !k.isSavingBounds.Load() && !slices.Equal(counts, k.savedPartCounts) {
		save(partCountsName, counts)
		k.savedPartCounts = counts
		k.nextPartCountSave = uptime + k.ledger.GetTiming().SyncInterval
	}
}

// repairPartLog ends the corruption once the node has merged the intact logs of both siblings. One of them has each
// part that this node has helped to hold.
func (k *Keeper) repairPartLog(r *replica) {
	log := k.findPartLog(r.times.ID)
	intact := slices.DeleteFunc(r.listCurrentSiblings(), func(s *sibling) bool { return !s.parts.isMergedIntact })
	if log != nil && log.isCorrupt.Load() && len(intact) == keyshare.NodeCount-1 {
		log.appendMarker(repairRecord)
	}
}
