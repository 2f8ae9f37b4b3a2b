package probe

import (
	"context"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

var statusStatement = regexp.MustCompile(`(?m)^Round (\w+) +\w+ +(?:report confirmed|excluded: (.+))$`)

// PollStatus records the first line and the statements of a relay's `kalcount status` at random times,
// meanInterval apart on average, until ctx ends.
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
		line := record.Record{Statuses: []record.Status{status}}
		for _, match := range statusStatement.FindAllStringSubmatch(string(output), -1) {
			line.Statements = append(line.Statements, record.Statement{
				IsStatus: true, Relay: relayName, Time: status.Time, Round: match[1], IsCounted: match[2] == "", Reason: match[2],
			})
		}
		writer.Append(line)
	}
}
