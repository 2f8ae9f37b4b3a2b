package daemon

import (
	"context"
	"net"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keyexpiry"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/keyvolume"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/service"
	"github.com/kalvane/kalcount/internal/status"
)

const waitingHeadline = "The keeper is waiting for its round keys, and takes part in no round."

// openRoundKeys serves the status socket while it waits for the keys. It returns nil without an error if ctx ends first.
func (d *daemon) openRoundKeys(ctx context.Context) (*keystore.RoundKeys, error) {
	var listener net.Listener
	keys, err := keyvolume.Open(ctx, d.config, d.environment, d.keyEraser.NewExpiryCheck(), func(problem node.Problem) (err error) {
		if listener, err = service.ListenOnStatusSocket(ctx, d.config); err != nil {
			return err
		}
		d.services.ServeConnections(listener, func(connection net.Conn) {
			status.Send(connection, d.buildReport(node.Health{Headline: waitingHeadline, Problems: []node.Problem{problem}}))
		})
		return nil
	})
	if listener != nil {
		_ = listener.Close()
	}
	return keys, err
}

func (d *daemon) newKeeper(ctx context.Context) *keeper.Keeper {
	d.services.Go(func() { keyvolume.Watch(ctx, d.roundKeys, d.services.Cancel) })
	d.environment.RawClock = d.keyEraser.RawClock
	machine := keeper.New(d.environment, wrap[node.RoundKeys](d.options.WrapRoundKeys, d.roundKeys))
	d.environment.Go(func() { keyexpiry.EraseKeysPeriodically(ctx, machine) })
	return machine
}
