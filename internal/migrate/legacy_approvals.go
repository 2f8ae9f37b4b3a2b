package migrate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

// minLoggedVersion exceeds the numbers in the file names of v0.2.0 and earlier. From it on, a number is the version of an
// entry in the log of v0.3.0, which for a command is its time in Unix microseconds.
const minLoggedVersion = 1_000_000_000_000

// The values of legacyEntry.Origin.
const (
	numberedOrigin = iota
	commandOrigin
	followedOrigin
)

// legacyEntry is an entry in the log of v0.3.0, or a file that precedes that log.
type legacyEntry struct {
	Version int64        `cbor:"version"`
	Origin  uint8        `cbor:"origin"`
	Digest  codec.Digest `cbor:"digest"`
	// Parents holds the latest commands that the entry's node knew.
	Parents []int64 `cbor:"parents"`
	Depth   int     `cbor:"depth"`
	// SignedAt is the date of a followed roster, or in a command the latest that its node knew, in Unix nanoseconds.
	SignedAt int64 `cbor:"signed_at"`
	Round    int64 `cbor:"round"`

	// text is nil if the node lacks it, and content also if it is invalid.
	text    []byte
	content approval.Content
	// writtenAt is an upper bound for the time of the approval.
	writtenAt time.Time
}

// legacyUsage is the record of v0.3.0 of the file in use.
type legacyUsage struct {
	Round       protocol.RoundID         `cbor:"round"`
	Measurement *measurement.Measurement `cbor:"measurement"`
	Roster      *roster.Roster           `cbor:"roster"`
	// Digest is stored only for a roster that the node lacks. readUsage always sets it.
	Digest  codec.Digest `cbor:"unknown_digest"`
	Retired []int64      `cbor:"retired"`
}

// legacyReader reads the approvals of one kind that any earlier release has stored.
type legacyReader struct {
	config *config.Config
	kind   approval.Kind
}

func (r legacyReader) getPath(prefix string) string {
	return filepath.Join(r.config.ApprovedDirectory, prefix+"-"+string(r.kind))
}

// readText completes entry from the file at path. An invalid text has its hash as its digest.
func (r legacyReader) readText(entry *legacyEntry, path string) (err error) {
	if entry.text, err = textfile.Read(path, roster.MaxFileBytes); err != nil {
		return err
	}
	entry.Digest = codec.HashBytes(entry.text)
	content, err := r.kind.Parse(path, entry.text)
	if r.kind == approval.Roster {
		content, err = roster.ParseLegacy(path, entry.text)
	}
	if err == nil {
		entry.content = content
		entry.Digest = content.ComputeDigest()
	}
	entry.writtenAt, err = installed.ReadWriteTime(path)
	return err
}

// readEntries returns the configured file, the numbered ones among legacyPaths and the entries of the log, in that order.
func (r legacyReader) readEntries(legacyPaths []string) (entries []legacyEntry, _ error) {
	paths := map[int64]string{}
	if path := installed.Open(r.config).GetConfiguredPath(r.kind); !installed.IsMissing(path) {
		paths[-1] = path
	}
	for _, path := range legacyPaths {
		prefix, _, _ := strings.Cut(filepath.Base(path), "-")
		if number, err := strconv.ParseInt(prefix, 10, 64); err == nil {
			paths[number] = path
		}
	}
	var logged []legacyEntry
	if err := installed.LoadIntactRecord(r.getPath(".log"), &logged); err != nil {
		return nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(paths)) {
		var err error
		if number < minLoggedVersion {
			entries = append(entries, legacyEntry{})
			err = r.readText(&entries[len(entries)-1], paths[number])
			assignNumberedVersion(entries)
		} else if index := slices.IndexFunc(logged, func(entry legacyEntry) bool { return entry.Version == number }); index >= 0 {
			err = r.readText(&logged[index], paths[number])
		} else {
			err = fmt.Errorf("%s is not listed in %s: replace the node or restore a backup", paths[number], r.getPath(".log"))
		}
		if err != nil {
			return nil, err
		}
	}
	// The log also has the numbered files of siblings.
	for _, entry := range logged {
		if !slices.ContainsFunc(entries, func(own legacyEntry) bool { return own.Version == entry.Version }) {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// assignNumberedVersion gives the last of entries the version by which v0.3.0 has referred to it.
func assignNumberedVersion(entries []legacyEntry) {
	entry := &entries[len(entries)-1]
	entry.Depth = len(entries) - 1
	if record := parseFollowRecord(entry.text); record != nil && !record.signedAt.IsZero() {
		entry.SignedAt = record.signedAt.UnixNano()
	}
	if entry.Depth > 0 {
		entry.Parents = []int64{entries[entry.Depth-1].Version}
	}
	hash := codec.HashValue(entry)
	entry.Version = minLoggedVersion + int64(entry.Depth)<<32 + int64(binary.BigEndian.Uint32(hash[:]))
}

// readUsage takes the file in use from the record of v0.3.0, from the state of an earlier release, or from the latest round
// of a backup. The digest is zero if the node has had no round.
func (r legacyReader) readUsage() (usage legacyUsage, _ error) {
	var state struct {
		Measurement *measurement.Measurement `cbor:"measurement"`
		Roster      codec.Digest             `cbor:"roster"`
	}
	err := errors.Join(installed.LoadIntactRecord(r.getPath(".in-use"), &usage),
		installed.LoadIntactRecord(filepath.Join(r.config.StateDirectory, "files-in-use"), &state))
	if err == nil && state.Measurement == nil {
		err = decodeLatestDescriptor(r.config, &state)
	}
	usage.Measurement = cmp.Or(usage.Measurement, state.Measurement)
	switch {
	case usage.Roster != nil:
		usage.Digest = usage.Roster.ComputeDigest()
	case r.kind == approval.Roster:
		usage.Digest = cmp.Or(usage.Digest, state.Roster)
	case usage.Measurement != nil:
		usage.Digest = usage.Measurement.ComputeDigest()
	}
	return usage, err
}

// decodeLatestDescriptor decodes into target the body of the latest stored descriptor that this collector has signed, if any.
func decodeLatestDescriptor(cfg *config.Config, target any) error {
	names, err := installed.Open(cfg).GetState().List(recordDirectory)
	if err != nil || len(names) == 0 {
		return err
	}
	key, keyErr := config.LoadKey(cfg.IdentityKey)
	generations, err := config.LoadNetwork(cfg.Network)
	if err := cmp.Or(keyErr, err); err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		var record struct {
			Times      protocol.Times             `cbor:"times"`
			Descriptor *protocol.SignedDescriptor `cbor:"descriptor"`
		}
		if err := installed.LoadIntactRecord(filepath.Join(cfg.StateDirectory, recordDirectory, name), &record); err != nil {
			return err
		}
		if record.Descriptor != nil && generations.FindByRoundStart(int64(record.Times.ID)).HasCollector(key.Public()) {
			return codec.Decode(record.Descriptor.Body, target)
		}
	}
	return nil
}

// followRecord is the first line of a roster that an earlier release has approved without a person.
type followRecord struct {
	signedAt time.Time
	// baseline is the digest of the last roster that a person had approved.
	baseline codec.Digest
}

// parseFollowRecord returns nil if text has no record. A corrupt record has zero fields, and so matches no baseline.
func parseFollowRecord(text []byte) *followRecord {
	if !bytes.HasPrefix(text, []byte(roster.FollowPrefix)) {
		return nil
	}
	var baseline []byte
	signedAt, isValid := roster.ScanAnnotation(text, roster.FollowPrefix+"time %s baseline %x\n", &baseline)
	if !isValid || len(baseline) != len(codec.Digest{}) {
		return &followRecord{}
	}
	return &followRecord{signedAt, codec.Digest(baseline)}
}
