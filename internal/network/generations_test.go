package network

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
)

func TestReturningCollectorIsIncomingUntilARoundNeedsIt(t *testing.T) {
	keepers := []Collector{{PublicKey: identity.PublicKey{1}}}
	generations := Generations{{Keepers: keepers}, {Start: 100}, {Start: 200, Keepers: keepers}}
	for now, expected := range map[int64]bool{50: false, 105: false, 110: true, 179: true, 180: false, 300: false} {
		if actual := generations.IsIncoming(keepers[0].PublicKey, time.Unix(now, 0), 10*time.Second); actual != expected {
			t.Errorf("IsIncoming is %t at %d, expected %t", actual, now, expected)
		}
	}
}
