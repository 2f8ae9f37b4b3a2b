package protocol_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
)

// A collector keeps the Round of an aborted round until it exits, and releases only its roster.
func TestGetThresholdsDoesNotRetainTheRoster(t *testing.T) {
	publication := protocoltest.NewBuilder("test", 3, 8).BuildPublication(t, publishedRoundID, protocoltest.Outcome{})
	relays := &roster.Roster{Relays: publication.Result.Roster.Relays}
	reference := weak.Make(relays)
	_, err := publication.Round.GetThresholds(relays)
	assert.RequireNoError(t, err)
	runtime.GC()
	if reference.Value() != nil {
		t.Error("the roster is still reachable from the round")
	}
	runtime.KeepAlive(publication)
}
