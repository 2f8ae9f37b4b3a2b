package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web/webtest"
)

// The command reads the exports only after it has verified the result.
func TestAuditCombineFollowsAnEndorsedSuccessor(t *testing.T) {
	const successorStart protocol.RoundID = 1736121600 + 4*webtest.Day
	collector, networkPath, _ := publishSampleRounds(t)
	collector.AddGeneration("Kalvane", successorStart, 2)
	path := filepath.Join(t.TempDir(), "round")
	assert.RequireNoError(t, os.WriteFile(path, collector.Publish(t, successorStart, protocoltest.Outcome{}).Encoded, 0o600))
	checkCommandOutput(t, newAuditCombineCommand(), []string{"--network", networkPath, path, "absent.audit"}, "absent.audit")
}
