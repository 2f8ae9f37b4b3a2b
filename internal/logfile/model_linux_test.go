package logfile

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomSchedulesAreExactOrLost")
	seedCount = flag.Uint64("seed-count", 300, "number of its schedules")
)

const (
	modelPollInterval  = 100 * time.Millisecond
	modelTickPollCount = 10
	modelPollCount     = 150
	maxStepEventCount  = 3
)

// logModel drives a writer, its operator and a Follower on real files, with a fake clock. Each tick is a round: it must be exact
// or lost, and no tick may be lost in a schedule without a fault, except where the manual says that a new file passes for a copy.
type logModel struct {
	*testLog
	random *rand.Rand
	// heartbeatKind is "none", "bare" or "numbered". With isUniform, all events are equal.
	heartbeatKind        string
	isPerLine, isUniform bool
	// isCautious keeps a lasting writer from closing a file that would pass for a copy, so that none of its losses is excused.
	isCautious bool
	isRunning  bool
	writer     *os.File
	// pendingText is the rest of a write that a poll has seen in progress. pendingSteps run after the next polls, one each.
	pendingText  string
	pendingSteps []func()
	// sequence and eventCount are those of the next heartbeat.
	sequence, eventCount int
	pollIndex            int
	rotationCount        int
	// firstLinePoll is that of the first write to the current file, or 0. isRotationPending is set until the writer has reopened.
	firstLinePoll     int
	isRotationPending bool
	// isRead and hasInitialLines describe the current file. isExposed is set if either held for an earlier one of this follower.
	isRead, hasInitialLines, isExposed                 bool
	isPredecessorRead, isCreatedEmpty, hasClosedWriter bool
	// copyDeadlinePoll is the last poll that may take a healthy writer's file for a copy. copyPoll is the last one that has.
	copyDeadlinePoll, copyPoll int
	// loadedLines are in an editor, from any earlier time.
	loadedLines []string

	written, counted  map[int64][]string
	isLost, isExcused map[int64]bool
	unverifiedTick    int64
	hasFault          bool
	// nextNumberedFaultPoll keeps a lost event and an appended one from having one heartbeat, whose count would be right.
	nextNumberedFaultPoll int
	trace                 []string
}

func (m *logModel) getTick() int64 { return int64(1 + m.pollIndex/modelTickPollCount) }

func (m *logModel) startFollower() {
	var err error
	m.follower, err = Open(m.path, func(line []byte) {
		if parseEventType(line) == "event" {
			m.counted[m.getTick()] = append(m.counted[m.getTick()], string(line))
		}
	})
	assert.RequireNoError(m.T, err)
	m.isRead, m.isExposed, m.isPredecessorRead, m.hasInitialLines = false, false, false, m.getLogSize() > 0
	if !m.hasInitialLines {
		m.loadedLines, m.isCreatedEmpty = nil, false // The Follower has no trace of them.
	}
}

// recordLoss loses the ticks that the caller of a Follower still holds.
func (m *logModel) recordLoss(err error) {
	if assert.RequireNoError(m.T, m.follower.recordLoss(err)); err != nil {
		m.trace = append(m.trace, fmt.Sprintf("%d: %v", m.pollIndex, err))
		// The skipped content of such a file can end within a line.
		isExcused := (errors.Is(err, errPossibleCopy) || errors.Is(err, errIncompleteLine) && m.copyPoll == m.pollIndex-1) && m.pollIndex <= m.copyDeadlinePoll
		if errors.Is(err, errPossibleCopy) {
			m.copyPoll = m.pollIndex
		}
		for tick := m.getTick(); tick == m.getTick() || (m.unverifiedTick > 0 && tick >= m.unverifiedTick); tick-- {
			m.isLost[tick], m.isExcused[tick] = true, isExcused && (m.isExcused[tick] || !m.isLost[tick])
		}
	}
}

func (m *logModel) runPoll() {
	time.Sleep(modelPollInterval)
	_, err := m.follower.Poll(m.getTick())
	m.recordLoss(err)
	m.unverifiedTick = m.follower.GetFirstUnverifiedTick()
	m.pollIndex++
}

func (m *logModel) closeWriter() {
	if m.writer != nil {
		assert.RequireNoError(m.T, m.writer.Close())
		if !m.isRotationPending && !m.hasClosedWriter {
			if m.hasClosedWriter = true; m.isLikeACopy() && (m.isPerLine || !m.isCautious) {
				m.copyDeadlinePoll = m.pollIndex + 1
			}
		}
	}
	m.writer, m.isRotationPending = nil, false
}

func (m *logModel) writeLog(text string) {
	if m.writer == nil {
		m.writer = m.openWriter("")
	}
	if m.writeText(m.writer, text); m.firstLinePoll == 0 && !m.isRotationPending {
		m.firstLinePoll = m.pollIndex + 1
	}
	if m.isPerLine {
		m.closeWriter()
	}
}

// createEvent returns the line of an event that happens now.
func (m *logModel) createEvent() string {
	line := `{"type":"event"}`
	if !m.isUniform {
		line = fmt.Sprintf(`{"type":"event","n":%d}`, m.random.Int())
	}
	m.written[m.getTick()] = append(m.written[m.getTick()], line)
	m.eventCount++
	return line + "\n"
}

func (m *logModel) writeHeartbeat(isLast bool) {
	switch m.heartbeatKind {
	case "numbered":
		time.Sleep(time.Millisecond) // A whole run within one millisecond is like its copy.
		m.writeLog(formatHeartbeat(m.sequence, m.eventCount, isLast))
	case "bare":
		m.writeLog(`{"type":"heartbeat"}` + "\n")
	}
	m.sequence, m.eventCount = m.sequence+1, 0
}

func (m *logModel) startWriter() {
	if !m.isRunning {
		m.isRunning, m.sequence, m.eventCount = true, 0, 0
		m.writeHeartbeat(false)
	}
}

func (m *logModel) stopWriter() {
	if m.isRunning {
		m.writeHeartbeat(true)
		m.closeWriter()
		m.isRunning = false
	}
}

// renameLog returns the new path of the log, or "" if there is none.
func (m *logModel) renameLog() string {
	m.rotationCount++
	path := fmt.Sprint(m.path, ".", m.rotationCount)
	if os.Rename(m.path, path) != nil {
		return ""
	}
	m.firstLinePoll, m.isRotationPending = 0, m.writer != nil
	m.isExposed, m.isPredecessorRead = m.isExposed || m.isRead || m.hasInitialLines, m.isRead
	m.isRead, m.hasInitialLines, m.isCreatedEmpty, m.hasClosedWriter = false, false, false, false
	return path
}

func (m *logModel) rotateLog() {
	if m.renameLog() == "" {
		return
	}
	if m.isCreatedEmpty = m.random.IntN(2) == 0; m.isCreatedEmpty {
		assert.RequireNoError(m.T, m.openWriter("").Close())
	}
	if m.random.IntN(2) == 0 && m.writer != nil {
		m.pendingSteps = []func(){func() {}, m.closeWriter}
	} else {
		m.closeWriter()
	}
}

// replaceWithCopy saves some of the log's lines as a filter or an editor does, possibly across a poll.
func (m *logModel) replaceWithCopy(isFilter bool) {
	// A file's reads show only once a poll has opened it.
	if m.stopWriter(); m.firstLinePoll > m.pollIndex || len(m.readEventLines(m.path)) == 0 {
		return
	}
	path := m.renameLog()
	var output *os.File
	if isFilter {
		output = m.openWriter("")
	}
	lines := m.readEventLines(path)
	if lines = lines[m.random.IntN(len(lines)):]; !isFilter {
		output = m.openWriter("")
	}
	m.writeText(output, strings.Join(lines, ""))
	m.pendingSteps = slices.Repeat([]func(){func() {}}, m.random.IntN(maxCopyPollCount/2))
	closeOutput := func() { assert.RequireNoError(m.T, output.Close()) }
	if len(m.pendingSteps) == 0 {
		closeOutput()
	} else {
		m.pendingSteps[len(m.pendingSteps)-1] = closeOutput
	}
}

func (m *logModel) readEventLines(path string) (lines []string) {
	data, err := os.ReadFile(path) // An absent log has no line.
	m.isRead = m.isRead || (err == nil && path == m.path)
	for line := range bytes.Lines(data) {
		if parseEventType(line) == "event" {
			lines = append(lines, string(line))
		}
	}
	return lines
}

// isLikeACopy reports whether the writer's close would now leave what an editor leaves. Numbered heartbeats tell them apart.
func (m *logModel) isLikeACopy() bool {
	isQuick := m.pollIndex-(m.firstLinePoll-1) <= maxCopyPollCount
	return m.heartbeatKind != "numbered" && isQuick && m.isExposed && (!m.isCreatedEmpty || m.isPredecessorRead)
}

func (m *logModel) mustKeepWriter() bool {
	return m.isCautious && m.writer != nil && !m.isRotationPending && !m.hasClosedWriter && m.isLikeACopy()
}

func (m *logModel) getLogSize() int64 {
	info, err := os.Stat(m.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

var healthyActions = map[string]func(m *logModel){
	"rotate": (*logModel).rotateLog,
	"read":   func(m *logModel) { m.loadedLines = m.readEventLines(m.path) },
	"delete": func(m *logModel) {
		if path := fmt.Sprint(m.path, ".", m.rotationCount-1); m.rotationCount > 1 {
			_ = os.Remove(path) // It may be gone.
		}
	},
	"reopen": func(m *logModel) {
		if !m.mustKeepWriter() {
			m.closeWriter()
		}
	},
	"stop": func(m *logModel) {
		if m.isCautious && m.isRunning && m.writer == nil && !m.isPerLine {
			m.writeLog("\n") // The last heartbeat would open the file.
		}
		if !m.mustKeepWriter() {
			m.stopWriter()
		}
	},
	"start": (*logModel).startWriter,
	"write in two parts": func(m *logModel) {
		if m.isRunning && m.pollIndex%modelTickPollCount < modelTickPollCount-1 {
			line := m.createEvent()
			length := 1 + m.random.IntN(len(line)-2)
			m.writeLog(line[:length])
			m.pendingText = line[length:]
		}
	},
	"write an invalid line": func(m *logModel) {
		if m.isRunning {
			m.writeLog("invalid\n")
		}
	},
	"restart the follower": func(m *logModel) {
		if m.isRunning {
			return
		}
		for range 2*modelTickPollCount + 1 {
			m.runPoll()
		}
		m.recordLoss(m.follower.CheckLastLine())
		m.follower.Close()
		m.startFollower()
		m.unverifiedTick = 0
	},
}

var faultActions = map[string]func(m *logModel){
	"crash within a line": func(m *logModel) {
		if m.isRunning {
			line := m.createEvent()
			m.writeLog(line[:1+m.random.IntN(len(line)-2)])
			m.closeWriter()
			m.isRunning = false
		}
	},
	"copytruncate": func(m *logModel) {
		if len(m.readEventLines(m.path)) > 0 {
			assert.RequireNoError(m.T, os.Truncate(m.path, 0))
			m.pendingSteps = []func(){func() {}}
		}
	},
	"overwrite": func(m *logModel) {
		if m.stopWriter(); m.firstLinePoll > 0 && m.firstLinePoll <= m.pollIndex && len(m.readEventLines(m.path)) > 0 && m.heartbeatKind == "none" {
			assert.RequireNoError(m.T, os.WriteFile(m.path, []byte(m.createEvent()+m.createEvent()), 0o600))
		}
	},
	"overwrite in place": func(m *logModel) {
		if m.stopWriter(); m.heartbeatKind != "none" || len(m.readEventLines(m.path)) < 2 {
			return
		}
		m.runPoll() // Growth in the same poll would hide equal bytes.
		m.writeAtStart("", m.createEvent())
	},
	"filter": func(m *logModel) { m.replaceWithCopy(true) },
	"edit":   func(m *logModel) { m.replaceWithCopy(false) },
	"save what an editor has loaded": func(m *logModel) {
		if m.stopWriter(); len(m.loadedLines) > 0 {
			m.renameLog()
			m.appendOnce(strings.Join(m.loadedLines[m.random.IntN(len(m.loadedLines)):], ""))
		}
	},
	"move a copy in": func(m *logModel) {
		assert.RequireNoError(m.T, errors.Join(os.WriteFile(m.path+".new", []byte(strings.Join(m.readEventLines(m.path), "")), 0o600), os.Rename(m.path+".new", m.path)))
		m.closeWriter()
	},
	"rotate out of the directory": func(m *logModel) {
		if os.Rename(m.path, filepath.Join(m.TempDir(), "old")) == nil {
			m.closeWriter()
			m.firstLinePoll = 0
		}
	},
}

// numberedFaultActions are those that only numbered heartbeats show.
var numberedFaultActions = map[string]func(m *logModel){
	"crash with a buffer": func(m *logModel) {
		if m.isRunning {
			m.createEvent()
			m.closeWriter()
			m.isRunning = false
		}
	},
	"fail a write": func(m *logModel) {
		if m.isRunning {
			m.createEvent()
		}
	},
	"append old lines": func(m *logModel) {
		if data, err := os.ReadFile(m.path); err == nil {
			m.appendOnce(string(data[bytes.LastIndexByte(data[:m.random.IntN(len(data)+1)], '\n')+1:]))
		}
	},
}

func (m *logModel) runAction(actions map[string]func(*logModel)) {
	name := slices.Sorted(maps.Keys(actions))[m.random.IntN(len(actions))]
	m.trace = append(m.trace, fmt.Sprintf("%d: %s", m.pollIndex, name))
	actions[name](m)
}

// runStep is what happens between two polls.
func (m *logModel) runStep(hasFaults bool) {
	if m.pendingText != "" {
		m.writeLog(m.pendingText)
		m.pendingText = ""
	}
	if m.isRunning && m.pollIndex%modelTickPollCount == 3 {
		m.writeHeartbeat(false)
	}
	for range m.random.IntN(maxStepEventCount + 1) {
		if m.isRunning {
			m.writeLog(m.createEvent())
		}
	}
	switch choice := m.random.IntN(100); {
	case len(m.pendingSteps) > 0:
		m.pendingSteps[0]()
		m.pendingSteps = m.pendingSteps[1:]
	case choice < 25:
		m.runAction(healthyActions)
	case choice < 40:
		m.startWriter()
	case choice < 43 && hasFaults:
		m.hasFault, m.nextNumberedFaultPoll = true, m.pollIndex+2*modelTickPollCount
		m.runAction(faultActions)
	case choice < 46 && hasFaults && m.heartbeatKind == "numbered" && m.follower.HasHeartbeats() && m.pollIndex >= m.nextNumberedFaultPoll:
		m.hasFault, m.nextNumberedFaultPoll = true, m.pollIndex+2*modelTickPollCount
		m.runAction(numberedFaultActions)
	}
}

func runSchedule(t *testing.T, seed uint64, isCautious bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &logModel{
		testLog: &testLog{T: t, path: filepath.Join(t.TempDir(), "events.jsonl")}, random: random, isCautious: isCautious,
		heartbeatKind: []string{"none", "bare", "numbered"}[random.IntN(3)], isPerLine: random.IntN(2) == 0, isUniform: random.IntN(2) == 0,
		written: map[int64][]string{}, counted: map[int64][]string{}, isLost: map[int64]bool{}, isExcused: map[int64]bool{},
	}
	m.startFollower()
	defer func() { m.follower.Close() }()
	hasFaults := random.IntN(3) > 0
	for m.startWriter(); m.pollIndex < modelPollCount || m.pendingText != "" || len(m.pendingSteps) > 0 || m.mustKeepWriter(); m.runPoll() {
		m.runStep(hasFaults)
	}
	m.stopWriter()
	m.runPoll()
	m.recordLoss(m.follower.CheckLastLine())
	for tick := range m.getTick() + 1 {
		isExact := slices.Equal(slices.Sorted(slices.Values(m.written[tick])), slices.Sorted(slices.Values(m.counted[tick])))
		if (m.isLost[tick] && !m.hasFault && !m.isExcused[tick]) || (!m.isLost[tick] && !isExact) {
			t.Fatalf("seed %d (heartbeats %s, isPerLine %t, isUniform %t, isCautious %t): tick %d has %d of %d events, and isLost is %t:\n%s", seed,
				m.heartbeatKind, m.isPerLine, m.isUniform, isCautious, tick, len(m.counted[tick]), len(m.written[tick]), m.isLost[tick], strings.Join(m.trace, "\n"))
		}
	}
}

func TestRandomSchedulesAreExactOrLost(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		for _, isCautious := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) { runSchedule(t, seed, isCautious) })
		}
	}
}
