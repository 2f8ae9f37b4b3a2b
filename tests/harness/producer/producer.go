// Package producer writes event streams as docs/event-protocol.md specifies them. It shares no code with the product,
// and a test decides when each line is written.
package producer

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Boot replaces the host's boot ID, and the uptime of the host at which a machine has booted. The zero value is the host's boot.
type Boot struct {
	ID     string
	Origin time.Duration
}

// ReadUptime returns the host's uptime.
func ReadUptime() time.Duration {
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &uptime); err != nil {
		panic(err)
	}
	return time.Duration(uptime.Nano())
}

// Stream is the state of a producer. A copy of the value is a memory snapshot of it.
type Stream struct {
	// Run is the current run's ID. Source is empty if that run could not write its run file.
	Run, Source string
	// Sequence and Second are the number and the Unix second of the latest heartbeat.
	Sequence, Second int64
	// IsBackdating gives each heartbeat the uptime at which a right clock showed its wall time, instead of the present one.
	IsBackdating bool

	boot     Boot
	runFile  string
	write    func(data []byte)
	checksum uint32
}

// GetRunFile returns the path of the run file of a source of the relay that listens on socket.
func GetRunFile(socket, sourceName string) string {
	return filepath.Join(socket+".sources", sourceName)
}

// Start begins a run at the wall time now, and passes all bytes of the stream to write.
func Start(runFile string, now time.Time, write func(data []byte)) *Stream {
	return StartInBoot(Boot{}, runFile, now, write)
}

// StartInBoot is Start on a machine with its own boot.
func StartInBoot(boot Boot, runFile string, now time.Time, write func(data []byte)) *Stream {
	s := &Stream{boot: boot, runFile: runFile, write: write}
	s.writeFirstHeartbeat(now, s.recordRun())
	return s
}

// recordRun takes a new run ID, and returns the one that it has replaced in the run file.
func (s *Stream) recordRun() (previous string) {
	s.Run, s.Source = fmt.Sprintf("%016x", rand.Uint64()), ""
	file, err := os.OpenFile(s.runFile, os.O_RDWR, 0)
	if err != nil {
		return ""
	}
	var source string
	_, readError := fmt.Fscan(file, &previous, &source)
	_, writeError := file.WriteAt([]byte(s.Run), 0)
	if errors.Join(readError, writeError, file.Sync(), file.Close()) != nil {
		return ""
	}
	s.Source = source
	return previous
}

func (s *Stream) writeFirstHeartbeat(now time.Time, previous string) {
	s.Sequence = 0
	s.checksum = 0
	s.write([]byte("\n"))
	s.writeHeartbeatLine(now, fmt.Sprintf(`,"previous":%q`, previous))
}

func (s *Stream) writeHeartbeatLine(now time.Time, otherFields string) {
	uptime := ReadUptime() - s.boot.Origin
	hostBoot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		panic(err)
	}
	if s.IsBackdating {
		uptime -= time.Since(now)
	}
	line := fmt.Appendf(nil, `["heartbeat",{"source":%q,"run":%q,"sequence":%d,"time_ms":%d,"boot":%q,"uptime_ms":%d%s},`,
		s.Source, s.Run, s.Sequence, now.UnixMilli(), cmp.Or(s.boot.ID, strings.TrimSpace(string(hostBoot))), uptime.Milliseconds(), otherFields)
	s.write(fmt.Appendf(line, "%d]\n", crc32.Update(s.checksum, crc32.IEEETable, line)))
	s.checksum = 0
	s.Second = now.Unix()
}

// renewRun starts a run without a predecessor unless the run file names the current one. It reports whether it has.
func (s *Stream) renewRun(now time.Time) bool {
	if text, err := os.ReadFile(s.runFile); err == nil && strings.HasPrefix(string(text), s.Run) {
		return false
	}
	s.recordRun()
	s.writeFirstHeartbeat(now, "")
	return true
}

// WriteHeartbeat closes the current frame.
func (s *Stream) WriteHeartbeat(now time.Time) {
	if !s.renewRun(now) {
		s.Sequence++
		s.writeHeartbeatLine(now, "")
	}
}

// WriteDueHeartbeat is WriteHeartbeat if now is in another second than the latest heartbeat.
func (s *Stream) WriteDueHeartbeat(now time.Time) {
	if now.Unix() != s.Second {
		s.WriteHeartbeat(now)
	}
}

// WriteEvents adds data to the current frame. It may end within a line.
func (s *Stream) WriteEvents(data []byte) {
	s.checksum = crc32.Update(s.checksum, crc32.IEEETable, data)
	s.write(data)
}

// WriteLastHeartbeat ends the run cleanly.
func (s *Stream) WriteLastHeartbeat(now time.Time) {
	s.renewRun(now)
	s.Sequence++
	s.writeHeartbeatLine(now, `,"last":true`)
}
