package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// cluster runs the hosts of one workload on loopback.
type cluster struct {
	t                       *testing.T
	workloadPath, directory string
	hostCount, basePort     int
	// start is the time at which the enroll window of round 1 opens.
	start time.Time
	hosts sync.WaitGroup
}

func newCluster(t *testing.T, name string, hostCount int) *cluster {
	c := &cluster{t: t, workloadPath: "testdata/" + name + ".toml", directory: t.TempDir(), hostCount: hostCount}
	plan, err := workload.Load(c.workloadPath)
	assert.RequireNoError(t, err)
	var release func()
	c.basePort, release, err = layout.ReservePorts(plan.Network.Topology)
	assert.RequireNoError(t, err)
	t.Cleanup(release)
	schedule := plan.GetSchedule()
	start := time.Now().Add(10*time.Second + schedule.EnrollWindow + schedule.RoundDuration).Unix()
	c.start = time.Unix(start-start%int64(schedule.RoundDuration.Seconds()), 0).Add(-schedule.EnrollWindow)
	return c
}

func (c *cluster) getHostDirectory(index int) string {
	return filepath.Join(c.directory, fmt.Sprint("host-", index))
}

// runHost fails the test if the host fails before ctx ends.
func (c *cluster) runHost(ctx context.Context, index int) {
	output, err := executeCommand(ctx, "host", "--workload", c.workloadPath, "--output-dir", c.getHostDirectory(index),
		"--hosts", strings.Join(slices.Repeat([]string{layout.Loopback}, c.hostCount), ","), "--index", strconv.Itoa(index),
		"--base-port", strconv.Itoa(c.basePort), "--start", strconv.FormatInt(c.start.Unix(), 10))
	if err != nil && ctx.Err() == nil {
		c.t.Errorf("host %d: %v\n%s", index, err, output)
	}
}

// runHostUntil kills the host's processes at the given time from c.start.
func (c *cluster) runHostUntil(index int, offset time.Duration) {
	ctx, cancel := context.WithDeadline(c.t.Context(), c.start.Add(offset))
	defer cancel()
	c.runHost(ctx, index)
}

func (c *cluster) checkRecords(indexes ...int) error {
	arguments := []string{"check", "--workload", c.workloadPath, "--output-dir", c.directory}
	for _, index := range indexes {
		arguments = append(arguments, filepath.Join(c.getHostDirectory(index), "record.json"))
	}
	_, err := executeCommand(c.t.Context(), arguments...)
	return err
}

func TestHostsRunWithoutAControlChannel(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "small", 2)
	for index := range 2 {
		c.hosts.Go(func() { c.runHost(t.Context(), index) })
	}
	c.hosts.Wait()
	assert.RequireNoError(t, c.checkRecords(0, 1))
	checkSmallSummary(t, c.directory)
	assert.RequireError(t, c.checkRecords(0), "host 1 of 2 is missing")
}

func TestMachinesAreRestartedReplacedAndLost(t *testing.T) {
	t.Parallel()
	const lostTally, replacedKeeper, restartedKeeper, restartedRelays, relayHost = 0, 3, 7, 9, 10
	c := newCluster(t, "machines", relayHost+1)
	markerPath := filepath.Join(c.getHostDirectory(restartedKeeper), "network", "marker")
	for index := range c.hostCount {
		c.hosts.Go(func() {
			switch index {
			case lostTally:
				c.runHostUntil(index, 6*time.Second)
				return
			case replacedKeeper:
				c.runHostUntil(index, 6*time.Second)
				_ = os.RemoveAll(c.getHostDirectory(index))
			case restartedRelays:
				// Round 2 ends 20 s after c.start, and its deadline is 4 s later.
				c.runHostUntil(index, 23*time.Second)
			case restartedKeeper:
				c.runHostUntil(index, 18*time.Second)
				_ = os.WriteFile(markerPath, nil, 0o600)
			}
			c.runHost(t.Context(), index)
		})
	}
	c.hosts.Wait()
	assert.RequireNoError(t, c.checkRecords(workload.ListIndexes(c.hostCount)[1:]...))
	if summary := readSummary(t, c.directory); !slices.Equal(summary.LostHosts, []int{lostTally}) ||
		summary.Rounds[1].IncludedCount != 12 || summary.Rounds[1].ServingNodeCount != 8 {
		t.Errorf("summary is %+v, expected host 0 as lost, and 12 relays and 8 serving nodes in round 2", summary)
	}
	if _, err := os.Stat(markerPath); err != nil {
		t.Errorf("the restart did not keep the machine's files: %v", err)
	}
}
