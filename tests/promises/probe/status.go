package probe

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// PollStatus records the first line of a relay's `kalcount status` at random times, meanInterval
// apart on average, until ctx ends.
func PollStatus(ctx context.Context, kalcount, relayName, configFile string, meanInterval time.Duration, writer *record.Writer) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(meanInterval/2 + rand.N(meanInterval)):
		}
		status := record.Status{Relay: relayName, Time: time.Now()}
		// The exit status is not 0 if the relay has a problem or is down.
		output, _ := exec.CommandContext(ctx, kalcount, "status", "--config", configFile).Output()
		status.Headline, _, _ = strings.Cut(string(output), "\n")
		writer.Append(record.Record{Statuses: []record.Status{status}})
	}
}
