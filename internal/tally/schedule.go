package tally

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// candidate is a round that is due to be described, with one of the measurements that it could use.
type candidate struct {
	id          protocol.RoundID
	revision    int
	measurement node.Approved[*measurement.Measurement]
}

// listCandidates returns the ways to describe the most urgent round, newest measurement first.
func (t *Tally) listCandidates(drafts *register.Register, approvals node.Settings, alarm *node.Alarm, timing ledger.Timing) (candidates []candidate) {
	// A descriptor must leave time to collect signatures and to reach the relays.
	minimumLead := 2 * timing.SyncInterval
	earliest := alarm.Now.Add(minimumLead)
	unfinished := t.listUnfinishedDrafts(drafts, earliest)
	revised := t.findRoundToRevise(unfinished, earliest)
	described := t.ledger.ListTimesFrom(earliest)
	findNextRound := func(schedule measurement.Schedule) (from time.Time, id protocol.RoundID, found bool) {
		from = earliest.Add(schedule.EnrollWindow)
		if len(described) > 0 {
			from = findLatest(earliest, described[0].GetEndTime())
		}
		for _, draft := range unfinished {
			if draft.Measurement.Schedule.RoundDuration == schedule.RoundDuration {
				from = findEarliest(from, draft.Round.Time())
			}
		}
		id, found = t.findNextStart(approvals.Generations, from, schedule.RoundDuration)
		// A successor's tally, or a clock that was ahead, may have described a later round first.
		for _, times := range described {
			if found && int64(id) < times.End && times.ID.Time().Before(id.Time().Add(schedule.RoundDuration)) {
				id, found = t.findNextStart(approvals.Generations, times.GetEndTime(), schedule.RoundDuration)
			}
		}
		return from, id, found
	}
	inUse := t.ledger.GetUsage(approval.Measurement)
	for _, approved := range slices.Backward(approvals.Measurements) {
		schedule := approved.Content.Schedule
		if revised != nil {
			if schedule.RoundDuration == revised.Round.Measurement.Schedule.RoundDuration {
				candidates = append(candidates, candidate{revised.ID, revised.Round.Revision + 1, approved})
			}
			continue
		}
		from, id, found := findNextRound(schedule)
		// A longer round starts at a multiple of its duration. The schedule in use keeps the rounds that end by then.
		if inUse.Witness != nil && inUse.Witness.Measurement.Schedule.RoundDuration < schedule.RoundDuration {
			_, shorterID, isFound := findNextRound(inUse.Witness.Measurement.Schedule)
			endsInTime := !shorterID.Time().Add(inUse.Witness.Measurement.Schedule.RoundDuration).After(id.Time())
			if isFound && endsInTime && t.isApprovedByAll(approvals, shorterID, inUse.Digest) {
				continue
			}
		}
		lead := protocol.ComputeDescriptionLead(schedule)
		if len(described) == 0 && approvals.Generations.FindByRoundStart(int64(id)) == approvals.Generations.FindByRoundStart(from.Unix()) {
			lead = 3 * schedule.RoundDuration
		}
		// The descriptor retires the older measurements, and a round of another duration needs one of those for a revision.
		isBlocked := slices.ContainsFunc(described, func(times protocol.Times) bool {
			hasOtherDuration := times.GetEndTime().Sub(times.ID.Time()) != schedule.RoundDuration
			return hasOtherDuration && times.ID < id && !alarm.PollDeadline(times.ID.Time().Add(-minimumLead))
		})
		if found && !isBlocked && alarm.PollDeadline(id.Time().Add(-lead)) {
			candidates = append(candidates, candidate{id, 1, approved})
		} else if found && t.checkApproval(approvals.Generations.FindByRoundStart(int64(id)), approved.Digest, "measurement") == nil {
			// An older schedule must not take the next round only because it would describe it sooner.
			break
		}
	}
	return candidates
}

func (t *Tally) isApprovedByAll(approvals node.Settings, id protocol.RoundID, measurementDigest codec.Digest) bool {
	return slices.Contains(node.ListDigests(approvals.Measurements), measurementDigest) &&
		t.checkApproval(approvals.Generations.FindByRoundStart(int64(id)), measurementDigest, "measurement") == nil
}

// findRoundToRevise returns the first round that starts after earliest, and whose key a keeper has lost or that has an unfinished draft.
func (t *Tally) findRoundToRevise(unfinished []protocol.Descriptor, earliest time.Time) *ledger.Entry {
	for _, entry := range t.ledger.ListOpen() {
		isOwnRound := entry.Network.Tally.PublicKey == t.key
		isBeingDecided := entry.Inventory.Aborts != 0 || entry.Proposal != nil
		if !isOwnRound || isBeingDecided || entry.Round == nil || !entry.Round.IsCurrentVersion() || entry.ID.Time().Before(earliest) {
			continue
		}
		if t.hasAnyLostKey(entry) || slices.ContainsFunc(unfinished, func(draft protocol.Descriptor) bool { return draft.Round == entry.ID }) {
			return entry
		}
	}
	return nil
}

func (t *Tally) hasAnyLostKey(entry *ledger.Entry) bool {
	for keeperIndex := range entry.Network.Keepers {
		if entry.Round != nil && t.hasLostKey(entry, keeperIndex) {
			return true
		}
	}
	return false
}

// findNextStart returns the first multiple of duration, not before from, in a generation that has this tally.
func (t *Tally) findNextStart(generations network.Generations, from time.Time, duration time.Duration) (protocol.RoundID, bool) {
	seconds := int64(duration / time.Second)
	for _, generation := range generations {
		start := (max(from.Add(time.Second-1).Unix(), generation.Start) + seconds - 1) / seconds * seconds
		if generations.FindByRoundStart(start) == generation && generation.Tally.PublicKey == t.key {
			return protocol.RoundID(start), true
		}
	}
	return 0, false
}

func isApproved(keeper ledger.CollectorStatus, digest codec.Digest) bool {
	return slices.Contains(keeper.Measurements, digest) || slices.Contains(keeper.Rosters, digest)
}

// checkApproval returns an error that names the first keeper that is not known to approve the given file.
func (t *Tally) checkApproval(generation *network.Generation, digest codec.Digest, fileKind string) error {
	for _, keeper := range generation.Keepers {
		status := t.ledger.GetPeerStatus(keeper.PublicKey)
		if status.LastContact.IsZero() {
			return fmt.Errorf("%s has not answered", keeper.Name)
		}
		if !isApproved(status, digest) {
			return fmt.Errorf("%s has not approved %s %.16s", keeper.Name, fileKind, digest)
		}
	}
	return nil
}

// checkLaterMeasurements fails if a keeper may have approved a later measurement than that of chosen since it last
// answered a poll. The round needs that keeper anyway. A revision keeps its round's duration, and does not wait.
func (t *Tally) checkLaterMeasurements(generation *network.Generation, approvals node.Settings, chosen candidate) error {
	latest := approvals.Measurements[len(approvals.Measurements)-1].Digest
	for _, keeper := range generation.Keepers {
		status := t.ledger.GetPeerStatus(keeper.PublicKey)
		if chosen.revision == 1 && chosen.measurement.Digest != latest && status.LastError != nil && !isApproved(status, latest) {
			return fmt.Errorf("%s does not answer, and may have approved measurement %.16s: %w", keeper.Name, latest, status.LastError)
		}
	}
	return nil
}

// chooseFiles returns a descriptor, without sketches and round keys, for the newest measurement and roster that
// every collector approves and that can publish together.
func (t *Tally) chooseFiles(approvals node.Settings, candidates []candidate) (*protocol.Descriptor, candidate, error) {
	err := errors.New("the tally approves no roster")
	for _, chosen := range candidates {
		generation := approvals.Generations.FindByRoundStart(int64(chosen.id))
		if err := cmp.Or(checkNoCommitIsOpen(approvals, chosen.id), t.checkLaterMeasurements(generation, approvals, chosen)); err != nil {
			return nil, candidate{}, err
		}
		var noiseRounds []protocol.RoundID
		var history []privacy.Attendance
		if chosen.measurement.Content.Privacy.IsNoiseAdaptive() {
			noiseRounds, history = t.ledger.LoadRecentAttendance(chosen.id)
		}
		for _, relays := range slices.Backward(approvals.Rosters) {
			if err = t.checkApproval(generation, chosen.measurement.Digest, "measurement"); err != nil {
				break
			}
			if err = t.checkApproval(generation, relays.Digest, "roster"); err != nil {
				continue
			}
			var noise privacy.Parameters
			noise, err = privacy.Calibrate(chosen.measurement.Content, relays.Content.Roster, history...)
			if err == nil {
				nodeCount := t.countUsableNodes()
				return &protocol.Descriptor{
					Version: protocol.FormatVersion, TallyNodeCount: nodeCount, ShardCount: chooseShardCount(nodeCount, len(relays.Content.Relays)),
					Round: chosen.id, Revision: chosen.revision, Measurement: *chosen.measurement.Content, Roster: relays.Digest, Noise: noise,
					MeasurementVersion: chosen.measurement.Version, RosterVersion: relays.Version, NoiseRounds: noiseRounds,
					Successors: protocol.EncodeSuccessors(t.ledger.GetEndorsedGenerations(), chosen.id),
				}, chosen, nil
			}
		}
	}
	return nil, candidate{}, err
}
