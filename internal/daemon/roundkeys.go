package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/migrate"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// keyDirectoryPollInterval separates two checks of what is at round_key_directory.
const keyDirectoryPollInterval = 200 * time.Millisecond

// openRoundKeys waits for the keys of the previous run, and meanwhile reports that on the status socket. Starting without
// them would abort their rounds. It returns nil without an error if ctx ends first.
func (d *daemon) openRoundKeys(ctx context.Context) (*keystore.RoundKeys, error) {
	action := fmt.Sprintf("Mount their volume. If they are lost for good, delete %s: the keeper then starts without them.", filepath.Join(d.config.StateDirectory, keystore.LocationFileName))
	open := func() (*keystore.RoundKeys, error) {
		if err := migrate.CheckRoundKeys(d.environment, d.keyEraser.ListKeyDirectories()); err != nil {
			action = fmt.Sprintf("Mount their volume, or restart with the previous round_key_directory and change it afterwards. If they are lost for good, delete %s: the keeper then starts without them.",
				filepath.Join(d.config.StateDirectory, migrate.LegacyPartDirectory))
			return nil, err
		}
		store := d.environment.Store
		keys, err := keystore.OpenRecordedRoundKeys(d.config.RoundKeyDirectory, filepath.Dir(d.config.Path), store, d.environment.Now())
		if err != nil {
			return nil, err
		}
		if err := migrate.ImportRoundKeys(store, keys); err != nil {
			return nil, errors.Join(err, keys.Close())
		}
		return keys, nil
	}
	keys, err := open()
	if !errors.Is(err, keystore.ErrKeysAbsent) {
		return keys, err
	}
	problem := node.Problem{Kind: node.StorageFailing, Description: err.Error() + ".", Action: action}
	d.logger.Error("waiting for the round keys", "error", err, "action", problem.Action)
	listener, listenErr := unixsocket.Listen(ctx, d.config.GetStatusSocket(), 0o600, -1)
	if listenErr != nil {
		return nil, fmt.Errorf("status socket: %w", listenErr)
	}
	defer listener.Close()
	d.serveConnections(listener, func(connection net.Conn) {
		status.Send(connection, d.buildReport(node.Health{Headline: "The keeper is waiting for its round keys, and takes part in no round.", Problems: []node.Problem{problem}}))
	})
	for errors.Is(err, keystore.ErrKeysAbsent) {
		if !node.WaitForDelay(ctx, keyDirectoryPollInterval) {
			return nil, nil
		}
		keys, err = open()
	}
	return keys, err
}

// watchRoundKeys stops the node once another directory is at round_key_directory. Closing keys then merges the two.
func (d *daemon) watchRoundKeys(ctx context.Context, keys *keystore.RoundKeys) {
	for node.WaitForDelay(ctx, keyDirectoryPollInterval) {
		if err := keys.CheckPath(); err != nil {
			d.cancel(fmt.Errorf("%w: start the keeper again", err))
		}
	}
}

// eraseKeysPeriodically runs beside the keeper's steps, which a stalled state directory blocks.
func eraseKeysPeriodically(ctx context.Context, machine *keeper.Keeper) {
	for node.WaitForDelay(ctx, keyDirectoryPollInterval) {
		machine.EraseExpiredKeys()
	}
}
