package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestGapNamesTheCollectorThatWasDown(t *testing.T) {
	const reason = "keeper-1 did not answer this collector at some time in this gap"
	c, round := newExpiringCluster(t, 1)
	requireGapReason := func(expected string) {
		t.Helper()
		if rounds, _ := c.findNode("tally/0").ListRounds(); rounds[0].GapReason != expected {
			t.Fatalf("gap reason is %q, expected %q", rounds[0].GapReason, expected)
		}
	}
	c.runFor(time.Second)
	requireGapReason("")
	c.findNode("keeper-1/0").isDown = true
	c.runFor(3 * time.Second)
	c.findNode("keeper-1/0").isDown = false
	c.runFor(3 * time.Second)
	requireGapReason(reason)

	stopped := c.findNode("tally/0")
	restarted := c.startNode(c.peers.Generations[0].Tally, 0, stopped.settings, stopped.store)
	requireGapReason(reason)
	c.runFor(time.Second)
	requireGapReason("tally was not running and " + reason)

	next := c.peers.BuildRound(t, protocol.RoundID(round.Times.End))
	assert.RequireNoError(t, restarted.Merge(&protocol.Evidence{Round: next.ID, Descriptor: &next.Signed}))
	requireGapReason("")
}

func TestEachRoundOfAGapNamesOnlyTheCollectorsThatWereDownInIt(t *testing.T) {
	c, round := newExpiringCluster(t, 1)
	duration := round.Measurement.Schedule.RoundDuration
	origin := c.now.Truncate(duration).Add(duration)
	c.runFor(origin.Add(duration / 2).Sub(c.now))
	for _, name := range []string{"keeper-0/0", "keeper-1/0", "tally/0"} {
		stopped := c.findNode(name)
		stopped.isDown = true
		c.runFor(2 * duration)
		stopped.isDown = false
		if name == "tally/0" {
			c.startNode(c.peers.Generations[0].Tally, 0, stopped.settings, stopped.store)
		}
	}
	c.runFor(2 * duration)
	rounds, _ := c.findNode("tally/0").ListRounds()
	findIndex := func(start int64) int { return int(time.Unix(start, 0).Sub(origin) / duration) }
	var outages []string
	for _, outage := range *rounds[0].GapOutages {
		if reason := outage.FormatReason(); reason != "" {
			outages = append(outages, fmt.Sprintf("%d-%d %s", findIndex(outage.Start), findIndex(outage.End), reason))
		}
	}
	expected := []string{
		"0-2 keeper-0 did not answer this collector", "2-3 keeper-0, keeper-1 did not answer this collector",
		"3-4 keeper-1 did not answer this collector", "4-5 tally was not running and keeper-1 did not answer this collector",
		"5-7 tally was not running",
	}
	if !slices.Equal(outages, expected) {
		t.Errorf("outages are %q, expected %q", outages, expected)
	}
}

func TestStartWithTheClockAheadRecordsNoOutage(t *testing.T) {
	c, _ := newExpiringCluster(t, 1)
	c.runFor(time.Second)
	stopped := c.findNode("tally/0")
	c.now = c.now.Add(time.Hour)
	restarted := c.startNode(c.peers.Generations[0].Tally, 0, stopped.settings, stopped.store)
	c.now = c.now.Add(-time.Hour)
	c.runFor(2 * time.Second)
	rounds, _ := restarted.ListRounds()
	if outages := *rounds[0].GapOutages; outages[len(outages)-1].Start > c.now.Unix() || outages[len(outages)-1].End > c.now.Unix()+60 {
		t.Errorf("the outages are %+v, expected none after the present round, at %d", outages, c.now.Unix())
	}
}

func TestGapNamesThisCollectorAfterItsPause(t *testing.T) {
	c, round := newExpiringCluster(t, 1)
	c.runFor(time.Second)
	paused := c.findNode("keeper-0/0")
	paused.isDown = true
	c.runFor(2 * round.Measurement.Schedule.RoundDuration)
	paused.isDown = false
	c.runFor(3 * time.Second)
	rounds, _ := paused.ListRounds()
	assert.ExpectText(t, rounds[0].GapReason, "keeper-0 was not running")
}

// observedStore calls onWrite before each write.
type observedStore struct {
	node.Store
	onWrite func(name string)
}

func (s observedStore) Write(name string, data []byte) error {
	s.onWrite(name)
	return s.Store.Write(name, data)
}

// A reader that waited for the write would deadlock here, and the test would time out.
func TestStalledWriteOfAGapBlocksNoReader(t *testing.T) {
	c, _ := newExpiringCluster(t, 1)
	var tally *clusterNode
	readCount := 0
	tally = c.startNode(c.peers.Generations[0].Tally, 0, c.peers.BuildSettings(), observedStore{c.findNode("tally/0").store, func(name string) {
		if name == "gaps" && tally.Get(roundID) != nil {
			readCount++
		}
	}})
	if c.runFor(3 * time.Second); readCount == 0 {
		t.Error("the tally has written no gap")
	}
}
