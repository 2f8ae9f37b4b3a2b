package daemon

import (
	"context"
	"errors"

	"github.com/kalvane/kalcount/internal/node"
)

func (d *daemon) openEnvironment() error                               { return errors.New("daemon: roles are not linked yet") }
func (d *daemon) startCollector(context.Context) (node.Machine, error) { return nil, nil }
func (d *daemon) startRelay(context.Context) (node.Machine, error)     { return nil, nil }
