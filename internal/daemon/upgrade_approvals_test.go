package daemon

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal(t *testing.T) {
	const kind, withdrawnCount = config.RosterKind, 13
	createNode := func(revision int64, relayCounts ...int) *config.Config {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		for index, relayCount := range relayCounts {
			configtest.WriteFile(t, fmt.Sprintf("%s/%06d-roster.csv", cfg.ApprovedDirectory, index+1), configtest.FormatRoster(relayCount))
		}
		configtest.WriteFile(t, cfg.GetRevisionPath(kind), fmt.Sprintln(revision))
		return cfg
	}
	stale, sibling := createNode(1_700_000_000_000, withdrawnCount), createNode(1_700_000_001_000, withdrawnCount, configtest.RelayCount, 14)
	offered, offerErr := describeSharedFiles(sibling)
	log, err := stale.LoadApprovalLog(kind)
	assert.RequireNoError(t, errors.Join(offerErr, err))
	for _, file := range listMissingApprovals(log, offered[string(kind)]) {
		text, err := readSharedFile(sibling, kind, file)
		assert.RequireNoError(t, errors.Join(err, stale.MergeApproval(kind, file.Version, text, nil)))
	}
	settings, err := stale.LoadSettings()
	assert.RequireNoError(t, err)
	var violation error
	for _, approved := range settings.Rosters {
		if len(approved.Content.Relays) == withdrawnCount {
			violation = errors.New("the node approves the roster that its sibling has withdrawn")
		}
	}
	knownissue.ExpectFailure(t, "upgraded-node-misses-withdrawal", violation)
}
