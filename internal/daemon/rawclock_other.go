//go:build !linux

package daemon

import (
	"log/slog"

	"github.com/kalvane/kalcount/internal/relay"
)

func openRawClock(*slog.Logger) relay.RawClock { return relay.RawClock{} }
