package keeper

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// completeMarker is the record that shows that a log has every chain that its slot had held when it was written.
var completeMarker = codec.Encode(true)

// consentMarker begins each log since protocol 5. A round whose log lacks it may have a proposal from before the upgrade, which
// has no signed consents.
var consentMarker = codec.Encode("v5")

// maxDraftRecordSize is that of an integer. Such a record holds the round's end in a draft that the node has
// accepted, or noDraftEnd.
const maxDraftRecordSize = 9

// partLog stores and indexes a node's parts for all descriptors of one round. It holds encapsulations, never seeds, and
// is of no use once the round key is erased.
type partLog struct {
	env *node.Environment
	// times names the file. Only its ID is the same for all keys and descriptors of the round.
	times protocol.Times
	// draftEnd is the latest end in a draft record, or 0 without any. It is read without waiting for an append.
	draftEnd atomic.Int64
	// durableCount is the length of order, likewise.
	durableCount atomic.Int64
	// incarnation identifies order, which may differ after a restart.
	incarnation uint64
	// requiresConsents is set unless the log is an intact one of an earlier release.
	requiresConsents atomic.Bool
	// proposalCache is not part of the log, but is of use for the same time.
	proposalCache protocol.ProposalCache

	mutex sync.Mutex
	// log is nil once the partLog is closed.
	log        node.Log
	parts      map[codec.Digest]storedPart
	order      []codec.Digest
	relays     map[identity.PublicKey]*relayChain
	isComplete bool
	// isCorrupt is set from the loss of records until their repair. The first intactCount parts of order precede the loss.
	isCorrupt   atomic.Bool
	intactCount int
	// required holds the missing parts of a proposal. They are stored whatever their chain, since the vote checks none.
	required map[codec.Digest]bool
	// unrecovered lists the parts whose seeds the worker may lack.
	unrecovered  []codec.Digest
	isRecovering bool
}

type storedPart struct {
	position   int64
	orderIndex int
	relay      identity.PublicKey
	descriptor unique.Handle[codec.Digest]
}

// relayChain is the first chain of a relay.
type relayChain struct {
	chain protocol.EnrollmentChain
	// isForked is set once the log also has a part of another chain, as when two runs have raced at different nodes.
	// The node may then have held either before it lost its disk, and holds neither.
	isForked bool
}

// checkedPart is a part on its way from verification to its tag. err is set once it is refused.
type checkedPart struct {
	*protocol.Enrollment
	digest codec.Digest
	err    error
	// mayConflict is set by partLog.store, as mask.Tag.MayConflict.
	mayConflict bool
}

func newPartLog(env *node.Environment, keys node.RoundKeys, times protocol.Times) *partLog {
	p := &partLog{env: env, times: times, incarnation: env.DrawRandom() | 1, parts: map[codec.Digest]storedPart{}, relays: map[identity.PublicKey]*relayChain{}}
	var err error
	isEmpty := true
	p.log, err = keys.OpenPartLog(times, func(position int64, record []byte) {
		isEmpty = false
		p.replayRecord(position, record)
	})
	env.ExitOnError(err)
	if isEmpty {
		p.appendMarker(consentMarker)
	}
	p.durableCount.Store(int64(len(p.order)))
	p.requeueParts()
	return p
}

func (p *partLog) replayRecord(position int64, record []byte) {
	switch {
	case bytes.Equal(record, completeMarker):
		p.isComplete = true
	case bytes.Equal(record, consentMarker):
		p.requiresConsents.Store(true)
	case bytes.Equal(record, node.PartLogCorruptionRecord):
		p.requiresConsents.Store(true)
		if !p.isCorrupt.Swap(true) {
			p.intactCount = len(p.order)
		}
	case bytes.Equal(record, repairRecord):
		p.isCorrupt.Store(false)
	case len(record) <= maxDraftRecordSize:
		var end int64
		p.env.ExitOnError(codec.Decode(record, &end))
		p.draftEnd.Store(max(p.draftEnd.Load(), end))
	default:
		var part protocol.Enrollment
		p.env.ExitOnError(codec.Decode(record, &part))
		// An interrupted import leaves duplicates.
		digest := part.Header.ComputeDigest()
		if _, isStored := p.parts[digest]; !isStored {
			p.indexPart(&part.Header, digest, position)
		}
	}
}

func (p *partLog) indexPart(header *protocol.EnrollmentHeader, digest codec.Digest, position int64) {
	relay := p.relays[header.Relay]
	if relay == nil {
		relay = new(relayChain)
		p.relays[header.Relay] = relay
	}
	merged, isHeld := relay.chain.Merge(protocol.NewEnrollmentChain(header, digest))
	relay.chain = merged
	relay.isForked = relay.isForked || !isHeld
	p.parts[digest] = storedPart{position, len(p.order), header.Relay, unique.Make(header.Descriptor)}
	p.order = append(p.order, digest)
}

// acceptsChain reports whether the chain of part extends, or is a prefix of, all that the log has of its relay.
func (p *partLog) acceptsChain(part *checkedPart) bool {
	relay := p.relays[part.Header.Relay]
	if relay == nil {
		return true
	}
	_, isHeld := relay.chain.Merge(protocol.NewEnrollmentChain(&part.Header, part.digest))
	return isHeld && !relay.isForked
}

// precedesLoss reports whether a stored part, or the enrollment that it only seals, is in the intact prefix of a corrupt log.
func (p *partLog) precedesLoss(part *checkedPart) bool {
	if ancestors := part.Header.Ancestors; part.Header.IsSeal && len(ancestors) > 0 {
		if parent, isStored := p.parts[ancestors[len(ancestors)-1]]; isStored && parent.relay == part.Header.Relay && parent.orderIndex < p.intactCount {
			return true
		}
	}
	return p.parts[part.digest].orderIndex < p.intactCount
}

// partOrigin says who has supplied parts.
type partOrigin int

const (
	// fromTally marks parts whose seeds the caller recovers.
	fromTally partOrigin = iota
	fromSibling
	// fromSiblingLog marks parts that a sibling has stored, and that may therefore be held whatever this node knows.
	fromSiblingLog
)

// store makes the new parts durable, and sets errConflict in those that it does not hold. It returns false if the log
// is closed.
func (p *partLog) store(parts []checkedPart, origin partOrigin) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.log == nil {
		return false
	}
	var records [][]byte
	firstIndex := len(p.order)
	for index := range parts {
		part := &parts[index]
		if part.err != nil {
			continue
		}
		if !p.acceptsChain(part) {
			part.err = errConflict
		}
		if _, isStored := p.parts[part.digest]; !isStored && (part.err == nil || origin == fromSiblingLog || p.required[part.digest]) {
			p.indexPart(&part.Header, part.digest, 0)
			records = append(records, codec.Encode(part.Enrollment))
		}
		part.mayConflict = p.isCorrupt.Load() && !p.precedesLoss(part)
	}
	if len(records) == 0 {
		return true
	}
	positions, err := p.log.Append(records)
	p.env.ExitOnError(err)
	p.durableCount.Store(int64(len(p.order)))
	for index, digest := range p.order[firstIndex:] {
		stored := p.parts[digest]
		stored.position = positions[index]
		p.parts[digest] = stored
	}
	if origin != fromTally {
		p.unrecovered = append(p.unrecovered, p.order[firstIndex:]...)
		p.env.Wake()
	}
	return true
}

// load reads back those of the parts that are stored. It returns none if the log is closed.
func (p *partLog) load(digests []codec.Digest) (parts []checkedPart) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var buffer []byte
	for _, digest := range digests {
		if stored, isStored := p.parts[digest]; isStored && p.log != nil {
			record, err := p.log.Read(stored.position, &buffer)
			p.env.ExitOnError(err)
			part := checkedPart{Enrollment: new(protocol.Enrollment), digest: digest}
			p.env.ExitOnError(codec.Decode(record, part.Enrollment))
			parts = append(parts, part)
		}
	}
	return parts
}

// requireParts returns the enrollments of proposal that are not stored, and admits them from then on. It fails if the
// proposal lists an enrollment for another relay than the one that signed it, which would let one relay's noise stand
// for several.
func (p *partLog) requireParts(proposal *protocol.Proposal, relays *node.Roster) (missing []codec.Digest, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	enrollments := proposal.ListEnrollments()
	descriptor := unique.Make(proposal.Descriptor)
	p.required = map[codec.Digest]bool{}
	for relayIndex, inclusion := range proposal.Inclusions {
		if inclusion != protocol.Included {
			continue
		}
		if part := p.parts[enrollments[0]]; part.descriptor != descriptor {
			missing = append(missing, enrollments[0])
			p.required[enrollments[0]] = true
		} else if part.relay != relays.Relays[relayIndex].PublicKey {
			return nil, fmt.Errorf("proposal lists an enrollment of relay %d for relay %d", relays.Indexes[part.relay], relayIndex)
		}
		enrollments = enrollments[1:]
	}
	return missing, nil
}

// countRelays returns the number of relays with a stored part.
func (p *partLog) countRelays() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.relays)
}

func (p *partLog) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.env.ExitOnError(p.log.Close())
	p.log = nil
}
