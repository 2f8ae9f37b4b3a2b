package logfile

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// openTestLogAt follows followedPath, and writes to path.
func openTestLogAt(t *testing.T, path, followedPath string) *testLog {
	l := &testLog{T: t, path: path}
	var err error
	l.follower, err = Open(followedPath, func(line []byte) { l.lines = append(l.lines, string(line)) })
	assert.RequireNoError(t, err)
	t.Cleanup(l.follower.Close)
	return l
}

func (l *testLog) runShell(script string) {
	command := exec.CommandContext(l.Context(), "sh", "-ec", script)
	command.Dir = filepath.Dir(l.path)
	if output, err := command.CombinedOutput(); err != nil {
		l.Fatalf("%s: %v: %s", script, err, output)
	}
}

func TestRotationsBetweenTwoPollsSkipNoFile(t *testing.T) {
	for _, isLink := range []bool{false, true} {
		path, followedPath := filepath.Join(t.TempDir(), "events.jsonl"), filepath.Join(t.TempDir(), "link.jsonl")
		assert.RequireNoError(t, os.Symlink(path, followedPath))
		if !isLink {
			followedPath = path
		}
		l := openTestLogAt(t, path, followedPath)
		var expected []string
		for index := range 3 * maxOpenFileCount {
			expected = append(expected, fmt.Sprintf("{%d}", index))
			writer := l.openWriter("")
			l.writeText(writer, expected[index]+"\n")
			assert.RequireNoError(t, errors.Join(writer.Close(), os.Rename(path, filepath.Join(filepath.Dir(path), fmt.Sprint("other-", index)))))
		}
		l.expectPoll(nil, expected...)
	}
}

func TestLogOfAnotherDaemonIsNoRotatedFile(t *testing.T) {
	l := openTestLog(t, "")
	for range 2 {
		l.appendText("0", `{"type":"other"}`+"\n")
		l.appendText("", "{1}\n")
		l.expectPoll(nil, "{1}")
		l.renameFile("0", "0.1")
		l.renameFile("", ".1")
	}
}

func TestConcurrentRotationLosesAndRepeatsNoLine(t *testing.T) {
	l := openTestLog(t, "")
	var expected []string
	for index := range 2000 {
		expected = append(expected, strconv.Itoa(index))
	}
	isDone := make(chan error, 1)
	go func() {
		var err error
		for _, line := range expected {
			err = errors.Join(err, os.WriteFile(l.path, []byte(line+"\n"), 0o600), os.Rename(l.path, l.path+"."+line))
		}
		isDone <- err
	}()
	hasLoss := false
	for isLast := false; !isLast; {
		isLast = len(isDone) > 0
		_, err := l.follower.Poll(1)
		hasLoss = hasLoss || errors.Is(err, ErrLinesLost)
		assert.RequireNoError(t, l.follower.recordLoss(err))
	}
	assert.RequireNoError(t, <-isDone)
	// A writer that never rests can keep the follower from opening a file under a known name.
	if !hasLoss && !slices.Equal(l.lines, expected) {
		t.Errorf("%d lines without a loss, expected %d in order", len(l.lines), len(expected))
	}
}

func TestCopyOfTheLogIsNotCountedAgain(t *testing.T) {
	for _, script := range []string{
		"cp events.jsonl new; mv events.jsonl old; mv new events.jsonl",
		"mv events.jsonl old; cp old events.jsonl",
		"text=$(cat events.jsonl); rm events.jsonl; echo \"$text\" > events.jsonl",
		"mkdir elsewhere; cp events.jsonl elsewhere; mv events.jsonl old; mv elsewhere/events.jsonl .",
	} {
		for _, isWriterRunning := range []bool{false, true} {
			l := openTestLog(t, "")
			writer := l.openWriter("")
			if l.writeText(writer, "{1}\n"); !isWriterRunning {
				assert.RequireNoError(t, writer.Close())
			}
			l.expectPoll(nil, "{1}")
			l.runShell(script)
			l.expectPoll(ErrLinesLost)
			l.appendText("", "{2}\n")
			l.expectPoll(nil, "{2}")
		}
	}
}

func TestRotationWithoutAnOldLogLosesNoLine(t *testing.T) {
	for _, script := range []string{
		"mv events.jsonl old; touch events.jsonl; rm old",
		"touch new; ln events.jsonl old; mv new events.jsonl; rm old",
	} {
		l := openTestLog(t, "{old}\n")
		l.appendText("", "{1}\n")
		l.runShell(script)
		l.appendText("", "{2}\n")
		l.expectPoll(nil, "{1}", "{2}")
	}
}

func TestShreddingLosesLinesOnlyBeforeTheWriterHasMoved(t *testing.T) {
	for hasMoved, expectedErr := range map[bool]error{true: nil, false: ErrLinesLost} {
		l := openTestLog(t, "{old}\n")
		l.renameFile("", ".1")
		l.appendText("", "")
		if hasMoved {
			l.appendText("", "{1}\n")
			l.expectPoll(nil, "{1}")
		}
		l.expectPoll(nil)
		assert.RequireNoError(t, os.WriteFile(l.path+".1", []byte(strings.Repeat("x\n", 100)), 0o600))
		l.expectPoll(expectedErr)
	}
}

func TestFollowerOutlastsItsDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "run", "daemon")
	path := filepath.Join(directory, "events.jsonl")
	l := openTestLogAt(t, path, path)
	for _, isAbsenceSeen := range []bool{true, false, true} {
		assert.RequireNoError(t, os.RemoveAll(directory))
		if isAbsenceSeen {
			l.expectPoll(nil)
		}
		assert.RequireNoError(t, os.MkdirAll(directory, 0o700))
		l.appendText("-state", `{"version":1}`)
		l.appendText("", "{1}\n")
		l.expectPoll(nil, "{1}")
		expectLocked(t, path, true)
	}
	assert.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	l.appendText("", `{"type":"unread"}`+"\n")
	assert.RequireNoError(t, os.Rename(path, filepath.Join(directory, "other")))
	l.expectPoll(ErrLinesLost)
}

func TestLinkMayMoveOnceBetweenTwoPolls(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	l := openTestLogAt(t, path, path)
	l.runShell("echo {1} > a; ln -sf a events.jsonl")
	l.expectPoll(nil, "{1}")
	l.runShell("echo {2} >> a; echo {3} > b; ln -sf b events.jsonl")
	l.expectPoll(nil, "{2}", "{3}")
	l.runShell("echo {4} > c; ln -sf c events.jsonl; touch d; ln -sf d events.jsonl")
	l.expectPoll(ErrLinesLost)
}

func TestRotationWithoutFileEventsIsALoss(t *testing.T) {
	l := openTestLog(t, "{old}\n")
	l.follower.watcher.removeWatch(l.follower.history.log.watchID)
	l.renameFile("", ".1")
	l.appendText("", "{1}\n")
	l.expectPoll(ErrLinesLost)
	l.appendText("", "{2}\n")
	l.expectPoll(nil, "{2}")
}

func TestOnlyALastingWriterIsReportedWhenItExits(t *testing.T) {
	for name, test := range map[string]struct {
		lastText, nextText string
		expectedErr        error
		expected           []string
	}{
		"idle":                    {},
		"busy":                    {"{}\n", "", nil, []string{"{}"}},
		"incomplete line":         {"{}\n{half", "", ErrLinesLost, []string{"{}"}},
		"restart":                 {"{}\n", "{}\n", nil, []string{"{}", "{}"}},
		"restart within its line": {"{half", "{}\n", ErrLinesLost, []string{"{half{}"}},
	} {
		t.Run(name, func(t *testing.T) {
			l, exitCount := openTestLog(t, ""), 0
			l.follower.HandleWriterExit = func() { exitCount++ }
			writer := l.openWriter("")
			for range 4 {
				lineWriter := l.openWriter("")
				l.writeText(writer, "{}\n")
				l.writeText(lineWriter, "{}\n")
				l.expectPoll(nil, "{}", "{}")
				assert.RequireNoError(t, lineWriter.Close())
				l.expectPoll(nil)
			}
			l.writeText(writer, test.lastText)
			assert.RequireNoError(t, writer.Close())
			if test.nextText != "" {
				l.appendText("", test.nextText)
			}
			l.follower.MaxLineDuration = -1
			if l.expectPoll(test.expectedErr, test.expected...); exitCount != 1 {
				t.Errorf("exitCount is %d, expected 1", exitCount)
			}
		})
	}
}

func TestWriterThatReopensItsLogHasNotExited(t *testing.T) {
	l, exitCount := openTestLog(t, ""), 0
	l.follower.HandleWriterExit = func() { exitCount++ }
	writer := l.openWriter("")
	for _, isRestart := range []bool{false, true} {
		for range 3 {
			l.expectPoll(nil)
		}
		assert.RequireNoError(t, writer.Close())
		if isRestart {
			l.follower.Wait(maxReopenDuration)
			time.Sleep(2 * maxReopenDuration)
		}
		writer = l.openWriter("")
		l.follower.Wait(time.Second)
		if l.expectPoll(nil); (exitCount > 0) != isRestart {
			t.Errorf("isRestart is %t and exitCount is %d", isRestart, exitCount)
		}
	}
}

func TestWriteInProgressIsNoLossWhenAnotherWriterCloses(t *testing.T) {
	l := openTestLog(t, "")
	writer := l.openWriter("")
	l.writeText(writer, "{ha")
	assert.RequireNoError(t, l.openWriter("").Close())
	l.expectPoll(nil)
	l.writeText(writer, "lf}\n")
	l.expectPoll(nil, "{half}")
}

func TestReopeningMayStraddleAPoll(t *testing.T) {
	// The fake clock stands still during system calls.
	synctest.Test(t, func(t *testing.T) {
		l, exitCount := openTestLog(t, "{old}\n"), 0
		l.follower.HandleWriterExit = func() { exitCount++ }
		writer := l.openWriter("")
		for range 3 {
			l.expectPoll(nil)
		}
		l.follower.Wait(0)
		assert.RequireNoError(t, writer.Close())
		l.expectPoll(nil)
		l.openWriter("")
		l.follower.Wait(0)
		time.Sleep(time.Second)
		if l.expectPoll(nil); exitCount != 0 {
			t.Errorf("exitCount is %d, expected 0", exitCount)
		}
	})
}

func TestRotatedFileIsInUseUntilItsWriterHasLeftIt(t *testing.T) {
	l := openTestLog(t, "")
	writer := l.openWriter("")
	l.writeText(writer, "{}\n")
	l.expectPoll(nil, "{}")
	isInUse := []bool{l.follower.HasRotatedFileInUse()}
	l.runShell("mv events.jsonl old; touch events.jsonl")
	l.expectPoll(nil)
	isInUse = append(isInUse, l.follower.HasRotatedFileInUse())
	assert.RequireNoError(t, writer.Close())
	l.expectPoll(nil)
	if isInUse = append(isInUse, l.follower.HasRotatedFileInUse()); !slices.Equal(isInUse, []bool{false, true, false}) {
		t.Errorf("HasRotatedFileInUse is %v before the rotation, after it, and after the close", isInUse)
	}
}

func TestChangeTimeIncludesTheLinksOfThePath(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	l := openTestLogAt(t, path, path)
	l.runShell("touch a; ln -s a events.jsonl; touch -h -d 2200-01-01 events.jsonl")
	l.expectPoll(nil)
	if changedAt := l.follower.GetChangeTime(); changedAt.Year() < 2199 {
		t.Errorf("the change time is %v, expected that of the link", changedAt)
	}
}

func TestFileThatAppearsDuringAPollIsNotTakenForCopied(t *testing.T) {
	l := openTestLog(t, "")
	l.runShell("echo {1} >> events.jsonl")
	// The poll has read the events before the file's creation.
	_, _, err := l.follower.openSuccessors()
	assert.RequireNoError(t, err)
	l.expectPoll(nil, "{1}")
	l.runShell("mv events.jsonl old; echo {2} >> events.jsonl")
	l.expectPoll(nil, "{2}")
}

func TestCopyFromElsewhereIsNotCountedAgain(t *testing.T) {
	for _, script := range []string{
		"mv events.jsonl ../backup; grep -v invalid ../backup > events.jsonl",
		"text=$(head -n 2 events.jsonl); mv events.jsonl old; echo \"$text\" > events.jsonl",
		"mv events.jsonl old; tail -n 1 old > events.jsonl",
		"mv events.jsonl old; sed 's/{}/{ }/' old > events.jsonl",
		"cd ..; cp -a logs new; mv logs old; mv new logs",
		"mv events.jsonl old; touch events.jsonl; cp old events.jsonl",
		"mkdir ../new; head -n 90 events.jsonl > ../new/events.jsonl; echo {1} >> ../new/events.jsonl; cd ..; mv logs old; mv new logs",
		"cp events.jsonl new; ln -sf logs/new ../link",
		"cp events.jsonl ../new; ln -sf new ../link",
	} {
		t.Run(script, func(t *testing.T) {
			directory := t.TempDir()
			assert.RequireNoError(t, errors.Join(os.Mkdir(directory+"/logs", 0o700), os.Symlink("logs/events.jsonl", directory+"/link")))
			l, expected := openTestLogAt(t, directory+"/logs/events.jsonl", directory+"/link"), slices.Repeat([]string{"{}"}, 100)
			writer := l.openWriter("")
			l.writeText(writer, strings.Join(expected, "\n")+"\n")
			l.expectPoll(nil, expected...)
			for range 2 {
				l.expectPoll(nil)
			}
			assert.RequireNoError(t, writer.Close())
			l.runShell(script)
			l.expectPoll(ErrLinesLost)
		})
	}
}

func TestSlowCopyIsALossWhenItEnds(t *testing.T) {
	l, backupPath := openTestLog(t, "{old}\n"), filepath.Join(t.TempDir(), "backup")
	assert.RequireNoError(t, os.Rename(l.path, backupPath))
	source, err := os.Open(backupPath)
	assert.RequireNoError(t, err)
	writer := l.openWriter("")
	for range 2 * maxCopyPollCount {
		l.writeText(writer, "{old}\n")
		l.expectPoll(nil, "{old}")
	}
	assert.RequireNoError(t, errors.Join(writer.Close(), source.Close()))
	l.expectPoll(ErrLinesLost)
}

func TestLinkMayMoveToAFileThatWasCreatedEarlier(t *testing.T) {
	path := filepath.Join(t.TempDir(), "events.jsonl")
	l := openTestLogAt(t, path, path)
	l.runShell("touch a b; ln -s a events.jsonl")
	for range 2 * maxCopyPollCount {
		l.expectPoll(nil)
	}
	time.Sleep(timestampTolerance) // No call sets a creation time.
	l.expectPoll(nil)
	l.runShell("ln -sf b events.jsonl; echo {1} >> b")
	l.expectPoll(nil, "{1}")
}

// expectLocked follows path in a second process, because a lock belongs to a process.
func expectLocked(t *testing.T, path string, isLocked bool) {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSecondProcessCannotFollowTheSameLog$")
	command.Env = append(os.Environ(), "LOGFILE_TEST_PATH="+path)
	if output, _ := command.CombinedOutput(); strings.Contains(string(output), "already follows") != isLocked {
		t.Errorf("%s: output is %q, expected isLocked %t", path, output, isLocked)
	}
}

func TestSecondProcessCannotFollowAnotherNameOfTheLog(t *testing.T) {
	l, directory := openTestLog(t, ""), t.TempDir()
	for _, link := range []string{l.path + "-link", filepath.Join(directory, "link")} {
		assert.RequireNoError(t, os.Symlink(l.path, link))
		expectLocked(t, link, true)
	}
	l.appendText("", "")
	l.expectPoll(nil)
	assert.RequireNoError(t, os.Link(l.path, l.path+"-hard"))
	expectLocked(t, l.path+"-hard", true)
}

func TestWholeObjectNeedsNoNewline(t *testing.T) {
	l := openTestLog(t, "")
	l.appendText("", `{"a":{}`)
	l.expectPoll(nil)
	l.appendText("", `}`)
	l.expectPoll(nil, `{"a":{}}`)
	assert.RequireNoError(t, l.follower.CheckLastLine())
	l.appendText("", `{"b"`)
	l.expectPoll(nil)
	if err := l.follower.CheckLastLine(); !errors.Is(err, ErrLinesLost) {
		t.Errorf("error is %v, expected %v", err, ErrLinesLost)
	}
}
