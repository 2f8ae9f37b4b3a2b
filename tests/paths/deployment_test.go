package paths_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
)

const (
	roundDuration = 12 * time.Second
	enrollWindow  = roundDuration / 2
	reportGrace   = 6 * time.Second
	waitTimeout   = harness.DeploymentTimeout
)

const scheduleText = `[schedule]
round_duration = "12s"
report_grace = "6s"
publish_timeout = "24s"
`

// smallMeasurement has noise of a few units, so that the total of a few kilobytes can be checked.
const smallMeasurement = scheduleText + `
[privacy]
epsilon = 1
delta = 1e-6

[[statistic]]
name = "exit_bytes"
event = "exit_stream"
role = "exit"
sum = ["bytes_read", "bytes_written"]
user_bound = 1
`

type node = harness.DeployedNode

// deployment adds traffic, and the checks of its totals.
type deployment struct {
	*harness.Deployment
	traffic traffic
	// guardOnlyRelays reject the streams of their sources, because only exits count them.
	guardOnlyRelays []*node
}

// newDeployment marks the test as parallel, and creates no node.
func newDeployment(t *testing.T) *deployment {
	t.Parallel()
	return &deployment{Deployment: harness.NewDeployment(t)}
}

// startSmallDeployment starts a tally, two keepers, and four relays with traffic.
func startSmallDeployment(t *testing.T) *deployment {
	d := newDeployment(t)
	d.createSmallNetwork()
	d.startNetwork()
	return d
}

// createSmallNetwork creates the least number of nodes that can publish.
func (d *deployment) createSmallNetwork() {
	d.CreateCollectors()
	d.CreateRelays("alice", "bob", "carol", "dave")
	d.WriteFile("measurement.toml", smallMeasurement)
}

func (d *deployment) startNetwork() {
	d.InstallFiles("network.toml", d.ListCollectors()...)
	d.startInstalledNodes()
}

// startInstalledNodes starts the collectors, their siblings and the relays. The last keeper starts last, because no round is
// described without it. However long the relays take to start, they then miss no round.
func (d *deployment) startInstalledNodes(siblings ...*node) {
	collectors := d.ListCollectors()
	lastIndex := len(collectors) - 1
	d.StartNodes(slices.Concat(collectors[:lastIndex], siblings)...)
	d.startRelays(d.Relays...)
	d.StartNodes(collectors[lastIndex])
}

func (d *deployment) expectFailure(fragment string, arguments ...string) {
	d.T.Helper()
	output, hasSucceeded := d.RunUnchecked(arguments...)
	if hasSucceeded {
		d.T.Errorf("kalcount %s succeeded, expected a failure", strings.Join(arguments, " "))
	}
	expectText(d.T, output, fragment)
}
