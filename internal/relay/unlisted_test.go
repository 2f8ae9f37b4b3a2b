package relay_test

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/node"
)

func TestRelayThatARevisionHasRemovedDoesNotExpectToCount(t *testing.T) {
	for name, remove := range map[string]func(*fixture){
		"from one round": func(f *fixture) {
			f.tally.isUnlisted = true
			f.tally.news.Token = f.tally.news.Token + 1
		},
		"from every roster": func(f *fixture) { f.tally.nodes[0].err = node.ErrKeyNotListed },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			f.startDaemon()
			f.advanceTo(-5)
			remove(f)
			f.advanceTo(5)
			if health := f.relay.GetHealth(); !strings.Contains(health.Headline, "will not count while the tally's roster") || len(health.Problems) == 0 {
				t.Errorf("health is %+v, expected a round that will not count", health)
			}
			f.tally.isUnlisted = false
			f.tally.news.Token = f.tally.news.Token + 1
			f.tally.nodes[0].err = nil
			f.advanceTo(10)
			f.requireHealth("will count")
		})
	}
}

func TestBlockedRelayDoesNotExpectToCount(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.advanceTo(5)
	f.tally.isBlocked = true
	f.tally.announce()
	f.advanceTo(6)
	if health := f.relay.GetHealth(); !strings.Contains(health.Headline, "will not count while this relay is in the tally's blocked_relays") {
		t.Errorf("health is %+v, expected a round that will not count", health)
	}
}
