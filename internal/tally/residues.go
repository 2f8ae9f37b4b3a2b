package tally

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// maxSharedResidueCount keeps those of one ProgressResponse below about 600 KB.
const maxSharedResidueCount = 8192

// residueTable holds what a node needs to check reports. The nodes copy each other's, so that the relays of one that fails in
// the burst need not enroll again. The collection's mutex guards it. See journal/tally-intake.md.
type residueTable struct {
	// own lists the enrollments for which this node has every keeper's tag, in the order of their completion.
	own          []protocol.EnrollmentResidue
	byEnrollment map[codec.Digest]protocol.EnrollmentResidue
}

// recordResidue follows the last tag of e. The caller holds the collection's mutex.
func (c *collection) recordResidue(e *enrollment) {
	entry := protocol.EnrollmentResidue{RelayIndex: e.relayIndex, Enrollment: e.digest, Residue: e.residue, IsSeal: e.isSeal}
	c.residues.own = append(c.residues.own, entry)
	c.addResidue(entry)
	c.relays[e.relayIndex].isEnrolled = true
}

func (c *collection) addResidue(entry protocol.EnrollmentResidue) {
	c.residues.byEnrollment[entry.Enrollment] = entry
	c.relays[entry.RelayIndex].hasResidue = true
	if entry.IsSeal {
		c.recordReportResidue(entry.RelayIndex)
	}
}

func (c *collection) recordReportResidue(relayIndex int) {
	if relay := &c.relays[relayIndex]; !relay.hasReportResidue {
		relay.hasReportResidue = true
		c.sealCount.Add(1)
	}
}

// hasHeldSealedEnrollment reports whether e only adds a report's layer to an enrollment that a keeper has held without a mark, or that
// all have held. If that keeper marks e, it has lost only records that cannot have been of an earlier chain.
func (c *collection) hasHeldSealedEnrollment(e *enrollment, keeperIndex int) bool {
	if !e.isSeal || len(e.chain) < 2 {
		return false
	}
	digest := e.chain[len(e.chain)-2]
	if entry, isHeldByAll := c.residues.byEnrollment[digest]; isHeldByAll {
		return entry.RelayIndex == e.relayIndex
	}
	parent := c.byDigest[digest]
	return parent != nil && parent.relayIndex == e.relayIndex && parent.tagged.Has(keeperIndex) && !parent.mayConflict.Has(keeperIndex)
}

// listResidues returns this node's entries after cursor, and the cursor that follows them.
func (c *collection) listResidues(cursor protocol.ResidueCursor) ([]protocol.EnrollmentResidue, protocol.ResidueCursor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := c.residues.own
	start := 0
	if cursor.Incarnation == c.incarnation {
		start = min(max(cursor.Count, 0), len(own))
	}
	end := min(start+maxSharedResidueCount, len(own))
	return own[start:end:end], protocol.ResidueCursor{Incarnation: c.incarnation, Count: end}
}

// mergeResidues takes the entries of another node.
func (c *collection) mergeResidues(entries []protocol.EnrollmentResidue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range entries {
		if entry.RelayIndex >= 0 && entry.RelayIndex < len(c.relays) {
			c.addResidue(entry)
		}
	}
}

// findResidue returns the residue that a relay's report with the given enrollment must have, if every keeper holds it.
func (c *collection) findResidue(relayIndex int, digest codec.Digest) (_ vector.Residue, isHeldByAll bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isKnown := c.residues.byEnrollment[digest]
	return entry.Residue, isKnown && entry.RelayIndex == relayIndex
}

// hasReportResidue reports whether every keeper is known to hold the enrollment of a relay's report.
func (c *collection) hasReportResidue(relayIndex int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.relays[relayIndex].hasReportResidue
}

// lacksEnrollment reports whether to ask a relay for its enrollment. Until the round's end this node wants the parts too, which a
// keeper may need again. Later the report goes first.
func (c *collection) lacksEnrollment(relay relayState) bool {
	hasEnded := !c.env.Now().Before(c.round.Times.GetEndTime())
	if hasEnded {
		return !relay.hasResidue
	}
	return !relay.isEnrolled && !relay.isEnrolling
}
