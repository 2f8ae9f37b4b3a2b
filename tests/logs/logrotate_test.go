package logs_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

const logrotatePath = "/usr/sbin/logrotate"

// runLogrotate makes the writer reopen the log in its postrotate script, as a signal would.
func (l *followedLog) runLogrotate(directives string) {
	configPath := filepath.Dir(l.path) + "/logrotate.conf"
	config := fmt.Appendf(nil, "%q {\ncreate\n%s\npostrotate\necho rotated; read -r reply; sleep 0.05\nendscript\n}\n", l.path, directives)
	if err := os.WriteFile(configPath, config, 0o600); err != nil {
		l.Error(err)
	}
	command := exec.Command(logrotatePath, "--state", configPath+".state", configPath)
	replies, err := command.StdinPipe()
	if err != nil {
		l.Error(err)
		return
	}
	command.Stdout = reopeningWriter{l.writer, replies}
	command.Stderr = l.Output()
	if err := command.Run(); err != nil {
		l.Errorf("logrotate: %v", err)
	}
}

// reopeningWriter answers the postrotate script, which waits for that.
type reopeningWriter struct {
	*client.Client
	replies io.Writer
}

func (w reopeningWriter) Write(data []byte) (int, error) {
	w.ReopenLog()
	return w.replies.Write(data)
}

// waitForFollower returns once the follower has the log open, and no rotated file, which the next rotation may destroy.
func (l *followedLog) waitForFollower() {
	assert.RequireNoError(l.T, harness.WaitUntil(waitTimeout, "the receipt of the rotated files", func() bool {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", l.follower.Process.Pid))
		var paths []string
		for _, descriptor := range descriptors {
			if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, filepath.Dir(l.path)+"/") {
				paths = append(paths, path)
			}
		}
		return slices.Equal(paths, []string{l.path})
	}))
}

func TestLogrotateAndKilledFollowersKeepRelaysInTheirRound(t *testing.T) {
	requireTool(t, logrotatePath)
	setups := []struct {
		directives                string
		killsFollower, isIncluded bool
	}{
		{"rotate 3", true, true},
		{"rotate 9\ndateext\ndateformat -%Y%m%d-%s", true, true},
		{"rotate 3\ncompress\ndelaycompress", true, true},
		{"rotate 3\ncompress", true, true},
		{"rotate 0", false, true},
		{"rotate 1\nshred", false, true},
		{"rotate 3\ncompress\nshred", false, true},
		{"rotate 3\ncopytruncate", false, false},
	}
	network := newNetwork(t, len(setups), true)
	logs := startLogs(t, network)
	round := startNetwork(t, network)
	for offset := 1300 * time.Millisecond; offset < roundDuration-time.Second; offset += 2700 * time.Millisecond {
		time.Sleep(time.Until(round.Start.Add(offset)))
		for index, setup := range setups {
			logs[index].waitForFollower()
			logs[index].writeEvents(3000)
			if logs[index].runLogrotate("size 1\n" + setup.directives); setup.killsFollower {
				logs[index].replaceFollower()
			}
		}
	}
	for index, setup := range setups {
		logs[index].expectOutcome(setup.directives, round, setup.isIncluded)
	}
}

func TestRotationBySizeAtAMillionLinesASecond(t *testing.T) {
	harness.RequireLongTests(t)
	const stepDuration, stepEventCount, stepCount = 10 * time.Millisecond, 10_000, 450
	setups := []string{"size 10M\nrotate 30", "size 10M\nrotate 30\ncompress"}
	network := newNetwork(t, 6, true)
	logs := startLogs(t, network)
	round := startNetwork(t, network)
	for index, directives := range setups {
		l := logs[index]
		start := round.Start.Add(time.Second + time.Duration(index)*stepCount*stepDuration)
		time.Sleep(time.Until(start))
		var rotations sync.WaitGroup
		rotations.Go(func() {
			for ; time.Since(start) < stepCount*stepDuration; time.Sleep(50 * time.Millisecond) {
				l.runLogrotate(directives)
			}
		})
		for step := range stepCount {
			time.Sleep(time.Until(start.Add(time.Duration(step) * stepDuration)))
			if l.writeEvents(stepEventCount); step == stepCount/2 {
				l.replaceFollower()
			}
		}
		rotations.Wait()
		rotated, err := filepath.Glob(l.path + ".*")
		if t.Logf("%q: %d rotations, and %d lines in %v", directives, len(rotated), stepCount*stepEventCount, time.Since(start)); len(rotated) < 2 {
			t.Errorf("the rotated files are %q, with the error %v", rotated, err)
		}
	}
	for index, directives := range setups {
		logs[index].expectOutcome(directives, round, true)
	}
}
