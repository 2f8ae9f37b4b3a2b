package migrate

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/roster"
)

// importApprovals replays the stored approvals of kind, in order, on version 0, and then deletes their files.
func importApprovals(cfg *config.Config, kind approval.Kind) error {
	return importOnce(cfg, string(kind), installed.Open(cfg).GetRecordPath(kind), func(hasRecord bool) error {
		if hasRecord {
			return nil
		}
		return writeApprovals(legacyReader{cfg, kind})
	})
}

func writeApprovals(r legacyReader) error {
	directory := installed.Open(r.config)
	legacyPaths, err := listLegacyPaths(r.config, string(r.kind))
	if err != nil {
		return err
	}
	if _, err := directory.LoadApprovals(r.kind); err != nil && len(legacyPaths) == 1 {
		// Only the marker is there, so a record of this release is lost.
		return err
	}
	entries, entriesErr := r.readEntries(legacyPaths)
	usage, err := r.readUsage()
	if err := cmp.Or(entriesErr, err); err != nil || len(entries) == 0 {
		return err
	}
	approvals := control.Approvals{InUse: approval.Version{Digest: usage.Digest}, Round: usage.Round}
	// An invalid configured file without a correction stays an edit, whose error names it.
	hasValidFile := len(entries) > 1 || entries[0].content != nil
	if hasValidFile && !installed.IsMissing(directory.GetConfiguredPath(r.kind)) {
		approvals.ConfiguredHash = codec.HashBytes(entries[0].text)
		approvals.ConfiguredDigest = entries[0].Digest
	}
	approvals.Log = r.replayEntries(entries, usage)
	var baseline legacyEntry
	if err := r.readText(&baseline, r.getPath(".baseline")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var inUse legacyEntry
	if usage.Roster != nil {
		inUse = legacyEntry{Digest: usage.Digest, content: usage.Roster}
	}
	texts := map[codec.Digest][]byte{}
	for _, entry := range append([]legacyEntry{inUse, baseline}, entries...) {
		if text, err := convertText(entry); err != nil {
			return err
		} else if text != nil {
			texts[entry.Digest] = text
		}
	}
	return directory.SaveApprovals(r.kind, approvals, texts)
}

// convertText returns a text that this release reads as the content of entry.
func convertText(entry legacyEntry) ([]byte, error) {
	relays, isRoster := entry.content.(*roster.Roster)
	if !isRoster {
		return entry.text, nil
	}
	text := entry.text
	for parseFollowRecord(text) != nil {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	if _, err := approval.Roster.ParseExpected("", text, entry.Digest); err == nil {
		return text, nil
	}
	var rewritten bytes.Buffer
	err := relays.WriteCSV(&rewritten)
	return rewritten.Bytes(), err
}

// replayEntries marks as withdrawn what the earlier release had retired or withdrawn.
func (r legacyReader) replayEntries(entries []legacyEntry, usage legacyUsage) (log approval.Log) {
	inUseIndex := findEntryInUse(entries, usage)
	// ancestors has the versions that each entry's node knew.
	ancestors := map[int64]map[int64]bool{}
	for index, legacy := range entries {
		if index == inUseIndex && legacy.Digest != usage.Digest {
			log = log.Append(approval.Entry{Digest: usage.Digest}, approval.Version{})
		}
		known := map[int64]bool{}
		for _, parent := range legacy.Parents {
			known[parent] = true
			maps.Copy(known, ancestors[parent])
		}
		ancestors[legacy.Version] = known
		entry := r.convertEntry(legacy)
		entry.IsWithdrawn = index < inUseIndex || slices.Contains(usage.Retired, legacy.Version) || isOverridden(entries, index, known)
		log = log.Append(entry, approval.Version{})
	}
	return log
}

// findEntryInUse returns the index of the first entry that is not retired by the file in use, or -1 if there is no such file.
func findEntryInUse(entries []legacyEntry, usage legacyUsage) int {
	index := slices.IndexFunc(entries, func(entry legacyEntry) bool {
		return !slices.Contains(usage.Retired, entry.Version) && (entry.Digest == usage.Digest || hasEqualDeclarations(entry, usage))
	})
	switch {
	case index >= 0 || usage.Digest == codec.Digest{}:
		return index
	case usage.Round != 0:
		// v0.3.0 has listed what that file retires.
		return 0
	}
	// If this release refuses the file in use, the latest approval is its correction.
	return len(entries) - 1
}

// hasEqualDeclarations reports whether entry and the measurement in use differ at most in rejected_events, whose default bound
// differs between releases.
func hasEqualDeclarations(entry legacyEntry, usage legacyUsage) bool {
	computeDigest := func(m measurement.Measurement) codec.Digest {
		isRejectedEvents := func(statistic measurement.Statistic) bool { return statistic.Name == measurement.RejectedEventsName }
		m.Statistics = slices.DeleteFunc(slices.Clone(m.Statistics), isRejectedEvents)
		return m.ComputeDigest()
	}
	approved, isMeasurement := entry.content.(*measurement.Measurement)
	if !isMeasurement || usage.Measurement == nil {
		return false
	}
	return approved.HasDefaultRejectedEventsBound() && computeDigest(*approved) == computeDigest(*usage.Measurement)
}

// isOverridden reports whether a concurrent command prevails over the entry at index, whose node had the versions in known.
func isOverridden(entries []legacyEntry, index int, known map[int64]bool) bool {
	entry := entries[index]
	isApproved := map[codec.Digest]bool{}
	for otherIndex, other := range entries {
		isFollowed := entry.Origin == followedOrigin
		isConcurrent := otherIndex < index && !known[other.Version] || otherIndex > index && isFollowed && entry.SignedAt > other.SignedAt
		takesPrecedence := isFollowed || isApproved[other.Digest] && other.Digest != entry.Digest
		if other.Origin == commandOrigin && isConcurrent && takesPrecedence {
			return true
		}
		isApproved[other.Digest] = true
	}
	return false
}

// convertEntry dates a person's approval by the least of its upper bounds: a copy has a later modification time, and the
// clock of the command may have been ahead.
func (r legacyReader) convertEntry(legacy legacyEntry) approval.Entry {
	entry := approval.Entry{Digest: legacy.Digest, Time: legacy.SignedAt}
	if record := parseFollowRecord(legacy.text); record != nil || legacy.Origin == followedOrigin {
		unknownBaseline := codec.Digest{1}
		entry.Baseline = cmp.Or(cmp.Or(record, new(followRecord)).baseline, unknownBaseline)
		return entry
	}
	commandTime := time.UnixMicro(legacy.Version)
	if legacy.Origin == numberedOrigin {
		revision, _ := os.ReadFile(r.getPath(".revision")) // v0.1.0 and backups of v0.2.0 have none.
		milliseconds, _ := strconv.ParseInt(strings.TrimSpace(string(revision)), 10, 64)
		commandTime = time.UnixMilli(milliseconds)
	}
	if legacy.text != nil && (commandTime.UnixMicro() < minLoggedVersion || legacy.writtenAt.Before(commandTime)) {
		commandTime = legacy.writtenAt
	}
	entry.Time = commandTime.UnixNano()
	return entry
}
