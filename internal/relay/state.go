package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Names in the store.
const (
	checkpointName  = "checkpoint"
	reportDirectory = "reports"
)

// reportRecord holds what a restarted relay needs to send a sealed round again.
type reportRecord struct {
	Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	Enrollment protocol.Enrollment       `cbor:"enrollment"`
	Report     *protocol.Report          `cbor:"report"`
}

func formatReportName(id protocol.RoundID) string { return reportDirectory + "/" + id.String() }

// recordStorageOutcome records the outcome of a write that only serves a later restart. Counting goes on without it.
func (r *Relay) recordStorageOutcome(err error) bool {
	if err != nil && r.storageError == nil {
		r.env.Logger.Error("cannot write to the state directory", "error", err)
	}
	r.storageError = err
	return err == nil
}

func (r *Relay) saveReport(round *roundState) {
	if round.report != nil && !round.isReportSaved {
		record := reportRecord{Descriptor: round.Signed, Enrollment: round.enrollment, Report: round.report}
		round.isReportSaved = r.recordStorageOutcome(r.env.Store.Write(formatReportName(round.ID), codec.Encode(record)))
	}
}

// restore loads sealed rounds first, then checkpointed ones, then mere descriptors: each takes precedence over
// the next for the same round.
func (r *Relay) restore() {
	schedule := r.loadSchedule()
	r.successors = schedule.Successors
	r.recordStorageOutcome(r.openStartLog())
	r.updateChain()
	for _, name := range r.env.ListFiles(reportDirectory) {
		if !r.restoreReport(reportDirectory + "/" + name) {
			r.recordStorageOutcome(r.env.Store.Remove(reportDirectory + "/" + name))
		}
	}
	r.resume()
	r.loadUndescribedRound()
	for _, signed := range schedule.Descriptors {
		if described := r.verifyStoredDescriptor(signed); described != nil {
			r.adoptDescriptor(described)
		}
	}
	// An earlier run may have checkpointed these rounds, also those that this one has no checkpoint for.
	for _, round := range r.rounds {
		round.needsStoredEnrollment = round.report == nil
	}
}

// verifyStoredDescriptor returns nil for a round that the relay holds already or can no longer use.
func (r *Relay) verifyStoredDescriptor(signed protocol.SignedDescriptor) *protocol.Round {
	described, err := protocol.VerifyDescriptor(r.chain, signed)
	if err != nil {
		r.env.Logger.Warn("ignoring a stored round that does not match the network file", "error", err)
		return nil
	}
	if slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.ID == described.ID || round.Times.Overlaps(described.Times) }) {
		return nil
	}
	return described
}

func (r *Relay) restoreReport(name string) bool {
	var record reportRecord
	if !r.env.Load(name, &record) {
		return false
	}
	described := r.verifyStoredDescriptor(record.Descriptor)
	if described == nil || record.Enrollment.Header.Relay != r.env.Key.Public() {
		return false
	}
	masked, err := vector.FromBytes(described.GetShape(record.Enrollment.Header.Roles), record.Report.Vector)
	r.env.Check(err)
	r.insertRound(&roundState{
		Round: described, masked: masked, enrollment: record.Enrollment, report: record.Report, isReportSaved: true, mayBeIncluded: true,
		submission: &submission{enrollment: record.Report.Enrollment},
	})
	return true
}
