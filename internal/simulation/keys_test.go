package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const keyDirectory = nodetest.KeyDirectory + "/"

func isKeyFile(name string) bool { return strings.HasPrefix(name, keyDirectory) }

// parseKeyName returns the round and the expiry in the name of a key's file.
func parseKeyName(name string) (id protocol.RoundID, expiry time.Duration) {
	var times protocol.Times
	if _, err := fmt.Sscanf(name, keyDirectory+"%d-%d-%d", (*int64)(&times.ID), &times.End, &times.Expiry); err != nil {
		panic(err)
	}
	return times.ID, convertTick(times.Expiry)
}

// listKeyFiles returns the contents of the host's keys and shares for a round.
func (h *host) listKeyFiles(id protocol.RoundID) (contents [][]byte) {
	for _, name := range h.disk.image.listNames(fmt.Sprint(keyDirectory, int64(id), "-")) {
		contents = append(contents, h.disk.image[name][0])
	}
	return contents
}

func (c *collector) recordEscrow(escrow nodetest.SealedEscrow) {
	if c.escrows == nil {
		c.escrows = map[protocol.RoundID][]nodetest.SealedEscrow{}
	}
	c.escrows[escrow.Info.Times.ID] = append(c.escrows[escrow.Info.Times.ID], escrow)
}

// listReadableShares is listKeyFiles with the shares that the host's disk can open in any escrow that has ever existed.
func (h *host) listReadableShares(id protocol.RoundID) [][]byte {
	var escrowKeys [][]byte
	for _, name := range h.disk.image.listNames(nodetest.EscrowKeyDirectory) {
		escrowKeys = append(escrowKeys, h.disk.image[name][0])
	}
	return append(h.listKeyFiles(id), nodetest.OpenEscrows(h.collector.escrows[id], escrowKeys...)...)
}

// checkErasure checks invariant 8 for a keeper that has voted or aborted: the disks of its nodes together, offline
// ones included, give no key of the round, described or not, and nor does the disk of a node that it has replaced.
// After a vote all these disks together do not give the described key either. For that of another revision, see
// journal/bugs/replaced-disk-gives-round-key.md.
func (s *simulator) checkErasure(round *observedRound, keeperIndex int) {
	keeper := s.findCollector(round.Network.Keepers[keeperIndex].PublicKey)
	var contents [][]byte
	for _, h := range keeper.hosts {
		own := h.listReadableShares(round.ID)
		if keeper.nodes[h.slot] == h {
			contents = append(contents, own...)
		} else if nodetest.CanRebuildKey(own...) {
			s.reportViolation("erasure", "the disk of %s gives the key of %s after the vote", h.name, round)
		} else if _, hasVoted := round.votes[keeperIndex]; hasVoted {
			contents = append(contents, slices.DeleteFunc(own, func(content []byte) bool { return !bytes.Contains(content, round.RoundKeys[keeperIndex]) })...)
		}
	}
	if nodetest.CanRebuildKey(contents...) {
		s.reportViolation("erasure", "the disks of %s give the key of %s after its vote", keeper.name, round)
	}
	s.checkStoredSums(keeper, round.ID)
}

func (p *process) checkWrittenKey(name string) {
	id, expiry := parseKeyName(name)
	p.earliestKeyExpiry = min(p.earliestKeyExpiry, expiry)
	p.recheckErasure(id)
}

// recheckErasure repeats checkErasure when a node stores a key, share or ballot of a round in which its keeper has signed.
func (p *process) recheckErasure(id protocol.RoundID) {
	if round := p.simulator.observations.findRound(id); round != nil {
		index := round.Network.FindKeeper(p.key.Public())
		if _, hasVoted := round.votes[index]; hasVoted || index >= 0 && round.aborts.Has(index) {
			p.simulator.checkErasure(round, index)
		}
	}
}

// checkExpiredKeys runs after a Step. A node must have erased a key once it has expired by the true time and by its own clock.
// A node that has just started first compares that clock with the other collectors', for at most two polls' timeouts.
func (p *process) checkExpiredKeys() {
	s := p.simulator
	now := s.now + min(p.clockOffset, 0) - time.Second
	if now < p.earliestKeyExpiry {
		return
	}
	if _, _, isConfirmed := p.ledger.ReadClock(); !isConfirmed && p.GetUptime() <= min(s.schedule.ReportGrace, s.schedule.EnrollWindow) {
		return
	}
	p.earliestKeyExpiry = never
	for _, name := range p.disk.image.listNames(keyDirectory) {
		_, expiry := parseKeyName(name)
		p.earliestKeyExpiry = min(p.earliestKeyExpiry, expiry)
	}
	for _, times := range p.keys.ListWholeKeys() {
		p.earliestKeyExpiry = min(p.earliestKeyExpiry, convertTick(times.Expiry))
	}
	if now >= p.earliestKeyExpiry {
		s.reportViolation("erasure", "%s holds a key or share that expired at %s", p.name, p.earliestKeyExpiry)
	}
}

// checkClosedKeys requires that a node which has had time to learn of a round's outcome holds nothing of its key.
func (p *process) checkClosedKeys(round *observedRound) {
	isInMemory := slices.ContainsFunc(p.keys.ListWholeKeys(), func(times protocol.Times) bool { return times.ID == round.ID })
	if isInMemory || len(p.listKeyFiles(round.ID)) > 0 {
		p.simulator.reportViolation("erasure", "%s holds the key of %s after its outcome, in memory: %t", p.name, round, isInMemory)
	}
}
