package clock_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
)

// pausingRuntime has a correct wall clock. Its process is paused for pauseDuration after the next reading of that clock.
type pausingRuntime struct {
	node.Runtime
	uptime, pauseDuration time.Duration
}

func (r *pausingRuntime) GetUptime() time.Duration { return r.uptime }
func (r *pausingRuntime) Wake()                    {}

func (r *pausingRuntime) Now() time.Time {
	now := time.Unix(1_800_000_000, 0).Add(r.uptime)
	r.uptime += r.pauseDuration
	r.pauseDuration = 0
	return now
}

func TestPauseBetweenTwoReadingsIsNoClockStep(t *testing.T) {
	runtime := new(pausingRuntime)
	agreed := clock.New(runtime, identity.PublicKey{})
	runtime.pauseDuration = time.Minute
	agreed.SetPeers(nil, nil, true)
	if lag := runtime.Now().Sub(agreed.Now()); lag != 0 {
		t.Errorf("the agreed time is %s behind, expected 0", lag)
	}
}
