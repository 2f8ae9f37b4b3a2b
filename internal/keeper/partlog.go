package keeper

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const partDirectory = "parts"

// partLog stores and indexes a keeper's parts for one descriptor. It holds encapsulations, never seeds, and is
// of no use once the round key is erased.
type partLog struct {
	env   *node.Environment
	round *protocol.Round

	mutex sync.Mutex
	// log is nil once the partLog is closed.
	log   node.Log
	parts map[codec.Digest]storedPart
	// lineages holds, per relay of the roster, the lineage of each of its stored parts.
	lineages      [][]protocol.Lineage
	enrolledCount int
}

type storedPart struct {
	position   int64
	relayIndex int
}

// openPartLog returns the log for round, or nil if the keeper does not hold the round's key.
func (k *Keeper) openPartLog(round *protocol.Round, relays *node.Roster, keeperIndex int) *partLog {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !bytes.Equal(findKey(k.keyInfos, round.Times), round.RoundKeys[keeperIndex]) {
		return nil
	}
	if index := slices.IndexFunc(k.partLogs, func(log *partLog) bool { return log.round.ID == round.ID }); index >= 0 {
		if k.partLogs[index].round.Digest == round.Digest {
			return k.partLogs[index]
		}
		k.partLogs[index].close()
		k.partLogs = slices.Delete(k.partLogs, index, index+1)
	}
	log := &partLog{env: k.env, round: round, parts: map[codec.Digest]storedPart{}, lineages: make([][]protocol.Lineage, len(relays.Relays))}
	var err error
	log.log, err = k.env.Store.OpenLog(partDirectory+"/"+round.ID.String(), func(position int64, record []byte) {
		var part protocol.Enrollment
		// The file also holds the parts of superseded descriptors.
		k.env.Check(codec.Decode(record, &part))
		if part.Header.Descriptor == round.Digest {
			log.indexPart(part.Header.Digest(), part.Header.Lineage, storedPart{position, relays.Indexes[part.Header.Relay]})
		}
	})
	k.env.Check(err)
	k.partLogs = append(k.partLogs, log)
	return log
}

func (p *partLog) indexPart(digest codec.Digest, lineage protocol.Lineage, part storedPart) {
	if len(p.lineages[part.relayIndex]) == 0 {
		p.enrolledCount++
	}
	p.parts[digest] = part
	p.lineages[part.relayIndex] = append(p.lineages[part.relayIndex], lineage)
}

// store makes the new parts durable and sets the error of those that it refuses. It returns false if the log is closed.
func (p *partLog) store(parts []checkedPart) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log == nil {
		return false
	}
	var records [][]byte
	var added []*checkedPart
	for index := range parts {
		part := &parts[index]
		if _, isStored := p.parts[part.digest]; isStored || part.err != nil {
			continue
		}
		part.err = protocol.CheckLineage(part.Header.Lineage, p.lineages[part.relayIndex])
		if part.err == nil {
			p.indexPart(part.digest, part.Header.Lineage, storedPart{relayIndex: part.relayIndex})
			records, added = append(records, codec.Encode(part.Enrollment)), append(added, part)
		}
	}
	if len(records) > 0 {
		positions, err := p.log.Append(records)
		p.env.Check(err)
		for index, part := range added {
			p.parts[part.digest] = storedPart{positions[index], part.relayIndex}
		}
	}
	return true
}

// load reads stored parts back. It returns none if the log is closed.
func (p *partLog) load(digests []codec.Digest) (parts []checkedPart) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log == nil {
		return nil
	}
	var buffer []byte
	for _, digest := range digests {
		record, err := p.log.Read(p.parts[digest].position, &buffer)
		p.env.Check(err)
		part := checkedPart{Enrollment: new(protocol.Enrollment), digest: digest}
		p.env.Check(codec.Decode(record, part.Enrollment))
		parts = append(parts, part)
	}
	return parts
}

// findMissing returns the enrollments of proposal that are not stored. It fails if the proposal lists an enrollment
// for another relay than the one that signed it, which would let one relay's noise stand for several.
func (p *partLog) findMissing(proposal *protocol.Proposal) (missing []codec.Digest, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	enrollments := proposal.ListEnrollments()
	for relayIndex, inclusion := range proposal.Inclusions {
		if inclusion != protocol.Included {
			continue
		}
		if part, isStored := p.parts[enrollments[0]]; !isStored {
			missing = append(missing, enrollments[0])
		} else if part.relayIndex != relayIndex {
			return nil, fmt.Errorf("proposal lists an enrollment of relay %d for relay %d", part.relayIndex, relayIndex)
		}
		enrollments = enrollments[1:]
	}
	return missing, nil
}

func (p *partLog) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.env.Check(p.log.Close())
	p.log = nil
}

// countEnrolled returns the number of relays with a stored part for round.
func (k *Keeper) countEnrolled(round *protocol.Round, relays *node.Roster, keeperIndex int) int {
	log := k.openPartLog(round, relays, keeperIndex)
	if log == nil {
		return 0
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.enrolledCount
}

// closeUnusedPartLogs deletes the logs of the rounds whose keys are erased. It waits until such a round needs no
// masks or has expired, which keeps the deletion of a large file out of the time between vote and result.
func (k *Keeper) closeUnusedPartLogs() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	count := len(k.partLogs)
	k.partLogs = slices.DeleteFunc(k.partLogs, func(log *partLog) bool {
		entry := k.ledger.Get(log.round.ID)
		isOpen := entry != nil && !entry.IsClosed() && k.env.Now().Before(entry.Times.ExpiryTime())
		if isOpen || k.hasKeyForRound(log.round.ID) {
			return false
		}
		log.close()
		return true
	})
	if len(k.partLogs) < count {
		k.deleteOrphanedPartLogs()
	}
}

// deleteOrphanedPartLogs deletes the files that are not open and whose round keys are erased.
func (k *Keeper) deleteOrphanedPartLogs() {
	for _, name := range k.env.ListFiles(partDirectory) {
		id, err := protocol.ParseRoundID(name)
		isOpen := slices.ContainsFunc(k.partLogs, func(log *partLog) bool { return log.round.ID == id })
		if err == nil && !isOpen && !k.hasKeyForRound(id) {
			k.env.Delete(partDirectory + "/" + name)
		}
	}
}
