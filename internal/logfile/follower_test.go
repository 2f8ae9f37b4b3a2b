package logfile

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// testLog is a followed log.
type testLog struct {
	*testing.T
	path     string
	follower *Follower
	lines    []string
	tick     int64
}

func openTestLog(t *testing.T, contents string) *testLog {
	l := &testLog{T: t, path: filepath.Join(t.TempDir(), "events.jsonl")}
	if contents != "" {
		l.appendText("", contents)
	}
	var err error
	l.follower, err = Open(l.path, func(line []byte) { l.lines = append(l.lines, string(line)) })
	assert.RequireNoError(t, err)
	t.Cleanup(l.follower.Close)
	return l
}

// openWriter opens the log's path plus suffix for appending.
func (l *testLog) openWriter(suffix string) *os.File {
	file, err := os.OpenFile(l.path+suffix, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	assert.RequireNoError(l.T, err)
	l.Cleanup(func() { file.Close() })
	return file
}

func (l *testLog) writeText(file *os.File, text string) {
	_, err := file.WriteString(text)
	assert.RequireNoError(l.T, err)
}

func (l *testLog) appendText(suffix, text string) { l.writeText(l.openWriter(suffix), text) }

func (l *testLog) renameFile(oldSuffix, newSuffix string) {
	assert.RequireNoError(l.T, os.Rename(l.path+oldSuffix, l.path+newSuffix))
}

// poll files the lines under the number of the poll.
func (l *testLog) poll() error {
	l.tick++
	_, err := l.follower.Poll(l.tick)
	return err
}

func (l *testLog) expectUnverified(expected int64) {
	l.Helper()
	if actual := l.follower.GetFirstUnverifiedTick(); actual != expected {
		l.Fatalf("the first unverified tick is %d, expected %d", actual, expected)
	}
}

func (l *testLog) expectPoll(expectedErr error, expected ...string) {
	l.Helper()
	l.lines = nil
	if err := l.poll(); !errors.Is(err, expectedErr) || !slices.Equal(l.lines, expected) {
		l.Fatalf("lines are %.100q with error %v, expected %.100q with %v", l.lines, err, expected, expectedErr)
	}
}

func TestFollowerStartsAtTheNextWholeLine(t *testing.T) {
	l := openTestLog(t, "{old}\n{half")
	l.expectPoll(nil)
	l.appendText("", "}\n{1}\r\n{2")
	l.expectPoll(ErrLinesLost, "{1}")
	l.appendText("", "}\n")
	l.expectPoll(nil, "{2}")
}

func TestFollowerReadsNewLogFromItsStart(t *testing.T) {
	l := openTestLog(t, "")
	l.expectPoll(nil)
	expected := slices.Repeat([]string{"{" + strings.Repeat("x", 1000) + "}"}, 1000)
	l.appendText("", strings.Join(expected, "\n")+"\n")
	l.expectPoll(nil, expected...)
}

func TestRenameRotationLosesAndRepeatsNoLine(t *testing.T) {
	l := openTestLog(t, "{old}\n")
	writer := l.openWriter("")
	for index := range 2 * maxOpenFileCount {
		l.writeText(writer, "{before}\n{spl")
		l.renameFile("", fmt.Sprint(".", index))
		l.appendText(fmt.Sprint(".", index, ".gz"), "\x1f\x8b")
		l.expectPoll(nil, "{before}")
		successor := l.openWriter("")
		l.writeText(successor, "{new}\n")
		l.expectPoll(nil, "{new}")
		assert.RequireNoError(t, os.Remove(l.path+fmt.Sprint(".", index)))
		l.writeText(writer, "it}\n{late}\n")
		l.expectPoll(nil, "{split}", "{late}")
		writer = successor
	}
	if count := len(l.follower.files); count > maxOpenFileCount {
		t.Errorf("%d files are open", count)
	}
}

func TestRotationThatIsUndoneRepeatsNoLine(t *testing.T) {
	l := openTestLog(t, "{old}\n")
	l.renameFile("", ".1")
	l.appendText("", "{1}\n")
	l.expectPoll(nil, "{1}")
	l.renameFile(".1", "")
	l.appendText("", "{2}\n")
	l.expectPoll(nil, "{2}")
}

func TestDeletedFileIsClosedOnceItsWriterHasMoved(t *testing.T) {
	l := openTestLog(t, "{old}\n")
	l.appendText("", "{1}\n")
	assert.RequireNoError(t, os.Remove(l.path))
	l.expectPoll(nil, "{1}")
	l.appendText("", "")
	l.follower.files[0].lastDataAt = time.Now().Add(-2 * deletedFileTimeout)
	l.expectPoll(nil)
	unusedCount := len(l.follower.files)
	l.appendText("", "{2}\n")
	l.expectPoll(nil, "{2}")
	if unusedCount != 2 || len(l.follower.files) != 1 {
		t.Errorf("%d and then %d files are open, expected 2 and 1", unusedCount, len(l.follower.files))
	}
}

func TestUncertainLinesAreReportedLostAndNeverRepeated(t *testing.T) {
	for name, change := range map[string]func(l *testLog){
		"copytruncate": func(l *testLog) { assert.RequireNoError(t, os.Truncate(l.path, 0)) },
		"truncation and growth": func(l *testLog) {
			assert.RequireNoError(t, os.WriteFile(l.path, []byte(strings.Repeat("{other}\n", 100)), 0o600))
		},
		"writer without O_APPEND": func(l *testLog) {
			assert.RequireNoError(t, errors.Join(os.Truncate(l.path, 0), os.Truncate(l.path, int64(len("{old}\n")))))
			l.appendText("", "{other}\n")
		},
		"edited copy": func(l *testLog) {
			l.appendText(".new", "{old}\n")
			l.renameFile(".new", "")
		},
		"restored file": func(l *testLog) {
			l.renameFile("", ".1")
			l.appendText("", "{older}\n")
			assert.RequireNoError(t, os.Chtimes(l.path, time.Time{}, time.Now().Add(-time.Hour)))
		},
		"two rotations": func(l *testLog) {
			l.renameFile("", ".2")
			l.appendText("", "{unread}\n")
			assert.RequireNoError(t, os.Rename(l.path, filepath.Join(t.TempDir(), "old.jsonl")))
			l.appendText("", "")
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := openTestLog(t, "{old}\n")
			change(l)
			l.expectPoll(ErrLinesLost)
			l.appendText("", "{next}\n")
			l.expectPoll(nil, "{next}")
		})
	}
}

// The lock belongs to a process, so the test repeats itself in a second one.
func TestSecondProcessCannotFollowTheSameLog(t *testing.T) {
	const pathVariable = "LOGFILE_TEST_PATH"
	if path := os.Getenv(pathVariable); path != "" {
		_, err := Open(path, nil)
		assert.RequireNoError(t, err)
		return
	}
	l := openTestLog(t, "{old}\n")
	l.renameFile("", ".1")
	l.appendText("", "")
	l.expectPoll(nil)
	for suffix, isLocked := range map[string]bool{"": true, "-other": false} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), pathVariable+"="+l.path+suffix)
		if output, err := command.CombinedOutput(); (err != nil) != isLocked || strings.Contains(string(output), "already follows") != isLocked {
			t.Errorf("suffix %q: error %v with output %q", suffix, err, output)
		}
	}
}

func TestSplitterGivesTheSameLinesForEveryReadSize(t *testing.T) {
	long := "{}" + strings.Repeat(" ", maxLineBytes) + "x"
	input, expected := []byte("\ufeff{1}\r\n\n"+long+"\n{2} \n{3}"), []string{"{1}", "", long[:maxLineBytes], "{2}", "{3}"}
	for _, size := range []int{1, 2, 1000, maxLineBytes} {
		var lines []string
		splitter := Splitter{HandleLine: func(line []byte) { lines = append(lines, string(line)) }}
		for data := range slices.Chunk(input, size) {
			splitter.Split(data)
		}
		splitter.Flush()
		if !slices.Equal(lines, expected) || slices.Max(splitter.partial[:maxLineBytes]) != 0 {
			t.Errorf("size %d: lines are %.10q, or the buffer is not zeroed", size, lines)
		}
	}
}
