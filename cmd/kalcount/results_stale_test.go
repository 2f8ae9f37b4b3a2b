package main

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

func TestResultsWarnsOfAnOldLatestRoundInEveryFormat(t *testing.T) {
	const warning = "warning: The latest figures are old: their round ended 10 days ago, and this collector has no later result.\n"
	for age, expected := range map[protocol.RoundID]string{0: "", 11: warning} {
		collector, networkPath, _ := publishSampleRounds(t)
		collector.Publish(t, webtest.GetToday()-age*webtest.Day, protocoltest.Outcome{})
		for _, format := range []string{"table", "csv", "json"} {
			var output, diagnostics strings.Builder
			flags := resultsFlags{url: collector.StartServer(t), networkPath: networkPath, format: format}
			assert.RequireNoError(t, flags.printResults(t.Context(), &output, &diagnostics))
			if diagnostics.String() != expected || output.Len() == 0 {
				t.Errorf("%s: %d bytes of output and the diagnostics %q, expected %q", format, output.Len(), &diagnostics, expected)
			}
		}
	}
}
