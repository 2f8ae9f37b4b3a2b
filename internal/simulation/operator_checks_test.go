package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// approvalRecord is what the oracle knows of the latest approve command for one file at one collector.
type approvalRecord struct {
	beganAt time.Duration
	// withdrawnAt is the end of a successful withdrawal, or never.
	withdrawnAt time.Duration
	// idHolders holds the addresses that have confirmed the ID of that withdrawal. hasImage is set if an image has followed it.
	idHolders []string
	hasImage  bool
	// imagedApprovalAt is the beganAt of the file's first approval that an image has followed, or never. A reset may have dropped that.
	imagedApprovalAt time.Duration
	// isConfirmed is set if every command for the file has succeeded. A failed one may take effect at any later time.
	isConfirmed bool
	// isStored is set from a success until the collector loses a disk.
	isStored bool
}

// decisionKey names a collector's decision about a generation or a file.
type decisionKey struct {
	collector *collector
	digest    codec.Digest
}

// describedVersion is a file version with the time of its first descriptor.
type describedVersion struct {
	approval.Version
	describedAt time.Duration
}

// commandOracle holds what the commands have returned and what the ledgers have held. It reads no file of a node.
type commandOracle struct {
	approvals                   map[decisionKey]*approvalRecord
	endorsements, installations map[decisionKey]bool
	hasLostDisk, hasOldDisk     map[*collector]bool
	committed                   []network.Generations
	versions                    map[approval.Kind][]describedVersion
	results                     map[protocol.RoundID]*ledger.Entry
	// published is indexed by the digest of the summary, because a fork gives a round two.
	published map[codec.Digest]*observedRound
	// certifiedGenerations ends in the generation of the latest certificate.
	certifiedGenerations             network.Generations
	latestCertified, latestPublished protocol.RoundID
	hasFaults, hasForcedInstallation bool
	// hasFork is set once two branches have certificates, after every collector that they share has lost a disk.
	hasFork bool
	// proposed holds the first generation and every proposal.
	proposed []*network.Generation
	// endorsementHolders is approvalRecord.idHolders for the withdrawal of an endorsement.
	endorsementHolders map[decisionKey][]string
	// oldDisks holds, for each return to an old disk, the time that the node has forgotten.
	oldDisks intervalList
}

func newCommandOracle(generations network.Generations) commandOracle {
	return commandOracle{
		approvals: map[decisionKey]*approvalRecord{}, endorsements: map[decisionKey]bool{}, installations: map[decisionKey]bool{},
		hasLostDisk: map[*collector]bool{}, hasOldDisk: map[*collector]bool{},
		versions: map[approval.Kind][]describedVersion{}, results: map[protocol.RoundID]*ledger.Entry{},
		published: map[codec.Digest]*observedRound{}, certifiedGenerations: generations,
		proposed: slices.Clone(generations), endorsementHolders: map[decisionKey][]string{},
	}
}

// beginApproval returns the function that takes the outcome of the command.
func (o *operators) beginApproval(c *collector, file *approvedFile) func(_ error, idHolders []string) {
	previous := o.approvals[decisionKey{c, file.digest}]
	record := &approvalRecord{beganAt: o.now, withdrawnAt: never, imagedApprovalAt: never}
	if previous != nil {
		record.imagedApprovalAt = previous.imagedApprovalAt
	}
	o.approvals[decisionKey{c, file.digest}] = record
	return func(err error, idHolders []string) {
		record.isStored = err == nil
		record.isConfirmed = err == nil && (previous == nil || previous.isConfirmed)
		if err != nil || previous == nil || !previous.isStored {
			return
		}
		for _, other := range o.files {
			later := o.approvals[decisionKey{c, other.digest}]
			isBetween := later != nil && previous.beganAt < later.beganAt && later.beganAt < record.beganAt
			keepsPosition := isBetween && previous.hasImage && later.imagedApprovalAt < previous.beganAt
			if other.kind == file.kind && isBetween && !keepsPosition {
				if later.withdrawnAt == never {
					later.withdrawnAt, later.idHolders, later.hasImage = o.now, idHolders, false
				}
				o.statistics["files withdrawn"]++
			}
		}
	}
}

// recordOldDisk leaves the withdrawals to the other collectors. Retired files must stay retired.
func (o *operators) recordOldDisk(c *collector) {
	o.hasOldDisk[c] = true
	for key, record := range o.approvals {
		if key.collector == c {
			record.hasImage, record.imagedApprovalAt = true, min(record.imagedApprovalAt, record.beganAt)
		}
	}
}

// recordDiskLoss forgets that approvals are stored. Every withdrawal still holds.
func (o *operators) recordDiskLoss(c *collector) {
	o.hasLostDisk[c] = true
	for key, record := range o.approvals {
		if key.collector == c {
			record.isStored = false
			// A node that has lost the later approvals follows its source again.
			record.isConfirmed = record.isConfirmed && o.findFile(key.digest).signedAt == 0
		}
	}
}

func (o *operators) recordInstallation(c *collector, generations network.Generations) {
	for _, generation := range generations {
		o.installations[decisionKey{c, generation.ComputeDigest()}] = true
	}
}

// signatureObserver checks each draft that a keeper's node signs.
type signatureObserver struct {
	node.Server
	process *process
}

func (s signatureObserver) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	o := s.process.simulator.operators
	arrivedAt := o.now
	generations := s.process.ledger.GetGenerations()
	s.Server.Handle(peer, request, func(response protocol.Message) {
		if _, isSigned := response.(*protocol.DescribeResponse); isSigned {
			round, err := protocol.ParseDescriptor(generations, request.(*protocol.DescribeRequest).Draft)
			assert.RequireNoError(o.t, err)
			o.checkSignature(s.process.collector, round, arrivedAt)
			// The tally has chosen the files before it asked for the round keys.
			o.checkSignature(o.findCollector(peer), round, arrivedAt-2*s.process.ledger.GetTiming().RequestTimeout)
		}
		respond(response)
	})
}

// checkSignature requires that c has approved each file of round, and that a new version is of no file that was withdrawn or
// retired at decidedAt.
func (o *operators) checkSignature(c *collector, round *protocol.Round, decidedAt time.Duration) {
	for _, kind := range approval.Kinds {
		signed := round.GetFileVersion(kind)
		record := o.approvals[decisionKey{c, signed.Digest}]
		isDescribed := func(known describedVersion) bool { return known.Version == signed }
		hasUsedApproval := func(known describedVersion) bool {
			return known.Digest == signed.Digest && known.Number+1 < signed.Number && known.describedAt > record.beganAt
		}
		switch {
		case record == nil:
			o.reportViolation("approval", "%s signs %.6s, which it has never approved", c.name, signed.Digest)
		case slices.ContainsFunc(o.versions[kind], isDescribed):
		case record.withdrawnAt < decidedAt && (!record.hasImage || o.isKnownElsewhere(c, record.idHolders)):
			o.reportViolation("approval", "%s signs %.6s, which it has withdrawn at %s", c.name, signed.Digest, record.withdrawnAt)
		case record.isConfirmed && slices.ContainsFunc(o.versions[kind], hasUsedApproval):
			o.reportViolation("approval", "%s signs the retired %.6s as version %d", c.name, signed.Digest, signed.Number)
		}
	}
}

func (o *operators) isCommitted(generation *network.Generation) bool {
	return slices.ContainsFunc(o.committed, func(generations network.Generations) bool { return generations.GetLatest().IsSameProposal(generation) })
}

// checkCommit requires, of a generation list that ends in a newly committed successor, that no keeper has withdrawn from it.
func (o *operators) checkCommit(generations network.Generations) {
	if !generations.IsCommitted(len(generations)-1) || o.isCommitted(generations.GetLatest()) {
		return
	}
	o.committed = append(o.committed, generations)
	o.statistics["successors committed"]++
	for _, c := range o.listCollectors(generations[len(generations)-2]) {
		key := decisionKey{c, generations.GetLatest().ComputeDigest()}
		if !o.endorsements[key] && (!o.hasOldDisk[c] || c.role == keeperRole && o.isKnownAt(o.listCollectors(generations[len(generations)-2])[0], o.endorsementHolders[key])) {
			o.reportViolation("endorsement", "the tally commits generation %d, from which %s has withdrawn", len(generations), c.name)
		}
	}
}

// checkWithdrawal requires that the successor of a successful withdrawal is not committed.
func (o *operators) checkWithdrawal(c *collector, successor *network.Generation, idHolders []string) {
	o.statistics["endorsements withdrawn"]++
	o.endorsementHolders[decisionKey{c, successor.ComputeDigest()}] = idHolders
	delete(o.endorsements, decisionKey{c, successor.ComputeDigest()})
	for _, generations := range o.committed {
		if generations.GetLatest().IsSameProposal(successor) && !o.hasLostDisk[o.findCollector(generations[len(generations)-2].Tally.PublicKey)] {
			o.reportViolation("endorsement", "%s withdraws from the committed generation %d", c.name, len(generations))
		}
	}
}

// checkEntries checks the entries of a collector's node that have changed.
func (o *operators) checkEntries(p *process) {
	for _, entry := range p.ledger.ListOpen() {
		if p.entries[entry.ID] == nil {
			p.entries[entry.ID] = new(ledger.Entry)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.entries)) {
		entry := p.ledger.Get(id)
		if entry != nil && entry != p.entries[id] {
			p.entries[id] = entry
			o.checkGeneration(entry)
			o.checkResult(p, entry)
		}
		if entry == nil || entry.IsClosed() {
			delete(p.entries, id)
		}
	}
}

// checkGeneration requires that each collector of a round has installed its generation, unless every predecessor has endorsed it.
// A round's signatures cover the generation's digest, and not the addresses that entry has from its node's network file.
func (o *operators) checkGeneration(entry *ledger.Entry) {
	digest := entry.Network.ComputeDigest()
	isCommitted := slices.ContainsFunc(o.committed, func(generations network.Generations) bool { return generations.GetLatest().ComputeDigest() == digest })
	for _, c := range o.listCollectors(entry.Network) {
		if !o.installations[decisionKey{c, digest}] && !isCommitted {
			o.reportViolation("endorsement", "%s signs round %s of a generation that is neither committed nor installed", c.name, entry.ID)
		}
	}
	for _, kind := range approval.Kinds {
		isKnown := func(known describedVersion) bool { return known.Version == entry.Round.GetFileVersion(kind) }
		if entry.Round != nil && !slices.ContainsFunc(o.versions[kind], isKnown) {
			o.versions[kind] = append(o.versions[kind], describedVersion{entry.Round.GetFileVersion(kind), o.now})
			o.statistics["file versions"]++
		}
	}
}

// checkResult requires one result per round, and certificates of one branch only.
func (o *operators) checkResult(p *process, entry *ledger.Entry) {
	if !entry.IsCertified() && !entry.Inventory.HasResult() {
		return
	}
	generations := succession.FindExtensiblePrefix(p.ledger.GetEndorsedGenerations(), succession.Progress{Result: int64(entry.ID)})
	if entry.ID > o.latestCertified {
		o.latestCertified = entry.ID
		o.certifiedGenerations = generations
	}
	if !entry.Inventory.HasResult() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(o.results)) {
		other := o.results[id]
		isShared := func(c *collector) bool { return other.Network.HasCollector(c.key.Public()) }
		shared := slices.DeleteFunc(o.listCollectors(entry.Network), func(c *collector) bool { return !isShared(c) })
		mayFork := len(shared) > 0 && !slices.ContainsFunc(shared, func(c *collector) bool { return !o.hasLostDisk[c] })
		isOtherBranch := id <= entry.ID && !other.BelongsTo(generations)
		if isOtherBranch && mayFork {
			o.hasFork = true
		} else if isOtherBranch || id == entry.ID && other.Summary != entry.Summary {
			o.reportViolation("one outcome", "%s stores a result of round %s that contradicts that of round %s", p.name, entry.ID, id)
		}
	}
	if o.results[entry.ID] == nil {
		o.results[entry.ID] = entry
		o.latestPublished = max(o.latestPublished, entry.ID)
		o.statistics["rounds"]++
		o.statistics["rounds published"]++
		o.completeMoves(entry.Network)
	}
	if entry.IsPublished() {
		if o.published[entry.Summary] == nil {
			o.published[entry.Summary] = &observedRound{Round: &protocol.Round{Scope: entry.Scope}}
		}
		p.checkPublishedResult(o.published[entry.Summary])
	}
}

// listFilesInUse returns the files of the latest new versions.
func (o *operators) listFilesInUse() []*approvedFile {
	files := slices.Clone(o.files[:len(approval.Kinds)])
	for index, kind := range approval.Kinds {
		if versions := o.versions[kind]; len(versions) > 0 {
			files[index] = o.findFile(versions[len(versions)-1].Digest)
		}
	}
	return files
}

// mayDeny reports whether p cannot know that it may lack round: after a fork, or if an old disk has forgotten the round and every
// collector of it that p asks has lost a disk. See journal/bugs/old-disks-deny-round.md.
func (o *operators) mayDeny(p *process, round *observedRound) bool {
	start, _, _ := round.getTimes()
	isHolder := func(c *collector) bool { return round.Network.HasCollector(c.key.Public()) && !o.hasLostDisk[c] }
	hasHolder := slices.ContainsFunc(o.listCollectors(p.ledger.GetGenerations().FindByRoundStart(int64(round.ID))), isHolder)
	return o.hasFork || !hasHolder && o.oldDisks.overlaps(stateReverted, start, round.publishedAt)
}
