package relay_test

import (
	"strconv"
	"testing"

	"github.com/kalvane/kalcount/internal/relay"
)

func TestEndedSourcesDoNotFillSourceLimit(t *testing.T) {
	const sourceLimit = 16384
	f := newFixture(t, relay.BatchMode)
	for index := range sourceLimit {
		f.connectSource(formatHello(strconv.Itoa(index), -11) + formatTicks(-10, -10, 0) + goodbye).Close()
	}
	requireOutput(t, f.connectSource(prologue), "limit of 16384 sources", true)
	f.advanceTo(-5)
	requireOutput(t, f.connectSource(prologue), "welcome", false)
}
