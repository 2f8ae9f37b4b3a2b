package relay_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestByeOfAnOpenBatchAgreesWithTheReportAfterAnotherRecordIsRemoved(t *testing.T) {
	f, directory := newFixtureWithRunDirectory(t, relay.BatchMode)
	f.advanceTo(10)
	hello := tick.Hello{Version: tick.Version, Source: "pipe", Batch: true, Start: startTick + 10, Acknowledged: startTick + 9}
	session := f.connectSource(formatLine(hello) + formatTicks(10, 10, 7))
	output := readOutput(session)
	record := f.createBatchRecord(directory, "failed")
	f.abandonBatch(record)
	f.advanceTo(13)
	sendChunks(session, formatTicks(11, 12, 0), 1)
	output += readOutput(session)
	assert.RequireNoError(t, os.Remove(record.Name()))
	f.advanceTo(16)
	sendChunks(session, formatTicks(13, 16, 0)+goodbye, 1)
	output += readOutput(session)
	f.requireCounts(7)
	var violation error
	if strings.Contains(output, `"counted":false`) {
		violation = fmt.Errorf("the report has all 7 events, but output is %q", output)
	}
	knownissue.ExpectFailure(t, "repetition-fails-counted-batch", violation)
}
