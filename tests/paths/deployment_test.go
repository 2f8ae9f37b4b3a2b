package paths_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	roundDuration = 12 * time.Second
	enrollWindow  = roundDuration / 2
	reportGrace   = 6 * time.Second
	waitTimeout   = 2 * time.Minute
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

// node is a node that kalcount init has created. The embedded value supplies its paths and polls its API.
type node struct {
	harness.Node
	process *harness.Process
	// isGuardOnly marks a relay that rejects the streams of its source, because only exits count them.
	isGuardOnly bool
}

// deployment is a network that is set up with the commands of the manual. Each collector has its own loopback
// address, and all use the same two ports.
type deployment struct {
	t *testing.T
	// directory is the working directory of every command, and holds the maintainers' three files.
	directory, binary string
	addresses         *harness.AddressBlock
	// getParentDirectory and getCommandLine default to directory and to the command of the manual.
	getParentDirectory func(role string) string
	getCommandLine     func(*node) []string

	tally           *node
	keepers, relays []*node
	traffic         traffic
}

// newDeployment marks the test as parallel, and creates no node.
func newDeployment(t *testing.T) *deployment {
	t.Parallel()
	directory, err := os.MkdirTemp("", "kalcount-path-")
	assert.RequireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("files and logs are kept in %s", directory)
		} else {
			assert.RequireNoError(t, os.RemoveAll(directory))
		}
	})
	d := &deployment{t: t, directory: directory, binary: harness.GetBinaries(t).Kalcount, addresses: harness.ReserveAddresses(t)}
	d.getParentDirectory = func(string) string { return directory }
	d.getCommandLine = func(n *node) []string { return []string{d.binary, n.Role, "--config", n.GetConfigFile()} }
	return d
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
	d.createCollectors()
	d.createRelays("alice", "bob", "carol", "dave")
	d.writeFile("measurement.toml", smallMeasurement)
}

func (d *deployment) startNetwork() {
	d.installFiles("network.toml", d.listCollectors()...)
	d.startNodes(d.listCollectors()...)
	d.startRelays(d.relays...)
}

// run returns the standard output of a kalcount command that must succeed.
func (d *deployment) run(arguments ...string) string {
	d.t.Helper()
	return runTool(d.t, d.directory, append([]string{d.binary}, arguments...)...)
}

// runAt is run with the --config flag of n.
func (d *deployment) runAt(n *node, arguments ...string) string {
	d.t.Helper()
	return d.run(append(arguments, "--config", n.GetConfigFile())...)
}

// runUnchecked returns both output streams of a kalcount command, and whether its exit status is 0.
func (d *deployment) runUnchecked(arguments ...string) (output string, hasSucceeded bool) {
	command := exec.Command(d.binary, arguments...)
	command.Dir = d.directory
	combined, err := command.CombinedOutput()
	return string(combined), err == nil
}

func (d *deployment) expectFailure(fragment string, arguments ...string) {
	d.t.Helper()
	output, hasSucceeded := d.runUnchecked(arguments...)
	if hasSucceeded {
		d.t.Errorf("kalcount %s succeeded, expected a failure", strings.Join(arguments, " "))
	}
	expectText(d.t, output, fragment)
}

func (d *deployment) writeFile(name, text string) {
	d.t.Helper()
	assert.RequireNoError(d.t, os.WriteFile(filepath.Join(d.directory, name), []byte(text), 0o600))
}

func (d *deployment) readFile(name string) string {
	d.t.Helper()
	text, err := os.ReadFile(filepath.Join(d.directory, name))
	assert.RequireNoError(d.t, err)
	return string(text)
}

func (d *deployment) newNode(role, name string) *node {
	return &node{Node: harness.Node{Role: role, Name: name, Directory: filepath.Join(d.getParentDirectory(role), name)}}
}

func (n *node) getEntryFile() string { return filepath.Join(n.Directory, "entry.toml") }

// newCollectorNode returns a node on a new host, with the flags that create it.
func (d *deployment) newCollectorNode(role, name string) (n *node, flags []string) {
	listenAddress, httpAddress := d.addresses.AllocateHost()
	n = d.newNode(role, name)
	n.URL, n.ListenAddress = "http://"+httpAddress, listenAddress
	return n, []string{"--dir", n.Directory, "--address", n.ListenAddress, "--http-listen", httpAddress}
}

func (d *deployment) createCollector(role, name string, flags ...string) *node {
	d.t.Helper()
	n, hostFlags := d.newCollectorNode(role, name)
	d.run(slices.Concat([]string{"init", role}, hostFlags, flags)...)
	return n
}

// createCollectors creates a tally, two keepers and network.toml.
func (d *deployment) createCollectors() {
	d.t.Helper()
	d.tally = d.createCollector("tally", "tally")
	d.keepers = []*node{d.createCollector("keeper", "keeper-a"), d.createCollector("keeper", "keeper-b")}
	d.createNetworkFile()
}

func (d *deployment) createNetworkFile() {
	d.t.Helper()
	d.run("network", "create", "--name", "kalvane", "--output", "network.toml", d.tally.getEntryFile(), d.keepers[0].getEntryFile(), d.keepers[1].getEntryFile())
}

// createRelays creates one guard and exit relay for each operator, and adds it to roster.csv.
func (d *deployment) createRelays(operators ...string) (relays []*node) {
	d.t.Helper()
	var lines string
	for _, operator := range operators {
		n := d.newNode("relay", operator)
		lines += d.run("init", "relay", "--dir", n.Directory, "--network", "network.toml", "--operator", operator, "--roles", "guard exit")
		relays = append(relays, n)
	}
	d.addToRoster(lines, relays)
	return relays
}

func (d *deployment) addToRoster(lines string, relays []*node) {
	d.t.Helper()
	d.writeFile("lines.csv", lines)
	expectText(d.t, d.run("roster", "add", "--roster", "roster.csv", "lines.csv"), fmt.Sprint(len(relays), " added"))
	d.relays = append(d.relays, relays...)
}

func (d *deployment) listCollectors() []*node { return append([]*node{d.tally}, d.keepers...) }

func (d *deployment) listNodes() []*node { return slices.Concat(d.listCollectors(), d.relays) }

func (d *deployment) installFiles(networkFile string, collectors ...*node) {
	d.t.Helper()
	for _, collector := range collectors {
		d.runAt(collector, "network", "install", networkFile)
		d.runAt(collector, "approve", "measurement.toml")
		d.runAt(collector, "approve", "roster.csv")
	}
}

// startProcess starts a command whose output is appended to the file logName + ".log". It is killed when the test ends.
func (d *deployment) startProcess(logName string, arguments ...string) *harness.Process {
	d.t.Helper()
	return d.startCommand(logName, exec.Command(arguments[0], arguments[1:]...))
}

func (d *deployment) startCommand(logName string, command *exec.Cmd) *harness.Process {
	d.t.Helper()
	command.Dir = d.directory
	started, err := harness.StartProcess(command, filepath.Join(d.directory, logName+".log"))
	assert.RequireNoError(d.t, err)
	d.t.Cleanup(started.Kill)
	return started
}

func (d *deployment) startNodes(nodes ...*node) {
	d.t.Helper()
	for _, n := range nodes {
		n.process = d.startProcess(n.Name, d.getCommandLine(n)...)
	}
	for _, n := range nodes {
		d.waitForStart(n)
	}
}

// waitForStart waits for the status socket, which is the last that a node opens.
func (d *deployment) waitForStart(n *node) {
	d.t.Helper()
	d.waitUntil(n.Name+" has a status socket", func() bool {
		if state := n.process.GetExitState(); state != nil {
			d.t.Fatalf("%s has exited (%s):\n%s", n.Name, state, d.readFile(n.Name+".log"))
		}
		connection, err := net.Dial("unix", filepath.Join(n.Directory, "state", "status.sock"))
		return err == nil && connection.Close() == nil
	})
}

func (d *deployment) stopNodes(nodes ...*node) {
	d.t.Helper()
	for _, n := range nodes {
		assert.RequireNoError(d.t, n.process.Stop())
	}
}

func (d *deployment) waitUntil(condition string, isSatisfied func() bool) {
	d.t.Helper()
	assert.RequireNoError(d.t, harness.WaitUntil(waitTimeout, condition, isSatisfied))
}

// waitForStatus returns the output of kalcount status once it contains all fragments and has the expected exit status.
func (d *deployment) waitForStatus(n *node, isHealthy bool, fragments ...string) (output string) {
	d.t.Helper()
	err := harness.WaitUntil(waitTimeout, fmt.Sprintf("the status of %s contains %q and healthy is %t", n.Name, fragments, isHealthy), func() bool {
		var hasSucceeded bool
		output, hasSucceeded = d.runUnchecked("status", "--config", n.GetConfigFile())
		isMissing := func(fragment string) bool { return !strings.Contains(output, fragment) }
		return hasSucceeded == isHealthy && !slices.ContainsFunc(fragments, isMissing)
	})
	if err != nil {
		d.t.Fatalf("%v; the last status is:\n%s", err, output)
	}
	return output
}
