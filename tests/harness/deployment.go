package harness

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
)

// DeploymentTimeout limits each wait of a Deployment.
const DeploymentTimeout = 2 * time.Minute

// DeployedNode is a node that `kalcount init` has created. The embedded value supplies its paths and polls its API.
type DeployedNode struct {
	Node
	Process *Process
}

// Deployment is a network that is set up with the commands of the manual, whereas a Network comes from `kalcount-testnet init`.
// Each collector has its own loopback address, and all use the same two ports.
type Deployment struct {
	T *testing.T
	// Directory is the working directory of every command, and holds the maintainers' three files.
	Directory, Binary string
	Addresses         *AddressBlock
	// GetParentDirectory and GetCommandLine default to Directory and to the command of the manual.
	GetParentDirectory func(role string) string
	GetCommandLine     func(*DeployedNode) []string

	Tally           *DeployedNode
	Keepers, Relays []*DeployedNode
}

// NewDeployment creates no node. The directory of a failed test is kept and logged.
func NewDeployment(t *testing.T) *Deployment {
	d := &Deployment{T: t, Directory: createTestDirectory(t), Binary: GetBinaries(t).Kalcount, Addresses: ReserveAddresses(t)}
	d.GetParentDirectory = func(string) string { return d.Directory }
	d.GetCommandLine = func(n *DeployedNode) []string { return []string{d.Binary, n.Role, "--config", n.GetConfigFile()} }
	return d
}

func (d *Deployment) requireNoError(err error) {
	d.T.Helper()
	if err != nil {
		d.T.Fatal(err)
	}
}

// RunTool returns the standard output of a command that must succeed.
func RunTool(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	var stderr strings.Builder
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir = directory
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", strings.Join(arguments, " "), err, stdout, &stderr)
	}
	return string(stdout)
}

// RunKalcount returns the standard output of a kalcount command that must succeed.
func (d *Deployment) RunKalcount(arguments ...string) string {
	d.T.Helper()
	return RunTool(d.T, d.Directory, append([]string{d.Binary}, arguments...)...)
}

// RunAt is RunKalcount with the --config flag of n.
func (d *Deployment) RunAt(n *DeployedNode, arguments ...string) string {
	d.T.Helper()
	return d.RunKalcount(append(arguments, "--config", n.GetConfigFile())...)
}

// RunUnchecked returns both output streams of a kalcount command, and whether its exit status is 0.
func (d *Deployment) RunUnchecked(arguments ...string) (output string, hasSucceeded bool) {
	command := exec.Command(d.Binary, arguments...)
	command.Dir = d.Directory
	combined, err := command.CombinedOutput()
	return string(combined), err == nil
}

// WriteFile writes a file in Directory.
func (d *Deployment) WriteFile(name, text string) {
	d.T.Helper()
	d.requireNoError(os.WriteFile(filepath.Join(d.Directory, name), []byte(text), 0o600))
}

// ReadFile returns the text of a file in Directory.
func (d *Deployment) ReadFile(name string) string {
	d.T.Helper()
	text, err := os.ReadFile(filepath.Join(d.Directory, name))
	d.requireNoError(err)
	return string(text)
}

// NewNode returns a node whose directory does not exist yet.
func (d *Deployment) NewNode(role, name string) *DeployedNode {
	return &DeployedNode{Node: Node{Role: role, Name: name, Directory: filepath.Join(d.GetParentDirectory(role), name)}}
}

// GetEntryFile returns the path of a collector's entry for the network file.
func (n *DeployedNode) GetEntryFile() string { return filepath.Join(n.Directory, "entry.toml") }

// NewCollectorNode returns a node on a new host, with the flags that create it.
func (d *Deployment) NewCollectorNode(role, name string) (n *DeployedNode, flags []string) {
	listenAddress, httpAddress := d.Addresses.AllocateHost()
	n = d.NewNode(role, name)
	n.URL, n.ListenAddress = "http://"+httpAddress, listenAddress
	return n, []string{"--dir", n.Directory, "--address", n.ListenAddress, "--http-listen", httpAddress}
}

// CreateCollector runs `kalcount init` for a collector on a new host.
func (d *Deployment) CreateCollector(role, name string, flags ...string) *DeployedNode {
	d.T.Helper()
	n, hostFlags := d.NewCollectorNode(role, name)
	d.RunKalcount(slices.Concat([]string{"init", role}, hostFlags, flags)...)
	return n
}

// CreateCollectors creates a tally, two keepers and network.toml.
func (d *Deployment) CreateCollectors() {
	d.T.Helper()
	d.Tally = d.CreateCollector("tally", "tally")
	d.Keepers = []*DeployedNode{d.CreateCollector("keeper", "keeper-a"), d.CreateCollector("keeper", "keeper-b")}
	d.CreateNetworkFile()
}

// CreateNetworkFile writes network.toml with the tally and the first two keepers.
func (d *Deployment) CreateNetworkFile() {
	d.T.Helper()
	d.RunKalcount("network", "create", "--name", "kalvane", "--output", "network.toml", d.Tally.GetEntryFile(), d.Keepers[0].GetEntryFile(), d.Keepers[1].GetEntryFile())
}

// CreateRelays creates one guard and exit relay for each operator, and adds it to roster.csv.
func (d *Deployment) CreateRelays(operators ...string) (relays []*DeployedNode) {
	d.T.Helper()
	var lines string
	for _, operator := range operators {
		n := d.NewNode("relay", operator)
		lines += d.RunKalcount("init", "relay", "--dir", n.Directory, "--network", "network.toml", "--operator", operator, "--roles", "guard exit")
		relays = append(relays, n)
	}
	d.AddToRoster(lines, relays)
	return relays
}

// AddToRoster adds the roster lines of relays to roster.csv.
func (d *Deployment) AddToRoster(lines string, relays []*DeployedNode) {
	d.T.Helper()
	d.WriteFile("lines.csv", lines)
	if output := d.RunKalcount("roster", "add", "--roster", "roster.csv", "lines.csv"); !strings.Contains(output, fmt.Sprint(len(relays), " added")) {
		d.T.Errorf("expected %d added relays in:\n%s", len(relays), output)
	}
	d.Relays = append(d.Relays, relays...)
}

// ListCollectors returns the tally and the keepers.
func (d *Deployment) ListCollectors() []*DeployedNode {
	return append([]*DeployedNode{d.Tally}, d.Keepers...)
}

// ListNodes returns the collectors and the relays.
func (d *Deployment) ListNodes() []*DeployedNode { return slices.Concat(d.ListCollectors(), d.Relays) }

// InstallFiles installs networkFile at collectors, and approves measurement.toml and roster.csv.
func (d *Deployment) InstallFiles(networkFile string, collectors ...*DeployedNode) {
	d.T.Helper()
	for _, collector := range collectors {
		d.RunAt(collector, "network", "install", networkFile)
		d.RunAt(collector, "approve", "measurement.toml")
		d.RunAt(collector, "approve", "roster.csv")
	}
}

// StartProcess starts a command whose output is appended to the file logName + ".log". It is killed when the test ends.
func (d *Deployment) StartProcess(logName string, arguments ...string) *Process {
	d.T.Helper()
	return d.StartCommand(logName, exec.Command(arguments[0], arguments[1:]...))
}

// StartCommand is StartProcess for a prepared command.
func (d *Deployment) StartCommand(logName string, command *exec.Cmd) *Process {
	d.T.Helper()
	command.Dir = d.Directory
	started, err := StartProcess(command, filepath.Join(d.Directory, logName+".log"))
	d.requireNoError(err)
	d.T.Cleanup(started.Kill)
	return started
}

// StartNodes starts nodes, and waits until each has started.
func (d *Deployment) StartNodes(nodes ...*DeployedNode) {
	d.T.Helper()
	for _, n := range nodes {
		n.Process = d.StartProcess(n.Name, d.GetCommandLine(n)...)
	}
	for _, n := range nodes {
		d.WaitForStart(n)
	}
}

// WaitForStart waits for the status socket, which is the last that a node opens.
func (d *Deployment) WaitForStart(n *DeployedNode) {
	d.T.Helper()
	d.WaitUntil(n.Name+" has a status socket", func() bool {
		if state := n.Process.GetExitState(); state != nil {
			d.T.Fatalf("%s has exited (%s):\n%s", n.Name, state, d.ReadFile(n.Name+".log"))
		}
		connection, err := net.Dial("unix", filepath.Join(n.Directory, "state", "status.sock"))
		return err == nil && connection.Close() == nil
	})
}

// StopNodes sends SIGTERM to nodes, which must exit with status 0.
func (d *Deployment) StopNodes(nodes ...*DeployedNode) {
	d.T.Helper()
	for _, n := range nodes {
		d.requireNoError(n.Process.Stop())
	}
}

// WaitUntil fails the test unless isSatisfied returns true within DeploymentTimeout.
func (d *Deployment) WaitUntil(condition string, isSatisfied func() bool) {
	d.T.Helper()
	d.requireNoError(WaitUntil(DeploymentTimeout, condition, isSatisfied))
}

// WaitForStatus returns the output of kalcount status once it contains all fragments and has the expected exit status.
func (d *Deployment) WaitForStatus(n *DeployedNode, isHealthy bool, fragments ...string) (output string) {
	d.T.Helper()
	err := WaitUntil(DeploymentTimeout, fmt.Sprintf("the status of %s contains %q and healthy is %t", n.Name, fragments, isHealthy), func() bool {
		var hasSucceeded bool
		output, hasSucceeded = d.RunUnchecked("status", "--config", n.GetConfigFile())
		isMissing := func(fragment string) bool { return !strings.Contains(output, fragment) }
		return hasSucceeded == isHealthy && !slices.ContainsFunc(fragments, isMissing)
	})
	if err != nil {
		d.T.Fatalf("%v; the last status is:\n%s", err, output)
	}
	return output
}
