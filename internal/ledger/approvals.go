package ledger

import (
	"cmp"
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// Usage is the highest version of one kind of file in the descriptors that the ledger has verified.
type Usage struct {
	approval.Version
	// Witness is the latest round with that version, preferring those that this collector has signed. It is nil before the first.
	Witness *protocol.Round
	// IsSigned is set if this collector has signed Witness. Another's descriptor approves nothing on its behalf.
	IsSigned bool
	// FirstRound is the earliest known round with that version.
	FirstRound protocol.RoundID
}

// Merge applies round, whose file has the given version. Between two files with one number, the later round decides.
func (u Usage) Merge(version approval.Version, round *protocol.Round, isSigned bool) Usage {
	candidate := Usage{version, round, isSigned, round.ID}
	if u.Witness == nil || version.Number > u.Number {
		return candidate
	}
	isLater := round.ID > u.Witness.ID || round.ID == u.Witness.ID && round.Supersedes(u.Witness)
	if version == u.Version {
		u.FirstRound = min(u.FirstRound, round.ID)
		candidate.FirstRound = u.FirstRound
		if isSigned != u.IsSigned {
			isLater = isSigned
		}
	}
	if version.Number == u.Number && isLater {
		return candidate
	}
	return u
}

// GetUsage returns the file of one kind that stays approved whatever the operator approves later.
func (l *Ledger) GetUsage(kind approval.Kind) Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.adoptInstalledUsage(l.env.GetSettings())
	return l.usages[kind]
}

// GetApprovals returns the installed settings with the generation list in force, and with the files that the collector may sign now.
func (l *Ledger) GetApprovals() node.Settings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	settings := l.env.GetSettings()
	l.adoptInstalledUsage(settings)
	approvals := *settings
	approvals.Generations = l.GetGenerations()
	if usage := l.usages[approval.Measurement]; usage.Witness != nil {
		approvals.Measurements = listSignable(settings.Measurements, settings.Bases[approval.Measurement], usage, &usage.Witness.Measurement)
		approvals.Rosters = listSignable(settings.Rosters, settings.Bases[approval.Roster], l.usages[approval.Roster], l.rosterInUse)
		if !settings.ReadCommandState().OffersPendingFiles() {
			approvals.Measurements = selectInUse(approvals.Measurements, usage)
			approvals.Rosters = selectInUse(approvals.Rosters, l.usages[approval.Roster])
		}
	}
	return approvals
}

func selectInUse[Content any](files []node.Approved[Content], usage Usage) []node.Approved[Content] {
	return slices.DeleteFunc(files, func(file node.Approved[Content]) bool { return file.Digest != usage.Digest })
}

// listSignable returns the file in use, unless its content is nil, and then those of files that usage has not retired.
func listSignable[Content any](files []node.Approved[*Content], base approval.Version, usage Usage, inUse *Content) []node.Approved[*Content] {
	var signable []node.Approved[*Content]
	if usage.IsSigned {
		files = files[approval.CountRetired(node.ListDigests(files), base, usage.Version):]
		if inUse != nil {
			signable = append(signable, node.Approved[*Content]{Digest: usage.Digest, Content: inUse, Version: usage.Number})
		}
	}
	for _, file := range files {
		file.Version = usage.ComputeNextNumber(file.Digest)
		signable = append(signable, file)
	}
	return signable
}

// MaySignFiles reports whether the node can tell that two files of approvals are not withdrawn. It reads the disk for a file
// that is not in use. If round id belongs to a successor without a certificate, the same must hold for its installation.
func (l *Ledger) MaySignFiles(approvals node.Settings, id protocol.RoundID, measurementDigest, rosterDigest codec.Digest) bool {
	state := approvals.ReadCommandState()
	mayLackCommand := state != node.HasEveryCommand
	if generation := approvals.Generations.FindByRoundStart(int64(id)); generation != approvals.Generations[0] && generation.Start > l.GetProgress().Certificate {
		// A committed successor cannot be withdrawn, so it waits for no collector that stays unreachable.
		isExempt := state == node.WithholdsFiles ||
			state == node.WithholdsChanges && l.GetEndorsedGenerations().IsCommitted(slices.Index(approvals.Generations, generation))
		if mayLackCommand && !isExempt || approvals.IsStillInstalled != nil && !approvals.IsStillInstalled(generation.ComputeDigest()) {
			return false
		}
	}
	maySign := func(kind approval.Kind, digest codec.Digest) bool {
		usage := l.GetUsage(kind)
		if usage.Digest == digest && usage.IsSigned {
			return true
		}
		// An incoming collector changes nothing by signing the file in use.
		isCurrent := usage.Digest == digest || !approvals.AwaitsSiblings && !mayLackCommand
		return isCurrent && (approvals.IsStillApproved == nil || approvals.IsStillApproved(kind, digest))
	}
	return maySign(approval.Measurement, measurementDigest) && maySign(approval.Roster, rosterDigest)
}

// ListRoundsWithTables returns one round for each measurement that has detached address tables, and is in use or belongs to an
// open round of this collector.
func (l *Ledger) ListRoundsWithTables() (rounds []*protocol.Round) {
	candidates := []*protocol.Round{l.GetUsage(approval.Measurement).Witness}
	for _, entry := range l.ListOpen() {
		candidates = append(candidates, entry.Round)
	}
	for _, round := range candidates {
		isListed := func(other *protocol.Round) bool { return other.MeasurementDigest == round.MeasurementDigest }
		if round != nil && round.Network.HasCollector(l.key) && !slices.ContainsFunc(rounds, isListed) &&
			len(round.Measurement.ListDetachedTables(measurement.AllRoles)) > 0 {
			rounds = append(rounds, round)
		}
	}
	return rounds
}

// restoreUsage derives the usages from the rounds of the generation list in force.
func (l *Ledger) restoreUsage() {
	// Until the node has recorded witnesses, or if one belongs to a dropped generation, its latest result has one. A summary lacks
	// the descriptor's signatures.
	settings := l.env.GetSettings()
	var latest struct {
		Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	}
	lacksWitness := len(settings.Witnesses) < len(settings.Bases) || slices.ContainsFunc(settings.Witnesses, func(witness protocol.SignedDescriptor) bool {
		_, err := protocol.VerifyDescriptor(l.GetGenerations(), witness)
		return err != nil
	})
	if id := protocol.RoundID(l.GetProgress().Result); id != 0 && lacksWitness {
		l.env.ExitOnError(readStored(l.env.Store, formatName(ResultDirectory, id), &latest))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usages = map[approval.Kind]Usage{}
	l.rosterInUse = nil
	l.usageSettings = nil
	for _, entry := range slices.Backward(l.entries) {
		l.recordUsage(entry.Round, entry.Roster)
	}
	l.adoptWitnesses([]protocol.SignedDescriptor{latest.Descriptor})
	l.adoptInstalledUsage(settings)
}

// adoptInstalledUsage applies the witnesses that outlive the state directory, and takes a roster in use that was missing.
func (l *Ledger) adoptInstalledUsage(settings *node.Settings) {
	if settings != l.usageSettings {
		l.usageSettings = settings
		l.adoptWitnesses(settings.Witnesses)
	}
	if l.rosterInUse == nil {
		l.rosterInUse = node.FindApproved(settings.Rosters, l.usages[approval.Roster].Digest)
	}
}

func (l *Ledger) adoptWitnesses(witnesses []protocol.SignedDescriptor) {
	for _, witness := range witnesses[:min(len(witnesses), len(approval.Kinds))] {
		if round, err := protocol.VerifyDescriptor(l.GetGenerations(), witness); err == nil {
			l.recordUsage(round, nil)
		}
	}
}

// recordUsage applies a verified descriptor and its roster. Either may be nil.
func (l *Ledger) recordUsage(round *protocol.Round, relays *node.Roster) {
	if round == nil {
		return
	}
	previousRoster := l.usages[approval.Roster].Digest
	isSigned := round.Network.HasCollector(l.key)
	if next := l.usages[approval.Roster].Merge(round.GetFileVersion(approval.Roster), round, isSigned); next.Digest != previousRoster {
		l.rosterInUse = l.findRoster(next.Digest)
	}
	for _, kind := range approval.Kinds {
		l.usages[kind] = l.usages[kind].Merge(round.GetFileVersion(kind), round, isSigned)
	}
	if round.Roster == l.usages[approval.Roster].Digest {
		l.rosterInUse = cmp.Or(relays, l.rosterInUse)
	}
}

// recordResultUsage is recordUsage for a fetched result.
func (l *Ledger) recordResultUsage(round *protocol.Round, relays *roster.Roster) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !round.BelongsTo(l.GetGenerations()) {
		return
	}
	l.recordUsage(round, nil)
	if l.rosterInUse == nil && round.Roster == l.usages[approval.Roster].Digest {
		l.rosterInUse = &node.Roster{Roster: relays, Indexes: relays.IndexByKey()}
	}
}

// selectWitnesses returns protocol.SyncResponse.Witnesses for a peer with the given versions.
func (l *Ledger) selectWitnesses(versions []approval.Version) (witnesses []protocol.SignedDescriptor) {
	for index, version := range versions[:min(len(versions), len(approval.Kinds))] {
		if usage := l.usages[approval.Kinds[index]]; usage.Witness != nil && usage.Version != version && usage.Number >= version.Number {
			witnesses = append(witnesses, usage.Witness.Signed)
		}
	}
	return witnesses
}
