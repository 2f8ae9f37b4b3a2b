// Package stream encodes and parses event protocol 2, which docs/event-protocol.md specifies: the heartbeats of a
// source's stream, and the control lines of the relay's socket. It does no I/O and reads no clock.
package stream

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strconv"
)

const (
	// Version is the protocol version that a client declares in Hello.
	Version = 2
	// MaxLineBytes is the largest length of a valid line, without its newline.
	MaxLineBytes = 64 << 10
	// MaxNumber is the largest sequence number, time and uptime of a heartbeat. The smallest is 0. As milliseconds, it
	// fits in a time.Duration.
	MaxNumber = 1<<43 - 1
	// RunIDLength is the number of hex digits in a run ID.
	RunIDLength = 16

	keyBytes = 8
	// maxIdentifierBytes is the largest length of Heartbeat.Source and Heartbeat.Boot.
	maxIdentifierBytes = 64
	heartbeatName      = "heartbeat"
)

var (
	runIDPattern      = regexp.MustCompile(`^[0-9a-f]{16}$`)
	sourceNamePattern = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)
)

// IsRunID reports whether text is 16 lowercase hex digits.
func IsRunID(text string) bool { return runIDPattern.MatchString(text) }

// IsSourceName reports whether name is 1 to 32 lowercase letters, digits and hyphens.
func IsSourceName(name string) bool { return sourceNamePattern.MatchString(name) }

// FormatKey returns the KEY by which sources and batch IDs name the relay that has publicKey.
func FormatKey(publicKey []byte) string { return hex.EncodeToString(publicKey[:keyBytes]) }

// FormatSource returns the value of Heartbeat.Source for a declared name and the result of FormatKey.
func FormatSource(name, key string) string { return name + "@" + key }

// Heartbeat is the line that closes one frame of events and opens the next.
type Heartbeat struct {
	// Source is the run file's NAME@KEY. It is empty if the producer could not record its run.
	Source string `json:"source"`
	Run    string `json:"run"`
	// Previous is the run that the run file named before, or empty after a loss. Only heartbeat 0 needs it.
	Previous string `json:"previous,omitempty"`
	Sequence int64  `json:"sequence"`
	Stamp
	// EventTypes lists the types of which the producer misses no event. Nil claims all, and an empty list none.
	EventTypes []string `json:"event_types,omitzero"`
}

// Stamp is what a producer observes when it writes a heartbeat.
type Stamp struct {
	TimeMilliseconds   int64  `json:"time_ms"`
	Boot               string `json:"boot"`
	UptimeMilliseconds int64  `json:"uptime_ms"`
	// IsLast claims that no event occurs until the next run.
	IsLast bool `json:"last,omitempty"`
	// IsUndated says that the events before this heartbeat may have occurred at any time up to its own.
	IsUndated bool `json:"undated,omitempty"`
}

// Position identifies a heartbeat. A line names a heartbeat if their positions are equal.
type Position struct {
	Run              string
	Sequence         int64
	TimeMilliseconds int64
}

// GetPosition returns the fields that identify h.
func (h Heartbeat) GetPosition() Position {
	return Position{Run: h.Run, Sequence: h.Sequence, TimeMilliseconds: h.TimeMilliseconds}
}

// UpdateChecksum extends a frame's CRC-32 by data. The checksum is 0 after each heartbeat, and includes newlines.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.IEEETable, data)
}

// AppendHeartbeat appends the line of h, with its newline, to buffer. checksum is that of the frame that h closes.
// Only the result has the CRC, so the caller can erase that.
func AppendHeartbeat(buffer []byte, h Heartbeat, checksum uint32) []byte {
	start := len(buffer)
	buffer = appendArray(buffer, heartbeatName, h)
	buffer[len(buffer)-1] = ','
	buffer = slices.Grow(buffer, maxNumberBytes+len("]\n"))
	buffer = strconv.AppendUint(buffer, uint64(h.finishChecksum(checksum, buffer[start:])), 10)
	return append(buffer, "]\n"...)
}

// finishChecksum extends a frame's checksum by prefix, which is the line of h through its last comma. Heartbeat 0 covers
// only itself, so that an earlier run's torn line cannot invalidate it.
func (h Heartbeat) finishChecksum(checksum uint32, prefix []byte) uint32 {
	if h.Sequence == 0 {
		checksum = 0
	}
	return UpdateChecksum(checksum, prefix)
}

// ParseHeartbeat decodes line, with or without its newline. checksum is that of the bytes since the previous well-formed
// heartbeat. isParsed reports whether line is a well-formed heartbeat, and isValid whether its CRC also matches.
// It copies only the heartbeat's fields to the heap: the CRC depends on events, and a line of another form may hold one.
func ParseHeartbeat(line []byte, checksum uint32) (h Heartbeat, isParsed, isValid bool) {
	prefix := line[:bytes.LastIndexByte(line, ',')+1]
	name, fields, hasName := bytes.Cut(prefix, []byte(","))
	number, hasBracket := bytes.CutSuffix(trimSpace(line[len(prefix):]), []byte("]"))
	declaredChecksum, isNumber := parseNumber(trimSpace(number), math.MaxUint32)
	if !IsControl(line) || !hasName || !hasBracket || !isNumber || string(trimSpace(name[1:])) != `"`+heartbeatName+`"` {
		return Heartbeat{}, false, false
	}
	// A required number starts at -1, so that its absence fails the range check.
	h = Heartbeat{Sequence: -1, Stamp: Stamp{TimeMilliseconds: -1, UptimeMilliseconds: -1}}
	if json.Unmarshal(bytes.TrimSuffix(fields, []byte(",")), &h) != nil || !h.isWellFormed() {
		return Heartbeat{}, false, false
	}
	return h, true, int64(h.finishChecksum(checksum, prefix)) == declaredChecksum
}

func (h Heartbeat) isWellFormed() bool {
	hasRuns := IsRunID(h.Run) && (h.Previous == "" || IsRunID(h.Previous))
	hasNumbers := isInRange(h.Sequence) && isInRange(h.TimeMilliseconds) && isInRange(h.UptimeMilliseconds)
	return hasRuns && hasNumbers && max(len(h.Source), len(h.Boot)) <= maxIdentifierBytes
}

func isInRange(number int64) bool { return 0 <= number && number <= MaxNumber }
