package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// observations holds what has been seen on the network, on disks and in ledgers.
type observations struct {
	// rounds is ordered by start.
	rounds []*observedRound
	// layers is indexed by the digest of a layer's first encapsulation.
	layers      map[codec.Digest]layerOrigin
	enrollments map[codec.Digest]protocol.EnrollmentHeader
	// vectors holds each vector that has left a relay's memory, by the digest of its layers.
	vectors map[codec.Digest][]byte
	// checkpointMasks holds the digests of the layers of checkpoints, and liveMasks those of live vectors.
	checkpointMasks, liveMasks map[codec.Digest]bool
	// deliveries holds when each relay last received each descriptor.
	deliveries map[delivery]time.Duration
	// sightings holds when a relay that had counted in a round first saw a copy's enrollment for it in a status.
	sightings map[delivery]time.Duration
}

type layerOrigin struct {
	host      *host
	noiseSeed [32]byte
	hasNoise  bool
	round     protocol.RoundID
	// isFromBeforeStart is set if the creating process ran before the round's start, give or take the tally's clock skew.
	isFromBeforeStart bool
}

type delivery struct {
	relay      *host
	descriptor codec.Digest
}

// observedRound is the union of what all collectors have held of a round.
type observedRound struct {
	// Round is the descriptor of the result or, without a result, the latest one.
	*protocol.Round
	roster *node.Roster
	// isReplicated is set once a keeper has stored the descriptor.
	isReplicated bool
	// votes holds the proposals for which each keeper has voted.
	votes    map[int][]codec.Digest
	releases map[int][]byte
	summary  codec.Digest
	// encoded and result are set once a collector serves the result.
	encoded     []byte
	result      *protocol.Result
	publishedAt time.Duration
	isAborted   bool
	abortedAt   time.Duration
}

func newObservations() observations {
	return observations{
		layers: map[codec.Digest]layerOrigin{}, enrollments: map[codec.Digest]protocol.EnrollmentHeader{}, vectors: map[codec.Digest][]byte{},
		checkpointMasks: map[codec.Digest]bool{}, liveMasks: map[codec.Digest]bool{}, deliveries: map[delivery]time.Duration{},
		sightings: map[delivery]time.Duration{},
	}
}

func (r *observedRound) String() string { return fmt.Sprint("round ", convertTick(r.ID)) }

func (o *observations) findRound(id protocol.RoundID) *observedRound {
	if index := slices.IndexFunc(o.rounds, func(r *observedRound) bool { return r.ID == id }); index >= 0 {
		return o.rounds[index]
	}
	return nil
}

// checkLedger checks the entries of a collector that have changed.
func (p *process) checkLedger() {
	o := &p.world.observations
	for _, entry := range p.ledger.ListOpen() {
		if o.findRound(entry.ID) == nil {
			o.rounds = append(o.rounds, &observedRound{Round: entry.Round, votes: map[int][]codec.Digest{}, releases: map[int][]byte{}})
			slices.SortFunc(o.rounds, func(a, b *observedRound) int { return int(a.ID - b.ID) })
		}
	}
	for _, round := range o.rounds {
		entry := p.ledger.Get(round.ID)
		if entry == nil || entry == p.entries[round.ID] {
			continue
		}
		p.entries[round.ID] = entry
		p.world.writeLog(p.name, "%s: descriptor %d/%.4s proposal %.4s votes %b aborts %b receipts %b result %t", round, entry.Outline.Revision,
			entry.Outline.Descriptor, entry.Outline.Proposal, entry.Outline.Votes, entry.Outline.Aborts, entry.Outline.Receipts, entry.Outline.HasResult())
		p.checkDescriptor(round, entry)
		p.checkVote(round, entry)
		p.checkOutcome(round, entry)
	}
}

func (p *process) checkDescriptor(round *observedRound, entry *ledger.Entry) {
	if entry.Round == nil {
		return
	}
	p.checkApprovals(round, entry)
	switch isCurrent, wasCurrent := entry.BelongsTo(p.world.chain), round.BelongsTo(p.world.chain); {
	case wasCurrent && !isCurrent:
		return
	case isCurrent && !wasCurrent && round.result == nil:
		round.Round, round.isReplicated = entry.Round, false
	}
	round.isReplicated = round.isReplicated || p.role == keeperRole
	if round.result == nil && (entry.Outline.Votes != 0 || len(round.votes) == 0 && !round.Supersedes(entry.Round)) {
		round.Round = entry.Round
	}
	if entry.Roster != nil && entry.Round.Digest == round.Digest {
		round.roster = entry.Roster
	}
}

func (p *process) checkApprovals(round *observedRound, entry *ledger.Entry) {
	for _, h := range p.world.keepers {
		isApproved := node.FindApproved(h.settings.Measurements, entry.Round.MeasurementDigest) != nil && node.FindApproved(h.settings.Rosters, entry.Round.Roster) != nil
		if !isApproved && entry.Network.HasCollector(h.key.Public()) {
			p.world.reportViolation("approval", "%s uses a file that %s has not approved", round, h.name)
		}
	}
}

// checkVote checks invariants 3, 5 and 8 on a keeper's own signatures. A key from a backup exempts the keeper from
// erasure before expiry and from voting once, but not from releasing once.
func (p *process) checkVote(round *observedRound, entry *ledger.Entry) {
	w := p.world
	if entry.Proposal != nil {
		if includedCount := len(entry.Proposal.ListEnrollments()); 100*includedCount < minIncludedPercent*len(entry.Proposal.Inclusions) {
			w.reportViolation("enough noise", "%s holds a proposal of %d of %d relays for %s", p.name, includedCount, len(entry.Proposal.Inclusions), round)
		}
	}
	index := entry.Network.FindKeeper(p.key.Public())
	if index < 0 {
		return
	}
	hasVoted := entry.Outline.Votes.Has(index)
	if hasVoted {
		p.recordVote(round, index, entry.Outline.Proposal)
	}
	hasKey := slices.ContainsFunc(p.keyTimes, func(times protocol.Times) bool { return times.ID == round.ID })
	if hasKey && (hasVoted || entry.Outline.Aborts.Has(index)) && !p.hasRestoredKeys {
		w.reportViolation("erasure", "%s holds the key of %s after its vote", p.name, round)
	}
}

func (p *process) recordVote(round *observedRound, index int, proposal codec.Digest) {
	if slices.Contains(round.votes[index], proposal) {
		return
	}
	round.votes[index] = append(round.votes[index], proposal)
	if len(round.votes[index]) > 1 && !p.hasRestoredKeys {
		p.world.reportViolation("one set", "%s votes for a second proposal in %s", p.name, round)
	}
}

func (p *process) checkExpiredKeys() {
	for _, times := range p.keyTimes {
		if !p.Now().Before(times.ExpiryTime()) {
			p.world.reportViolation("erasure", "%s holds the key of round %s after its expiry", p.name, convertTick(times.ID))
		}
	}
}

// checkOutcome checks invariant 4, and invariants 1 and 2 on the first copy of a result.
func (p *process) checkOutcome(round *observedRound, entry *ledger.Entry) {
	w := p.world
	if entry.Outline.HasResult() {
		if round.summary != (codec.Digest{}) && round.summary != entry.Outline.Summary {
			w.reportViolation("one outcome", "%s stores a second result of %s", p.name, round)
		}
		round.summary = entry.Outline.Summary
	}
	if entry.IsAborted() && !round.isAborted {
		round.isAborted, round.abortedAt = true, w.now
	}
	if round.isAborted && round.summary != (codec.Digest{}) {
		w.reportViolation("one outcome", "%s is aborted and has a result", round)
	}
	if !entry.IsPublished() {
		return
	}
	encoded, err := p.ledger.ReadResult(round.ID)
	switch {
	case err != nil:
	case round.encoded == nil:
		round.Round, round.result, err = protocol.VerifyResult(p.settings.Chain, encoded)
		if err != nil {
			p.Fail(err)
		}
		round.encoded, round.publishedAt, round.roster = encoded, w.now, node.ApproveRoster(round.result.Roster).Content
		w.checkTotals(round)
	case !bytes.Equal(encoded, round.encoded):
		w.reportViolation("one outcome", "%s serves other bytes for %s", p.name, round)
	}
}

// observeAnswer checks invariant 3 on a vote or release that leaves a keeper.
func (p *process) observeAnswer(message protocol.Message) {
	response, isAdvance := message.(*protocol.AdvanceResponse)
	if !isAdvance || response.Release == nil && response.Evidence.Proposal == nil {
		return
	}
	p.checkLedger()
	round := p.world.observations.findRound(response.Evidence.Round)
	index := round.Network.FindKeeper(p.key.Public())
	if offered := response.Evidence.Proposal; offered != nil && protocol.CollectSigners(response.Evidence.Votes).Has(index) {
		p.recordVote(round, index, offered.Digest())
	}
	if response.Release == nil {
		return
	}
	if earlier := round.releases[index]; earlier != nil && !bytes.Equal(earlier, response.Release.MaskSum) {
		p.world.reportViolation("one set", "%s releases a second sum for %s", p.name, round)
	}
	round.releases[index] = response.Release.MaskSum
	for voterIndex := range round.Network.Keepers {
		if !slices.Contains(round.votes[voterIndex], response.Outline.Proposal) {
			p.world.reportViolation("one set", "%s releases a sum for %s without the vote of keeper %d", p.name, round, voterIndex)
		}
	}
}

func (p *process) observeResponse(message protocol.Message) {
	if status, isStatus := message.(*protocol.Status); isStatus {
		for _, signed := range status.Descriptors {
			p.world.observations.deliveries[delivery{p.host, codec.HashBytes(signed.Body)}] = p.world.now
		}
		for _, roundStatus := range status.Rounds {
			p.observeCopies(roundStatus)
		}
	}
}
