package control

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// transferTimeout bounds the transfer of one file from a sibling that has answered.
const transferTimeout = time.Minute

// Approvals is a node's record of one kind of file. It is outside the state directory, so that backups hold it.
type Approvals struct {
	Log approval.Log `cbor:"log"`
	// InUse is the version to which the node has advanced Log.
	InUse approval.Version `cbor:"in_use"`
	// Witness is a descriptor of Round with that version and this collector's signature, or nil.
	Witness *protocol.SignedDescriptor `cbor:"witness"`
	Round   protocol.RoundID           `cbor:"round"`
	// ConfiguredHash and ConfiguredDigest identify the text and the content of the file that the configuration names, as of
	// its last import into Log.
	ConfiguredHash   codec.Digest `cbor:"configured_hash"`
	ConfiguredDigest codec.Digest `cbor:"configured_digest"`
	// OpenRoundDigests names the measurements of ledger.Ledger.ListRoundsWithTables, whose texts supply the address tables.
	OpenRoundDigests []codec.Digest `cbor:"open_round_digests,omitempty"`
	// ResetIDs and CommandIDs identify the resets, and the commands and edits, that Log includes. See AppendID.
	ResetIDs   []int64 `cbor:"reset_ids,omitempty"`
	CommandIDs []int64 `cbor:"command_ids,omitempty"`
}

// ListSignable returns the digests of the file in use, if there is one, and of the pending files.
func (a Approvals) ListSignable() (digests []codec.Digest) {
	if a.InUse.Digest != (codec.Digest{}) {
		digests = append(digests, a.InUse.Digest)
	}
	for _, entry := range a.Log.ListPending(a.InUse) {
		digests = append(digests, entry.Digest)
	}
	return digests
}

// ListNeededTexts returns the digests of the files that a node keeps. A withdrawal can come too late, so they include
// the recently withdrawn ones.
func (a Approvals) ListNeededTexts() (digests []codec.Digest) {
	candidates := []codec.Digest{a.InUse.Digest, a.Log.FindLatest().Digest, a.Log.FindLatest().Baseline}
	for _, entry := range slices.Concat(a.Log.ListRecent(), a.Log.ListReferences()) {
		candidates = append(candidates, entry.Digest)
	}
	for _, digest := range slices.Concat(candidates, a.OpenRoundDigests) {
		if digest != (codec.Digest{}) && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests
}

// DecodeMeasurementInUse returns the measurement in use as Witness has it, which is without its detached tables, or else nil.
func (a Approvals) DecodeMeasurementInUse() approval.Content {
	var descriptor protocol.Descriptor
	if a.Witness == nil || codec.Decode(a.Witness.Body, &descriptor) != nil || descriptor.Measurement.ComputeDigest() != a.InUse.Digest {
		return nil
	}
	return &descriptor.Measurement
}

// AddToSettings adds the signable files for which findContent does not return nil, and the measurement in use in any case.
func (a Approvals) AddToSettings(settings *node.Settings, kind approval.Kind, findContent func(codec.Digest) approval.Content) {
	if settings.Bases == nil {
		settings.Bases = map[approval.Kind]approval.Version{}
	}
	settings.Bases[kind] = a.InUse
	if a.Witness != nil {
		settings.Witnesses = append(settings.Witnesses, *a.Witness)
	}
	for _, digest := range a.ListSignable() {
		content := findContent(digest)
		if content == nil && digest == a.InUse.Digest {
			content = a.DecodeMeasurementInUse()
		}
		switch content := content.(type) {
		case *measurement.Measurement:
			settings.Measurements = append(settings.Measurements, node.ApproveMeasurement(content))
		case *roster.Roster:
			settings.Rosters = append(settings.Rosters, node.ApproveRoster(content))
		}
	}
	for _, digest := range a.OpenRoundDigests {
		if content, isFound := findContent(digest).(*measurement.Measurement); isFound {
			settings.OpenRoundMeasurements = append(settings.OpenRoundMeasurements, content)
		}
	}
}

func (a Approvals) hashLog() codec.Digest {
	return codec.HashValue([]any{a.Log, a.ResetIDs, a.CommandIDs})
}

// updateApprovals applies update to the record of kind, and stores the outcome with texts. It takes the lock only for a change.
func (n *Node) updateApprovals(kind approval.Kind, texts map[codec.Digest][]byte, update func(*Approvals)) error {
	previous, err := n.LoadApprovals(kind)
	if err != nil {
		return err
	}
	next := previous
	update(&next)
	if len(texts) == 0 && hasEqualEncoding(next, previous) {
		return nil
	}
	return n.WithLock(func() error {
		approvals, err := n.LoadApprovals(kind)
		if err != nil {
			return err
		}
		update(&approvals)
		return n.SaveApprovals(kind, approvals, texts)
	})
}

// Approve makes text, whose content has the given digest, the collector's latest approval of kind. It first copies the
// siblings' approvals, and then calls check, which can refuse the file.
func (n *Node) Approve(kind approval.Kind, digest codec.Digest, text []byte, check func() error) error {
	// A withdrawal is stored even if an invalid network file hides the siblings.
	files, networkErr := n.LoadNetwork()
	own, ownErr := n.resolveCollector(files.Generations, n.Key.Public())
	request := &protocol.ApprovalRequest{Kind: kind}
	for _, sibling := range askNodes[protocol.ApprovalResponse](n, own, request) {
		if err := cmp.Or(sibling.err, n.copyApprovals(kind, sibling)); err != nil {
			fmt.Fprintf(n.Output, "Cannot read the approvals of node %d (%s): %v. If it has a withdrawal that this node lacks, "+
				"that also withdraws this file.\n", sibling.slot, sibling.node.Address, err)
		}
	}
	if err := check(); err != nil {
		return err
	}
	var stored Approvals
	base := n.FetchVersion(kind)
	now := n.Now()
	entryTime := now
	// The entry's time becomes the cutoff of signed rosters. After a reset no log covers the withdrawn ones, and the machine may be new.
	if known, _ := n.LoadApprovals(kind); kind == approval.Roster && known.GetEpoch() > 0 && files.Generations != nil {
		// A cutoff that is too late only makes rosters wait for a person.
		_, offset := n.measureClockOffset(files.Generations)
		entryTime = now.Add(offset)
	}
	err := n.updateApprovals(kind, map[codec.Digest][]byte{digest: text}, func(approvals *Approvals) {
		approvals.AddCommandID(now)
		approvals.Append(approval.Entry{Digest: digest, CommandID: now.UnixNano() + int64(n.Slot), Time: entryTime.UnixNano()}, base)
		stored = *approvals
	})
	if err != nil {
		return err
	} else if err := cmp.Or(networkErr, ownErr); err != nil {
		return fmt.Errorf("the approval is stored, but any other node of this collector copies it only after a correction: %w", err)
	}
	entry := stored.Log.FindLatest()
	isFirstFile := stored.InUse == approval.Version{} && len(stored.Log.ListRecent()) == 1
	return waitForCopies(n, files.Generations, own, change[protocol.ApprovalResponse]{
		subject: "approval", request: request, isWithdrawal: entry.IsRepetition && !isFirstFile,
		isCopied: func(response *protocol.ApprovalResponse) bool {
			return response.Log.Contains(entry) && slices.Contains(response.Stored, digest)
		},
	})
}

// AddCommandID precedes a person's change of Log. The first approval needs no ID, since a disk without it approves nothing.
func (a *Approvals) AddCommandID(instant time.Time) {
	if len(a.Log) > 0 {
		a.CommandIDs = AppendID(a.CommandIDs, instant)
	}
}

// AnswerApprovalRequest answers a collector's request from the files on disk.
func (n *Node) AnswerApprovalRequest(request *protocol.ApprovalRequest) protocol.Message {
	if !slices.Contains(approval.Kinds, request.Kind) {
		return protocol.Refuse(protocol.Rejected, "%.40q is no kind of approval", request.Kind)
	}
	approvals, err := n.LoadApprovals(request.Kind)
	isMissing := func(digest codec.Digest) bool { return !n.HasText(request.Kind, digest) }
	response := &protocol.ApprovalResponse{Stored: slices.DeleteFunc(approvals.ListNeededTexts(), isMissing)}
	if request.Digest != (codec.Digest{}) {
		response.Text, err = n.ReadText(request.Kind, request.Digest)
	} else if approvals.hashLog() != request.KnownLog {
		response.Log, response.ResetIDs, response.CommandIDs = approvals.Log, approvals.ResetIDs, approvals.CommandIDs
	}
	if err != nil {
		return protocol.Refuse(protocol.Unavailable, "%v", err)
	}
	return response
}

// copyApprovals merges the log of a sibling that has answered, and then fetches the texts, so that they delay no withdrawal.
func (n *Node) copyApprovals(kind approval.Kind, sibling answer[protocol.ApprovalResponse]) error {
	if sibling.err != nil {
		return nil
	}
	var needed []codec.Digest
	err := n.updateApprovals(kind, nil, func(approvals *Approvals) {
		approvals.mergeLog(sibling.response)
		needed = approvals.ListNeededTexts()
	})
	for _, digest := range needed {
		if !n.HasText(kind, digest) && slices.Contains(sibling.response.Stored, digest) {
			err = cmp.Or(err, n.fetchText(kind, digest, sibling.node))
		}
	}
	return err
}

func (n *Node) fetchText(kind approval.Kind, digest codec.Digest, source network.Collector) error {
	a := askNode[protocol.ApprovalResponse](n, source, &protocol.ApprovalRequest{Kind: kind, Digest: digest}, transferTimeout)
	if a.err != nil {
		return a.err
	}
	if _, err := kind.ParseExpected(string(kind), a.response.Text, digest); err != nil {
		return err
	}
	return n.updateApprovals(kind, map[codec.Digest][]byte{digest: a.response.Text}, func(*Approvals) {})
}

// FetchVersion returns the version of kind in the latest verified descriptor that a node of the present collectors supplies,
// or the zero value. It lets a node that is stopped or has not caught up approve a file on the right base.
func (n *Node) FetchVersion(kind approval.Kind) approval.Version {
	files, err := n.LoadNetwork()
	if err != nil || files.Generations == nil {
		return approval.Version{}
	}
	var usage ledger.Usage
	request := &protocol.NetworkRequest{WitnessKind: kind}
	for _, response := range listResponses(askEndpoints[protocol.NetworkResponse](n, n.listPresentEndpoints(files.Generations), request, probeTimeout)) {
		if response.Witness == nil {
			continue
		}
		if round, err := protocol.VerifyDescriptor(files.Generations, *response.Witness); err == nil {
			usage = usage.Merge(round.GetFileVersion(kind), round, false)
		}
	}
	return usage.Version
}

// ChooseBase returns fetched, a result of FetchVersion, unless the record has a higher version.
func (a Approvals) ChooseBase(fetched approval.Version) approval.Version {
	if fetched == (approval.Version{}) || fetched.Number < a.InUse.Number {
		return a.InUse
	}
	return fetched
}

// Append adds entry on the base that ChooseBase returns.
func (a *Approvals) Append(entry approval.Entry, fetched approval.Version) {
	entry.Epoch = a.GetEpoch()
	a.Log = a.Log.Append(entry, a.ChooseBase(fetched))
}

// RecordUsage advances the approvals to the versions in the ledger, once that has caught up. The node must have tried to
// copy from its siblings.
func (r *Replicator) RecordUsage() (err error) {
	for _, kind := range approval.Kinds {
		err = cmp.Or(err, r.recordUsage(kind))
	}
	return err
}

func (r *Replicator) recordUsage(kind approval.Kind) error {
	recorded, err := r.LoadApprovals(kind)
	if err != nil || !r.Ledger.HasHistoryAfter(recorded.Round) {
		return err
	}
	usage := r.Ledger.GetUsage(kind)
	if !usage.IsSigned {
		return nil
	}
	texts := map[codec.Digest][]byte{}
	if relays := node.FindApproved(r.Ledger.GetApprovals().Rosters, usage.Digest); relays != nil && !r.HasText(kind, usage.Digest) {
		var text bytes.Buffer
		if err := relays.WriteCSV(&text); err != nil {
			return err
		}
		texts[usage.Digest] = text.Bytes()
	}
	var openRoundDigests []codec.Digest
	if kind == approval.Measurement {
		for _, round := range r.Ledger.ListRoundsWithTables() {
			openRoundDigests = append(openRoundDigests, round.MeasurementDigest)
		}
	}
	return r.updateApprovals(kind, texts, func(approvals *Approvals) {
		approvals.OpenRoundDigests = openRoundDigests
		approvals.Log = approvals.Log.Advance(approvals.InUse, usage.Version)
		if approvals.InUse != usage.Version || approvals.Witness == nil {
			approvals.InUse = usage.Version
			approvals.Witness = &usage.Witness.Signed
			approvals.Round = usage.Witness.ID
		}
	})
}
