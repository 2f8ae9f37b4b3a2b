// Package keyvolume opens a keeper's round_key_directory, which may be a volume that is mounted late or replaced.
package keyvolume

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/keyexpiry"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// pollInterval separates two checks of what is at round_key_directory.
const pollInterval = 200 * time.Millisecond

// Open waits for the keys of the previous run, because a start without them would abort their rounds. It calls onWait once if it
// has to wait. It returns nil without an error if ctx ends first.
func Open(ctx context.Context, cfg *config.Config, env *node.Environment, check *keyexpiry.ExpiryCheck, onWait func(node.Problem) error) (*keystore.RoundKeys, error) {
	keys, action, err := tryOpen(cfg, env, check)
	if !errors.Is(err, keystore.ErrKeysAbsent) {
		return keys, err
	}
	env.Logger.Error("waiting for the round keys", "error", err, "action", action)
	if err := onWait(node.Problem{Kind: node.StorageFailing, Description: err.Error() + ".", Action: action}); err != nil {
		return nil, err
	}
	for errors.Is(err, keystore.ErrKeysAbsent) {
		if !node.WaitForDelay(ctx, pollInterval) {
			return nil, nil
		}
		keys, _, err = tryOpen(cfg, env, check)
	}
	return keys, err
}

// tryOpen also returns the operator's action for an error that is keystore.ErrKeysAbsent.
func tryOpen(cfg *config.Config, env *node.Environment, check *keyexpiry.ExpiryCheck) (_ *keystore.RoundKeys, action string, _ error) {
	formatAction := func(advice, recordName string) string {
		recordPath := filepath.Join(cfg.StateDirectory, recordName)
		return fmt.Sprintf("%s. If they are lost for good, delete %s: the keeper then starts without them.", advice, recordPath)
	}
	nodeDirectory := filepath.Dir(cfg.Path)
	directories := keystore.ListKeyDirectories(cfg.RoundKeyDirectory, nodeDirectory, cfg.StateDirectory)
	if err := migrate.CheckRoundKeys(env, directories); err != nil {
		const advice = "Mount their volume, or restart with the previous round_key_directory and change it afterwards"
		return nil, formatAction(advice, migrate.LegacyPartDirectory), err
	}
	action = formatAction("Mount their volume", keystore.LocationFileName)
	keys, err := keystore.OpenRecordedRoundKeys(cfg.RoundKeyDirectory, nodeDirectory, env.Store, check.HasExpired)
	if err != nil {
		return nil, action, err
	}
	if err := migrate.ImportRoundKeys(env.Store, keys); err != nil {
		return nil, action, errors.Join(err, keys.Close())
	}
	return keys, "", nil
}

// Watch calls stopNode once another directory is at round_key_directory. Closing keys then merges the two.
func Watch(ctx context.Context, keys *keystore.RoundKeys, stopNode func(cause error)) {
	for node.WaitForDelay(ctx, unixsocket.ComputeAlignedDelay(pollInterval)) {
		if err := keys.CheckPath(); err != nil {
			stopNode(fmt.Errorf("%w: start the keeper again", err))
		}
	}
}
