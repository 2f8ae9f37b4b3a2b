package admin

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/storage"
)

// failSync makes the directory sync with the given index fail while command runs.
func failSync(failedIndex int, command func() error) error {
	original := storage.SyncDirectory
	defer func() { storage.SyncDirectory = original }()
	storage.SyncDirectory = func(string) error {
		if failedIndex--; failedIndex == -1 {
			return syscall.EIO
		}
		return nil
	}
	return command()
}

func TestApprovalOfAnEditedFileReachesTheSiblings(t *testing.T) {
	for name, hasLaterApproval := range map[string]bool{"first approval": false, "later approval": true} {
		t.Run(name, func(t *testing.T) {
			cfg := configtest.NewNode(t, config.Keeper, 1)
			if hasLaterApproval {
				assert.RequireNoError(t, approveText(t, cfg, approval.Roster, configtest.FormatRoster(13)))
			}
			sibling := addSibling(t, cfg)
			startNode(t, sibling, siblingAddress)
			startNode(t, cfg, configtest.NewGenerations()[0].Keepers[0].Address)
			editedPath := configtest.WriteFile(t, cfg.Roster, configtest.FormatRoster(14))
			assert.RequireNoError(t, Approve(t.Context(), io.Discard, cfg, editedPath, ApproveOptions{}))
			if latest, err := installed.Open(sibling).LoadLatest(approval.Roster); err != nil || len(latest.(*roster.Roster).Relays) != 14 {
				t.Errorf("the sibling's latest roster is not the edited one (error %v)", err)
			}
		})
	}
}

// The repetition finds the file in place, but the failed command has not made its name durable.
func TestRepeatedCommandSyncsWhatAFailedOneHasRenamed(t *testing.T) {
	for failedIndex := 0; ; failedIndex++ {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		approve := func(cfg *config.Config) error {
			return approveText(t, cfg, approval.Roster, configtest.FormatRoster(13))
		}
		if failSync(failedIndex, func() error { return approve(cfg) }) == nil {
			return
		}
		var syncedPaths []string
		original := storage.SyncDirectory
		storage.SyncDirectory = func(path string) error {
			syncedPaths = append(syncedPaths, path)
			return nil
		}
		err := approve(cfg)
		storage.SyncDirectory = original
		assert.RequireNoError(t, err)
		for _, expected := range []string{cfg.ApprovedDirectory, filepath.Dir(cfg.ApprovedDirectory)} {
			if resolved, _ := filepath.EvalSymlinks(expected); !slices.Contains(syncedPaths, resolved) {
				t.Errorf("after sync %d has failed, the repetition syncs only %q, expected %s too", failedIndex, syncedPaths, resolved)
			}
		}
	}
}

func TestFailedNodeAdditionNamesTheMembershipThatItHasChanged(t *testing.T) {
	changedCount := 0
	for failedIndex := 0; ; failedIndex++ {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		options := NodeOptions{Directory: t.TempDir() + "/sibling", Address: siblingAddress}
		err := failSync(failedIndex, func() error { return AddNode(t.Context(), io.Discard, cfg, options) })
		if !errors.Is(err, syscall.EIO) {
			assert.RequireNoError(t, err)
			break
		} else if !installed.IsMissing(options.Directory) {
			// The command has printed the new node.
			continue
		}
		if isChanged := !installed.IsMissing(cfg.Membership); isChanged != strings.Contains(err.Error(), "are now") {
			t.Errorf("sync %d: the error is %q, and a change of the membership is %t", failedIndex, err, isChanged)
		} else if isChanged {
			changedCount++
		}
		assert.RequireNoError(t, AddNode(t.Context(), io.Discard, cfg, options))
	}
	if changedCount == 0 {
		t.Error("no sync follows the change of the membership")
	}
}

func TestRelaysAreCompletedOnlyWithTheSameOptions(t *testing.T) {
	options := RelayOptions{Directory: t.TempDir() + "/alice", NetworkPath: configtest.NewNode(t, config.Relay, 100).Network, Operator: "alice", Count: 2}
	firstLines, err := CreateRelays(options)
	assert.RequireNoError(t, err)
	if lines, err := CreateRelays(options); err != nil || string(lines) != string(firstLines) {
		t.Errorf("the repeated command returns %q, expected %q; error %v", lines, firstLines, err)
	}
	other := options
	other.Operator = "bob"
	other.Count = 3
	_, err = CreateRelays(other)
	assert.ExpectError(t, err, "file exists")
	options.Count = 3
	lines, err := CreateRelays(options)
	assert.RequireNoError(t, err)
	if !strings.HasPrefix(string(lines), string(firstLines)) || strings.Count(string(lines), "\n") != 3 {
		t.Errorf("the roster lines are %q, expected %q and one more", lines, firstLines)
	}
}

func TestNoOtherCommandCanKeepARelayThatMayYetBeRemoved(t *testing.T) {
	parent := t.TempDir()
	syncCount := 0
	options := RelayOptions{Directory: parent + "/alice", NetworkPath: configtest.NewNode(t, config.Relay, 100).Network, Operator: "alice", Count: 3}
	original := storage.SyncDirectory
	defer func() { storage.SyncDirectory = original }()
	storage.SyncDirectory = func(string) error {
		syncCount++
		if locked, err := storage.LockDirectory(parent); err == nil {
			return errors.Join(errors.New("the parent directory is not locked"), locked.Close())
		}
		return nil
	}
	if _, err := CreateRelays(options); err != nil || syncCount == 0 {
		t.Errorf("the command ends with %v after %d syncs, expected a success under the lock", err, syncCount)
	}
}
