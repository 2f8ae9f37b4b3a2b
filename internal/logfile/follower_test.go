package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// scenario is a daemon, its log, a follower, and the bytes that a relay has read.
type scenario struct {
	*testing.T
	path     string
	file     *os.File
	writer   stream.Writer
	runID    string
	events   []string
	follower *Follower
	// output has the bytes of all connections. Receipts have covered the first receivedSize.
	output       bytes.Buffer
	receivedSize int
	writeCount   int64
}

func startScenario(t *testing.T) *scenario {
	s := &scenario{T: t, path: t.TempDir() + "/events.log"}
	s.startRun()
	s.restartFollower()
	t.Cleanup(func() {
		s.follower.Close()
		s.file.Close()
	})
	return s
}

func (s *scenario) requireNoError(errs ...error) {
	s.Helper()
	assert.RequireNoError(s.T, errors.Join(errs...))
}

func (s *scenario) openLog(path string, flags int) {
	s.file.Close()
	var err error
	s.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flags, 0o600)
	s.requireNoError(err)
}

func (s *scenario) reopenLog() { s.openLog(s.path, os.O_APPEND) }

// writeBytes takes a second, as far as modification times show.
func (s *scenario) writeBytes(data []byte) {
	s.writeCount++
	_, err := s.file.Write(data)
	s.requireNoError(err, syscall.Futimes(int(s.file.Fd()), []syscall.Timeval{{Sec: s.writeCount}, {Sec: s.writeCount}}))
}

func (s *scenario) startRun() {
	s.reopenLog()
	run := stream.Run{Source: "exit@key", ID: fmt.Sprintf("%016x", s.writeCount), Previous: s.runID}
	s.runID = run.ID
	s.writeBytes(s.writer.AppendStart(nil, run, stream.Stamp{}))
}

func (s *scenario) endRun() { s.writeBytes(s.writer.AppendHeartbeat(nil, stream.Stamp{IsLast: true})) }

func (s *scenario) restartDaemon() {
	s.endRun()
	s.startRun()
}

func (s *scenario) encodeEvent() []byte {
	s.events = append(s.events, fmt.Sprintf(`{"n":%d}`, len(s.events)))
	return s.writer.AppendEvent(nil, []byte(s.events[len(s.events)-1]))
}

func (s *scenario) writeEvent() { s.writeBytes(s.encodeEvent()) }

func (s *scenario) writeFrame() {
	s.writeBytes(s.writer.AppendHeartbeat(s.encodeEvent(), stream.Stamp{}))
}

func (s *scenario) writeEventAcrossPoll() {
	line := s.encodeEvent()
	s.writeBytes(line[:3])
	s.pollLog()
	s.writeBytes(line[3:])
}

// renameLog rotates like logrotate's nocreate.
func (s *scenario) renameLog() {
	for index := 40; index > 0; index-- {
		_ = os.Rename(fmt.Sprint(s.path, ".", index), fmt.Sprint(s.path, ".", index+1)) // Most do not exist.
		_ = os.Rename(fmt.Sprint(s.path, ".", index, ".gz"), fmt.Sprint(s.path, ".", index+1, ".gz"))
	}
	s.requireNoError(os.Rename(s.path, s.path+".1"))
}

func (s *scenario) rotateLog() {
	s.renameLog()
	s.requireNoError(os.WriteFile(s.path, nil, 0o600))
}

func (s *scenario) compressLog() {
	s.requireNoError(exec.Command("gzip", s.path+".1").Run())
}

func (s *scenario) shredLog() {
	s.requireNoError(os.WriteFile(s.path+".1", make([]byte, 4096), 0o600), os.Remove(s.path+".1"))
}

// compressAndOverwriteLog stops where logrotate's shred has begun.
func (s *scenario) compressAndOverwriteLog() {
	s.requireNoError(exec.Command("gzip", "--keep", s.path+".1").Run(), exec.Command("shred", "--iterations=1", s.path+".1").Run())
}

func (s *scenario) compressAndShredLog() {
	s.compressAndOverwriteLog()
	s.requireNoError(exec.Command("shred", "--iterations=0", "--remove", s.path+".1").Run())
}

// writeDatedFrame is writeFrame with an uptime.
func (s *scenario) writeDatedFrame() {
	s.writeBytes(s.writer.AppendHeartbeat(s.encodeEvent(), stream.Stamp{UptimeMilliseconds: s.writeCount}))
}

func (s *scenario) truncateLog() { s.requireNoError(os.Truncate(s.path, 0)) }

func (s *scenario) readLog() []byte {
	data, err := os.ReadFile(s.path)
	s.requireNoError(err)
	return data
}

func (s *scenario) restartFollower() {
	if s.follower != nil {
		s.follower.Close()
	}
	var err error
	s.follower, err = Open(s.path, time.Since(time.Unix(-3600, 0)), func(err error) { s.Error(err) })
	s.requireNoError(err)
	s.restartRelay()
}

// restartRelay forgets the bytes after the last heartbeat.
func (s *scenario) restartRelay() {
	s.output.Truncate(s.receivedSize + bytes.IndexByte(s.output.Bytes()[s.receivedSize:], '\n') + 1)
	s.receivedSize = s.output.Len()
	s.follower.Rewind()
}

// runPaused runs steps while the follower can open no file.
func runPaused(steps ...step) step {
	return func(s *scenario) {
		s.follower.mutex.Lock()
		defer s.follower.mutex.Unlock()
		for _, runStep := range steps {
			runStep(s)
		}
	}
}

func (s *scenario) pollLog() {
	s.requireNoError(s.follower.copyNewBytes(&s.output, make([]byte, 300)))
	if size := bytes.LastIndex(s.output.Bytes(), []byte("\n[")) + 1; size > s.receivedSize {
		s.follower.DropReceived(int64(size - s.receivedSize))
		s.receivedSize = size
	}
}

func (s *scenario) finishStream() streamtest.Record {
	s.writeEvent()
	s.endRun()
	s.pollLog()
	return streamtest.VerifyStream(s.output.Bytes())
}

type step = func(*scenario)

var (
	writeEvent      = (*scenario).writeEvent
	writeFrame      = (*scenario).writeFrame
	reopenLog       = (*scenario).reopenLog
	rotateLog       = (*scenario).rotateLog
	compressLog     = (*scenario).compressLog
	truncateLog     = (*scenario).truncateLog
	pollLog         = (*scenario).pollLog
	restartDaemon   = (*scenario).restartDaemon
	restartFollower = (*scenario).restartFollower
	restartRelay    = (*scenario).restartRelay
)

func runSteps(t *testing.T, steps []step) (*scenario, streamtest.Record) {
	s := startScenario(t)
	for _, runStep := range append([]step{writeFrame, writeEvent, pollLog}, steps...) {
		runStep(s)
	}
	return s, s.finishStream()
}

func TestHealthyLogCountsExactly(t *testing.T) {
	for name, steps := range map[string][]step{
		"rotation":                       {writeEvent, rotateLog, reopenLog},
		"late reopening":                 {rotateLog, pollLog, writeFrame, pollLog, writeEvent, reopenLog},
		"nocreate":                       {(*scenario).renameLog, pollLog, writeEvent, reopenLog},
		"writer that never reopens":      {rotateLog, compressLog, pollLog, rotateLog, pollLog, rotateLog, pollLog},
		"rotations between two polls":    slices.Repeat([]step{writeEvent, rotateLog, reopenLog}, 12),
		"compression of unread lines":    {writeFrame, writeEvent, rotateLog, reopenLog, compressLog},
		"relay's restart after that":     {writeEvent, rotateLog, reopenLog, compressLog, writeEvent, pollLog, restartRelay},
		"shredding of a received file":   {rotateLog, reopenLog, writeFrame, pollLog, (*scenario).shredLog},
		"follower's restart":             {writeFrame, rotateLog, restartDaemon, writeEvent, rotateLog, writeEvent, restartFollower},
		"compression without a follower": {writeFrame, writeFrame, rotateLog, reopenLog, compressLog, restartFollower, pollLog, restartRelay},
		"compressions in a pause":        {runPaused(slices.Repeat([]step{writeEvent, rotateLog, reopenLog, compressLog}, 3)...)},
		"the same with equal sizes": {
			rotateLog, reopenLog, writeEvent, pollLog, runPaused(slices.Repeat([]step{rotateLog, reopenLog, compressLog, writeEvent}, 3)...),
		},
		"shredding of compressed unread lines": {writeFrame, writeEvent, rotateLog, reopenLog, (*scenario).compressAndShredLog},
		"the same in a pause":                  {runPaused(writeFrame, writeEvent, rotateLog, reopenLog, (*scenario).compressAndShredLog)},
		"shredding in progress":                {runPaused(writeFrame, writeEvent, rotateLog, reopenLog, (*scenario).compressAndOverwriteLog)},
		"shredding at each rotation": slices.Repeat([]step{
			writeFrame, writeEvent, rotateLog, reopenLog, (*scenario).compressAndShredLog, writeFrame, pollLog, restartRelay,
		}, 3),
		"plain file that is older than a compressed one": {
			rotateLog, reopenLog, (*scenario).writeDatedFrame, pollLog,
			runPaused(writeEvent, rotateLog, reopenLog, compressLog, (*scenario).writeDatedFrame), restartFollower,
		},
		"compressions between polls": slices.Repeat([]step{writeEvent, rotateLog, reopenLog, compressLog, pollLog}, 3),
		"delayed compression with a new modification time": {
			rotateLog, reopenLog, writeFrame, writeFrame, writeEvent, pollLog, (*scenario).renameLog, func(s *scenario) {
				s.requireNoError(exec.Command("gzip", s.path+".2").Run(), os.Chtimes(s.path+".2.gz", time.Time{}, time.Now()))
			}, pollLog, pollLog, reopenLog,
		},
		"line in two writes":          {(*scenario).writeEventAcrossPoll},
		"truncation between two runs": {(*scenario).endRun, pollLog, truncateLog, (*scenario).startRun},
		"text between two runs":       {(*scenario).endRun, func(s *scenario) { s.writeBytes([]byte("started")) }, (*scenario).startRun},
		"dateext and an unrelated file": {
			func(s *scenario) {
				s.requireNoError(os.Rename(s.path, s.path+"-2027-01-09_13"), os.WriteFile(s.path+".old", []byte("{}\n"), 0o600))
			},
			writeEvent, reopenLog, restartFollower,
		},
		"backup with the name of a rotated file": {
			func(s *scenario) {
				backupPath := s.path + ".20270109"
				s.requireNoError(os.WriteFile(s.path+"~", s.readLog(), 0o600), os.Chtimes(s.path+"~", time.Time{}, time.Unix(s.writeCount, 0)))
				s.requireNoError(os.Rename(s.path+"~", backupPath))
			},
			writeFrame, writeEvent, rotateLog, reopenLog,
		},
		"recreated directory": {
			writeEvent, func(s *scenario) { s.requireNoError(os.RemoveAll(filepath.Dir(s.path))) }, pollLog,
			func(s *scenario) { s.requireNoError(os.Mkdir(filepath.Dir(s.path), 0o700)) }, restartDaemon,
		},
		"link to a new file": {
			writeEvent, func(s *scenario) { s.requireNoError(os.Remove(s.path), os.Symlink(s.TempDir()+"/next", s.path)) }, reopenLog,
		},
		"rotation that is undone": {
			(*scenario).renameLog, writeEvent, pollLog, func(s *scenario) { s.requireNoError(os.Rename(s.path+".1", s.path)) },
		},
		"editor that saves a copy": {
			func(s *scenario) {
				s.requireNoError(os.WriteFile(s.path+"~", s.readLog(), 0o600), os.Rename(s.path+"~", s.path))
			}, reopenLog,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, record := runSteps(t, steps)
			record.ExpectComplete(t, s.events...)
		})
	}
}

func TestCorruptLogBreaksTheChainAndLaterFramesCount(t *testing.T) {
	for name, steps := range map[string][]step{
		"copytruncate":              {writeEvent, truncateLog},
		"appended old line":         {func(s *scenario) { s.writeBytes([]byte(s.events[0] + "\n")) }},
		"torn line":                 {func(s *scenario) { s.writeBytes(s.encodeEvent()[:3]) }},
		"unflushed buffer":          {func(s *scenario) { s.encodeEvent() }, (*scenario).startRun},
		"overwriting in place":      {func(s *scenario) { s.openLog(s.path, 0) }, writeFrame, writeFrame, writeFrame},
		"shredding of unread lines": {rotateLog, writeEvent, (*scenario).shredLog, reopenLog},
		"write between the compression and the shredding": {runPaused(rotateLog, func(s *scenario) {
			s.requireNoError(exec.Command("gzip", "--keep", s.path+".1").Run())
		}, writeEvent, func(s *scenario) {
			s.requireNoError(exec.Command("shred", "--iterations=1", "--remove", s.path+".1").Run())
		}, reopenLog)},
		"truncation of an unread run": {
			(*scenario).endRun, pollLog, (*scenario).startRun, writeEvent, (*scenario).endRun, truncateLog, (*scenario).startRun, restartFollower,
		},
		"olddir without a follower": {
			func(s *scenario) { s.requireNoError(os.Rename(s.path, s.TempDir()+"/events.log.1")) }, restartFollower, writeEvent, reopenLog,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, record := runSteps(t, append(steps, writeFrame, writeFrame, writeFrame, writeFrame))
			if record.BreakCount == 0 || !slices.Contains(record.Events, s.events[len(s.events)-1]) {
				t.Errorf("the chain has %d breaks and the events %q, expected a break and the last of %q", record.BreakCount, record.Events, s.events)
			}
		})
	}
}

func TestRandomSchedulesAreExactOrBroken(t *testing.T) {
	healthySteps := []step{
		writeEvent, writeFrame, (*scenario).writeEventAcrossPoll, reopenLog, rotateLog, pollLog, restartDaemon, restartFollower, restartRelay,
	}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			steps := make([]step, 40)
			for index := range steps {
				steps[index] = healthySteps[random.IntN(len(healthySteps))]
			}
			hasFault := seed%4 == 0
			if hasFault {
				steps[random.IntN(len(steps))] = []step{truncateLog, func(s *scenario) { s.writeBytes(s.readLog()) }}[random.IntN(2)]
			}
			if s, record := runSteps(t, steps); !hasFault || record.BreakCount == 0 && record.HasEnded() {
				record.ExpectComplete(t, s.events...)
			}
		})
	}
}

func TestFilesAreClosedOnceReceivedOrDeletedAndExpired(t *testing.T) {
	s := startScenario(t)
	expectFileCount := func(expected int) {
		t.Helper()
		s.follower.mutex.Lock()
		defer s.follower.mutex.Unlock()
		if len(s.follower.files) != expected {
			t.Errorf("%d files are open, expected %d", len(s.follower.files), expected)
		}
	}
	for _, runStep := range []step{rotateLog, reopenLog, compressLog, writeFrame, rotateLog, reopenLog, writeFrame, restartRelay} {
		runStep(s)
	}
	expectFileCount(3)
	s.follower.retention = time.Minute
	s.restartRelay()
	expectFileCount(2)
	s.pollLog()
	expectFileCount(1)
}

func TestDeletedFileExpiresWhileTheRelayIsPaused(t *testing.T) {
	s := startScenario(t)
	for _, runStep := range []step{writeFrame, rotateLog, reopenLog, writeFrame} {
		runStep(s)
	}
	s.follower.scanDirectory()
	s.requireNoError(os.Remove(s.path + ".1"))
	s.follower.mutex.Lock()
	s.follower.retention = time.Second
	s.follower.mutex.Unlock()
	connection, _ := net.Pipe()
	s.requireNoError(connection.SetDeadline(time.Now().Add(time.Minute)))
	if err := s.follower.CopyTo(t.Context(), connection); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("CopyTo returned %v, expected that it closes the connection", err)
	}
	if s.follower.Rewind(); len(s.follower.files) != 1 {
		t.Errorf("%d files are open, expected only the log", len(s.follower.files))
	}
}

func TestOpenRefusesAFIFOAndADirectory(t *testing.T) {
	directory := t.TempDir()
	assert.RequireNoError(t, syscall.Mkfifo(directory+"/fifo", 0o600))
	for _, path := range []string{directory, directory + "/fifo"} {
		_, err := Open(path, time.Minute, func(error) {})
		assert.ExpectError(t, err, "is not a regular file")
	}
}
