//go:build !linux

package daemon

import (
	"log/slog"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
)

func openRawClock(*slog.Logger) relay.RawClock { return relay.RawClock{} }

// readMonotonicClock is nil, because it serves only together with a raw clock.
var readMonotonicClock func() time.Duration
