package client

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/tick/ticktest"
)

func TestGoodbyeAfterALossAwaitsTheStartOfItsTick(t *testing.T) {
	t.Parallel()
	relay := ticktest.StartRelay(t, ticktest.Behavior{})
	source, err := Open(relay.SocketPath, Options{Batch: true})
	assert.RequireNoError(t, err)
	lostTick := time.Now().Unix()
	source.ReportLoss()
	if err := source.Close(t.Context()); !errors.Is(err, ErrDiscarded) || errors.Is(err, ErrNoBye) || time.Now().Unix() == lostTick {
		t.Errorf("Close returned %v in tick %d, expected a bye after tick %d", err, time.Now().Unix(), lostTick)
	}
}
