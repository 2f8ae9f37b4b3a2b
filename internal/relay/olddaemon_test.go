package relay_test

import (
	"bufio"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// The first daemon crashes in second -8, and the next one runs from then on.
func TestFramesBesideAnOrphanedDaemonDoNotCount(t *testing.T) {
	runWithOrphanUntil := func(endSecond float64, hasOrphan bool) func(*fixture, *daemon) {
		return func(f *fixture, first *daemon) {
			f.advanceTo(-8)
			first.kill()
			f.startDaemon()
			f.advanceTo(-5)
			f.stopRelay()
			f.advanceTo(endSecond)
			uptimes := map[string]int64{"another boot": 1 << 50}
			if hasOrphan {
				uptimes[f.getBootID()] = f.uptime.Milliseconds()
			}
			f.options.CheckOrphanedDaemons = func(string) map[string]int64 {
				f.requireUnlockedRelay()
				return uptimes
			}
			f.advanceTo(61)
			f.startRelay()
		}
	}
	runScenarios(t, map[string]scenario{
		"none":                   {runWithOrphanUntil(60.5, false), []int64{60}},
		"until before the round": {runWithOrphanUntil(-3, true), []int64{60}},
		"until within the round": {runWithOrphanUntil(0.5, true), []int64{noReport}},
		"until after the round":  {runWithOrphanUntil(60.5, true), []int64{noReport}},
	})
}

// A second producer of the source can start and be killed while the relay is paused, without a new run of the first.
func TestOrphanedDaemonsAreCheckedAgainAfterAPause(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	var checkCount atomic.Int64
	f.options.CheckOrphanedDaemons = func(string) map[string]int64 {
		checkCount.Add(1)
		return nil
	}
	f.restartCleanly()
	d := f.startDaemon(func(d *daemon) { d.isDisconnected = true })
	client, server := f.connectSockets()
	defer client.Close()
	go f.relay.ServeConnection(server)
	assert.RequireNoError(t, client.SetDeadline(time.Now().Add(20*time.Second)))
	replies := bufio.NewScanner(client)
	for index, expected := range []int64{1, 1, 2} {
		if index == 2 {
			f.pauseRelay(func() { f.advanceBy(3 * time.Second) })
		}
		d.writeHeartbeat()
		_, err := client.Write(d.log)
		assert.RequireNoError(t, err)
		d.log = nil
		ack := fmt.Sprintf(`"sequence":%d,`, d.writer.GetLatestHeartbeat().Sequence)
		for replies.Scan() && !strings.Contains(replies.Text(), ack) {
			continue
		}
		assert.RequireNoError(t, replies.Err())
		if actual := checkCount.Load(); actual != expected {
			t.Errorf("the relay has made %d checks after write %d, expected %d", actual, index, expected)
		}
	}
}
