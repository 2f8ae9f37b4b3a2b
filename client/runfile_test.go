package client

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
)

// runScriptWithoutWelcome calls body with a client that has a run directory, and whose Open has timed out on its first connection.
func runScriptWithoutWelcome(t *testing.T, options Options, body func(*script)) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	assert.RequireNoError(t, runfile.FindDirectory(socketPath).Create(-1))
	synctest.Test(t, func(t *testing.T) {
		s := &script{T: t}
		options.Dial, options.OnOutage = s.dial, func(string) {}
		var err error
		s.client, err = Open(socketPath, options)
		assert.RequireNoError(t, err)
		defer s.client.Abort()
		body(s)
	})
}

func (s *script) expectRunCount(expected int) {
	s.Helper()
	if runs, err := s.client.runDirectory.ListRuns(); err != nil || len(runs) != expected {
		s.Fatalf("runs are %+v with error %v, expected %d", runs, err, expected)
	}
}

func TestOpenWithoutAWelcomeLeavesARunFile(t *testing.T) {
	for name, test := range map[string]struct {
		options       Options
		expectedCount int
	}{
		"daemon":        {Options{}, 1},
		"short timeout": {Options{ConnectTimeout: 10 * time.Millisecond}, 1},
		"pipe":          {Options{MaxLag: 2 * time.Second}, 1},
		"follower":      {Options{MaxLag: 2 * time.Second, Batch: true}, 1},
		"batch job":     {Options{Batch: true}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutWelcome(t, test.options, func(s *script) {
				s.expectRunCount(test.expectedCount)
				s.client.Abort()
				s.expectRunCount(test.expectedCount)
			})
		})
	}
}

func TestPipeForwarderHasARunFileWhileOpenWaits(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "events.sock")
	directory := runfile.FindDirectory(socketPath)
	assert.RequireNoError(t, directory.Create(-1))
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Millisecond, func() {
			if runs, err := directory.ListRuns(); err != nil || len(runs) != 1 {
				t.Errorf("runs are %+v with error %v, expected 1", runs, err)
			}
		})
		c, err := Open(socketPath, Options{MaxLag: 2 * time.Second, Dial: (&script{T: t}).dial, OnOutage: func(string) {}})
		assert.RequireNoError(t, err)
		c.Abort()
	})
}

func TestRunFileExistsOnlyWhileAConnectionHasNoWelcome(t *testing.T) {
	for name, reconnect := range map[string]func(*script){
		"same ID": func(s *script) { s.getConnection().Close() },
		"next ID": func(s *script) { s.client.EndCoverage() },
	} {
		t.Run(name, func(t *testing.T) {
			runScriptWithoutWelcome(t, Options{MaxLag: time.Hour}, func(s *script) {
				s.writeReply(tick.Welcome{Next: s.client.GetTick(), Counting: true})
				time.Sleep(time.Second)
				s.expectRunCount(0)
				reconnect(s)
				time.Sleep(time.Second)
				s.expectRunCount(1)
				s.writeReply(tick.Welcome{Next: s.client.GetTick(), Counting: true})
				s.expectRunCount(0)
			})
		})
	}
}
