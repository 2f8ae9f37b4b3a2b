package keeper_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestHealthRepeatsOnlyTheTallysLatestShortfall(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	for _, test := range []struct{ sender, expected string }{
		{f.Generations[0].Tally.Name, `The tally reports: "Too few relays."`}, {f.Generations[0].Keepers[1].Name, ""},
	} {
		f.runtime.SetTime(f.runtime.Now().Add(4 * time.Second))
		f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
			response := &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli()}
			if peer.Name == test.sender {
				response.Shortfalls = map[string]string{roundID.String(): "Too few relays."}
			}
			return response
		})
		if shortfall := f.keeper.GetHealth().Rounds[0].Shortfall; shortfall != test.expected {
			t.Errorf("shortfall is %q after one from %s, expected %q", shortfall, test.sender, test.expected)
		}
	}
}
