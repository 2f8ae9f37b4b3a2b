package stream

import "bytes"

// MaxEventBytes is the most that AppendEventLine appends. A line of that size is over MaxLineBytes even without a
// carriage return at its end, so the relay rejects a truncated line.
const MaxEventBytes = MaxLineBytes + 4

// Run has the fields that are constant from a producer's start to its exit. They are as in Heartbeat.
type Run struct {
	Source, ID, Previous string
	EventTypes           []string
}

// Writer numbers and checksums a producer's frames. Its caller reads the clocks, checks the run file and delivers the
// bytes. A copy of a Writer continues independently, like a process that is restored from a memory image.
type Writer struct {
	latest       Heartbeat
	nextSequence int64
	checksum     uint32
}

// AppendStart begins run: it appends a newline and heartbeat 0 to buffer.
func (w *Writer) AppendStart(buffer []byte, run Run, stamp Stamp) []byte {
	first := Heartbeat{Source: run.Source, Run: run.ID, Previous: run.Previous, Stamp: stamp, EventTypes: run.EventTypes}
	*w = Writer{latest: first, nextSequence: 1}
	return AppendHeartbeat(append(buffer, '\n'), first, 0)
}

// IsHeartbeatDue reports whether a heartbeat must precede an event that occurs at timeMilliseconds.
func (w *Writer) IsHeartbeatDue(timeMilliseconds int64) bool {
	return timeMilliseconds/1000 != w.latest.TimeMilliseconds/1000
}

// AppendHeartbeat closes the open frame: it appends the run's next heartbeat to buffer.
func (w *Writer) AppendHeartbeat(buffer []byte, stamp Stamp) []byte {
	w.latest.Previous = ""
	w.latest.Sequence = w.nextSequence
	w.latest.Stamp = stamp
	buffer = AppendHeartbeat(buffer, w.latest, w.checksum)
	w.nextSequence++
	w.checksum = 0
	return buffer
}

// AppendEvent appends line to buffer as AppendEventLine does, and adds it to the open frame.
func (w *Writer) AppendEvent(buffer, line []byte) []byte {
	start := len(buffer)
	buffer = AppendEventLine(buffer, line)
	w.AddEvents(buffer[start:])
	return buffer
}

// AddEvents adds event lines that the caller has encoded to the open frame. One call for many lines is faster than AppendEvent.
func (w *Writer) AddEvents(lines []byte) {
	w.checksum = UpdateChecksum(w.checksum, lines)
}

// SkipSequence declares that the open frame lacks an event: the next heartbeat skips a number.
func (w *Writer) SkipSequence() {
	// Further losses skip no more numbers, or the heartbeat would show their count.
	w.nextSequence = w.latest.Sequence + 2
}

// GetLatestHeartbeat returns the heartbeat that opened the open frame.
func (w *Writer) GetLatestHeartbeat() Heartbeat { return w.latest }

// AppendEventLine appends exactly one event line and its newline to buffer, whatever line holds. It replaces inner
// newlines with tabs, puts a space before a leading '[', and truncates a line that the relay would reject for its length.
func AppendEventLine(buffer, line []byte) []byte {
	line = bytes.TrimSuffix(line, []byte("\n"))
	if IsControl(line) {
		buffer = append(buffer, ' ')
	}
	start := len(buffer)
	buffer = append(buffer, line[:min(len(line), MaxEventBytes-2)]...)
	for rest := buffer[start:]; ; {
		index := bytes.IndexByte(rest, '\n')
		if index < 0 {
			return append(buffer, '\n')
		}
		rest[index] = '\t' // Like a newline, a tab is whitespace between JSON tokens and invalid inside a string.
		rest = rest[index:]
	}
}
