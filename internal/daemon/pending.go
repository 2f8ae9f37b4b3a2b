package daemon

import (
	"context"
	"errors"

	"github.com/kalvane/kalcount/internal/node"
)

func (d *daemon) startRelay(context.Context) (node.Machine, error) {
	return nil, errors.New("daemon: the relay is not linked yet")
}
