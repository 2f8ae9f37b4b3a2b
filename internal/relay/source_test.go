package relay_test

import (
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestEndedSourcesDoNotFillSourceLimit(t *testing.T) {
	const sourceLimit = 16384
	f := newFixture(t, relay.BatchMode)
	for index := range sourceLimit {
		f.connectSource(formatHello(strconv.Itoa(index), -11) + formatTicks(-10, -10, 0) + goodbye).Close()
	}
	requireOutput(t, f.connectSource(prologue), "limit of 16384 sources", true)
	f.advanceTo(-5)
	requireOutput(t, f.connectSource(prologue), "welcome", false)
}

func TestSourceLimitCostsOnlyItsRound(t *testing.T) {
	const sourceLimit = 16384
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	f.advanceTo(1)
	for index := range sourceLimit - 1 {
		hello := tick.Hello{Version: tick.Version, Source: strconv.Itoa(index), Start: startTick + 1, Acknowledged: startTick, Batch: true}
		f.connectSource(formatLine(hello) + formatTicks(1, 1, 0) + goodbye).Close()
	}
	f.advanceTo(5)
	f.sendBatch(1)
	f.advanceTo(8)
	f.startDaemon()
	f.advanceTo(10)
	f.requireHealth("limit of 16384", node.RoundIncomplete)
	f.requireCounts(noReport, 60)
}

func TestDaemonWithoutAFreeConnectionCostsItsRound(t *testing.T) {
	const sessionLimit = 64
	f := newDescribedFixture(t, relay.BatchMode)
	for range sessionLimit {
		f.startDaemon().hello.Batch = true
	}
	f.advanceTo(20)
	f.startDaemon()
	f.advanceTo(21)
	f.requireHealth("will not count", node.RoundIncomplete)
	f.requireCounts(noReport)
}
