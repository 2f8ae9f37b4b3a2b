package installed_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

func TestWithdrawalPrevailsOverAConcurrentApprovalWithAnyClock(t *testing.T) {
	now := time.Now()
	clocks := []time.Time{time.Unix(0, 0), now.Add(-2 * time.Hour), now.Add(-time.Hour), now, now.Add(time.Hour)}
	for _, approvedAt := range clocks {
		for _, withdrawnAt := range clocks {
			stopped, running := configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 1)
			running.NodeIndex = 1
			useRoster(t, running, 12)
			approveRoster(t, stopped, 13, approvedAt)
			approveRoster(t, running, 12, withdrawnAt)
			installedtest.CopyFromSibling(t, stopped, running)
			installedtest.CopyFromSibling(t, running, stopped)
			expectRosters(t, stopped, 12)
			expectRosters(t, running, 12)

			approveRoster(t, stopped, 13, approvedAt)
			installedtest.CopyFromSibling(t, running, stopped)
			expectRosters(t, running, 12, 13)
		}
	}
}

func TestRepetitionDoesNotOverrideAWithdrawalFromTheFuture(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	sibling := configtest.NewNode(t, config.Keeper, 1)
	now := time.Now()
	useRoster(t, cfg, 12)
	approveRoster(t, cfg, 13, now.Add(-time.Hour))
	installedtest.CopyFromSibling(t, sibling, cfg)
	approveRoster(t, cfg, 12, now.Add(time.Hour))
	approveRoster(t, sibling, 13, now.Add(-time.Minute))
	installedtest.CopyFromSibling(t, cfg, sibling)
	expectRosters(t, cfg, 12)
}

// createReleasedNode returns a node of v0.2.0 with an approval for each letter. The letter a stands for 12 relays.
func createReleasedNode(t *testing.T, letters string, revision int64) *config.Config {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	for index, letter := range letters {
		path := fmt.Sprintf("%s/%06d-roster.csv", cfg.ApprovedDirectory, index)
		if index == 0 {
			path = cfg.Roster
		}
		configtest.WriteFile(t, path, configtest.FormatRoster(12+int(letter-'a')))
	}
	if revision > 0 {
		configtest.WriteFile(t, cfg.ApprovedDirectory+"/.revision-roster.csv", fmt.Sprintln(revision))
	}
	return cfg
}

func TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal(t *testing.T) {
	const revision = 1_700_000_000_000
	for _, test := range []struct {
		own, other string
		expected   []int
	}{
		{"ab", "abac", []int{12, 14}}, {"ab", "ab", []int{12, 13}}, {"ab", "a", []int{12, 13}}, {"aba", "ab", []int{12}}, {"ab", "aba", []int{12}},
		{"bcb", "abc", []int{13}}, {"ab", "aab", []int{12, 13}}, {"abab", "ababa", []int{12}}, {"aba", "abab", []int{13}},
		{"a", "abc", []int{12, 13, 14}}, {"abc", "bcd", []int{12, 13, 14, 15}},
	} {
		// A backup has no revision, and a wrong clock gives any.
		for _, ownRevision := range []int64{0, revision - 1000, revision + 1000} {
			cfg := createReleasedNode(t, test.own, ownRevision)
			installedtest.CopyFromSibling(t, cfg, createReleasedNode(t, test.other, revision))
			if actual := listRosterSizes(t, cfg); !slices.Equal(slices.Sorted(slices.Values(actual)), test.expected) {
				t.Errorf("%q with revision %d and %q approve %v, expected %v", test.own, ownRevision, test.other, actual, test.expected)
			}
		}
	}
}
