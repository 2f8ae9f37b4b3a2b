package daemon

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/status"
)

func TestNodesMergeTheCommandsThatTheyHaveMissed(t *testing.T) {
	const firstAddress, secondAddress = "127.0.0.2:0", "127.0.0.10:1"
	type command struct{ nodeIndex, relayCount int }
	for name, test := range map[string]struct {
		commands       []command
		expectedCounts []int
	}{
		"two approvals":                  {[]command{{0, 13}, {1, 14}}, []int{12, 13, 14}},
		"withdrawal at the other node":   {[]command{{0, 13}, {1, 12}}, []int{12}},
		"only one node has a withdrawal": {[]command{{0, 13}, {1, 13}, {0, 14}, {1, 14}, {0, 13}}, []int{12, 13}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, directory := configtest.NewNode(t, config.Keeper, 1), t.TempDir()
			assert.RequireNoError(t, admin.AddNode(io.Discard, first, admin.NodeOptions{Directory: directory + "/second", Address: secondAddress, Listeners: anyPortListeners}))
			second, err := config.Load(filepath.Join(directory, "second", config.FileName))
			assert.RequireNoError(t, err)
			nodes := []*config.Config{first, second}
			for _, c := range test.commands {
				path := configtest.WriteFile(t, directory+"/roster.csv", configtest.FormatRoster(c.relayCount))
				assert.RequireNoError(t, admin.Approve(io.Discard, nodes[c.nodeIndex], path, false))
			}
			var expected []string
			for _, relayCount := range test.expectedCounts {
				relays, err := roster.Parse("roster.csv", []byte(configtest.FormatRoster(relayCount)))
				assert.RequireNoError(t, err)
				expected = append(expected, relays.ComputeDigest().String())
			}
			var siblings siblingNetwork
			siblings.startNode(t, first, firstAddress)
			siblings.startNode(t, second, secondAddress)
			for _, cfg := range nodes {
				waitForReport(t, cfg, func(report *status.Report) bool { return slices.Equal(report.Rosters, expected) })
			}
		})
	}
}

var anyPortListeners = admin.Listeners{Listen: "127.0.0.1:0", HTTPListen: "127.0.0.1:0"}

func TestBackupWithoutARevisionCopiesOnlyFromALaterSibling(t *testing.T) {
	// Each letter is an approval by an earlier release.
	createNode := func(letters string) *config.Config {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		for index, letter := range letters {
			path := fmt.Sprintf("%s/%06d-roster.csv", cfg.ApprovedDirectory, index)
			if index == 0 {
				path = cfg.Roster
			}
			configtest.WriteFile(t, path, configtest.FormatRoster(12+int(letter-'a')))
		}
		return cfg
	}
	for _, test := range []struct {
		own, other    string
		expectedCount int
	}{
		{"ab", "ab", 0}, {"ab", "a", 0}, {"aba", "ab", 0}, {"bcb", "abc", 0}, {"ab", "aab", 0},
		{"ab", "aba", 1}, {"ab", "ba", 1}, {"abab", "ababa", 1}, {"a", "abc", 1}, {"abc", "bcd", 1}, {"a", "b", 1},
	} {
		restored, sibling := createNode(test.own), createNode(test.other)
		configtest.WriteFile(t, sibling.GetRevisionPath(config.RosterKind), "1700000000000\n")
		offered, offerErr := describeSharedFiles(sibling)
		log, err := restored.LoadApprovalLog(config.RosterKind)
		assert.RequireNoError(t, errors.Join(offerErr, err))
		if missing := listMissingApprovals(log, offered[string(config.RosterKind)]); len(missing) != test.expectedCount {
			t.Errorf("%q copies %d approvals of %q, expected %d", test.own, len(missing), test.other, test.expectedCount)
		}
	}
}

func TestNodeKeepsAnEndorsedSuccessorThatASiblingsLaterFileLacks(t *testing.T) {
	cfg, chain := configtest.NewNode(t, config.Tally, 0), configtest.NewChain()
	previousText := []byte(configtest.ReadFile(t, cfg.Network))
	successor := *chain[0]
	successor.Start, successor.Previous = time.Now().AddDate(1, 0, 0).Unix(), chain[0].ComputeDigest()
	for keyNumber := range chain[0].ListCollectors() {
		successor.Endorsements = append(successor.Endorsements, successor.Endorse(configtest.NewKey(keyNumber)))
	}
	assert.RequireNoError(t, config.WriteNetwork(cfg.Network, append(chain, &successor)))
	assert.RequireNoError(t, cfg.WithLock(func() error { return installNetworkFile(cfg, previousText, 7) }))
	files, err := describeSharedFiles(cfg)
	assert.RequireNoError(t, err)
	if offered := files[string(config.NetworkKind)][0]; offered.Digest != successor.ComputeDigest() || offered.Version <= 7 {
		t.Errorf("the node offers %+v, expected the successor with a revision above 7", offered)
	}
}

// The nodes have seen different subsets of the commands, and prune different approvals.
func TestRandomLogsConvergeAndStopCopying(t *testing.T) {
	const kind = config.RosterKind
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes := []*config.Config{configtest.NewNode(t, config.Keeper, 1), configtest.NewNode(t, config.Keeper, 1)}
		copyApprovals := func(target, source *config.Config) (copyCount int) {
			offered, offerErr := describeSharedFiles(source)
			log, err := target.LoadApprovalLog(kind)
			assert.RequireNoError(t, errors.Join(offerErr, err))
			for _, file := range listMissingApprovals(log, offered[string(kind)]) {
				text, err := readSharedFile(source, kind, file)
				assert.RequireNoError(t, errors.Join(err, target.WithLock(func() error { return target.MergeApproval(kind, file.Version, text, nil) })))
				copyCount++
			}
			return copyCount
		}
		for range 30 {
			index := random.IntN(2)
			if random.IntN(4) == 0 {
				copyApprovals(nodes[index], nodes[1-index])
			} else {
				_, err := nodes[index].AddApproved(kind, []byte(configtest.FormatRoster(12+random.IntN(2+int(seed)%5))))
				assert.RequireNoError(t, err)
			}
		}
		copyCount := 0
		for range 4 {
			copyCount = copyApprovals(nodes[0], nodes[1]) + copyApprovals(nodes[1], nodes[0])
		}
		first, firstErr := nodes[0].LoadSettings()
		second, err := nodes[1].LoadSettings()
		assert.RequireNoError(t, errors.Join(firstErr, err))
		if copyCount > 0 || !slices.Equal(node.ListDigests(first.Rosters), node.ListDigests(second.Rosters)) {
			t.Errorf("seed %d: the nodes still copy %d files, and approve %.2s and %.2s", seed, copyCount, node.ListDigests(first.Rosters), node.ListDigests(second.Rosters))
		}
	}
}
