package admin

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/storage"
)

func listInstalledDigests(t *testing.T, cfg *config.Config) []codec.Digest {
	settings, err := installed.LoadSettings(cfg)
	assert.RequireNoError(t, err)
	return append(node.ListDigests(settings.Rosters), cmp.Or(settings.PendingSuccessor, settings.Generations.GetLatest()).ComputeDigest())
}

// listPowerLossStates runs command, and returns a copy of the node as of each sync of a directory. A command syncs after
// each change of a name, so a power loss leaves one of these or the initial state.
func listPowerLossStates(t *testing.T, cfg *config.Config, command func(*config.Config) error) (states []*config.Config) {
	original := storage.SyncDirectory
	defer func() { storage.SyncDirectory = original }()
	storage.SyncDirectory = func(string) error {
		directory := filepath.Join(t.TempDir(), "node")
		assert.RequireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(cfg.Path))))
		state, err := config.Load(filepath.Join(directory, config.FileName))
		assert.RequireNoError(t, err)
		states = append(states, state)
		return os.Chmod(state.IdentityKey, 0o600)
	}
	assert.RequireNoError(t, command(cfg))
	return states
}

func TestPowerLossLeavesACommandRepeatableAndApprovesNothingElse(t *testing.T) {
	s := newSuccession(t)
	signedAt := time.Now().Add(time.Hour)
	cfg := configtest.EnableFollowing(t, s.keeperA, "signed.csv", 1)
	installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, configtest.RelayCount).ComputeDigest()}, nil)
	approveRoster := func(relayCount int) func(*config.Config) error {
		return func(cfg *config.Config) error {
			return approveText(t, cfg, approval.Roster, configtest.FormatRoster(relayCount))
		}
	}
	for index, command := range []func(*config.Config) error{
		approveRoster(13), approveRoster(14), approveRoster(13),
		func(cfg *config.Config) error {
			_, err := follow.ApproveSigned(cfg, []byte(configtest.SignRoster(t, 15, signedAt)), signedAt, nil)
			return err
		},
		func(cfg *config.Config) error { return EndorseSuccessor(t.Context(), io.Discard, cfg, s.path) },
		func(cfg *config.Config) error { return s.install(cfg, s.originalPath) },
	} {
		before := listInstalledDigests(t, cfg)
		states := listPowerLossStates(t, cfg, command)
		after := listInstalledDigests(t, cfg)
		if len(states) == 0 || !slices.Equal(listInstalledDigests(t, states[len(states)-1]), after) {
			t.Fatalf("command %d has succeeded before its last change was synced", index)
		}
		for stateIndex, state := range states {
			for _, digest := range listInstalledDigests(t, state) {
				if !slices.Contains(before, digest) && !slices.Contains(after, digest) {
					t.Errorf("command %d, state %d: %.8s is installed, but neither before nor after the command", index, stateIndex, digest)
				}
			}
			assert.RequireNoError(t, command(state))
			if repeated := listInstalledDigests(t, state); !slices.Equal(repeated, after) {
				t.Errorf("command %d, state %d: the repetition installs %.8s, expected %.8s", index, stateIndex, repeated, after)
			}
		}
	}
}
