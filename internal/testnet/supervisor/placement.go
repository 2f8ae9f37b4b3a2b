package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// A source process gets at least minSourceCount sources, if there are that many. maxSourceCount keeps it below
	// 20,000 open files.
	minSourceCount = 100
	maxSourceCount = 6000
	// nodesPerThread is the number of relays or sources of a process that get one more GOMAXPROCS.
	nodesPerThread = 50
	// workersPerCore is the number of concurrent mask workers that keeps a core busy.
	workersPerCore = 2
)

// Placement says which share of a workload this machine runs. See workload.Plan.ListShare.
type Placement struct {
	// Hosts holds the address of each machine, and HostIndex selects this one.
	Hosts     []string
	HostIndex int
	// BasePort is 0 to choose free ports, and FirstRound 0 to choose the first round that all nodes are ready for.
	// Several hosts need both.
	BasePort   int
	FirstRound protocol.RoundID
	// IsLate is set if the other hosts have begun the run. This one then fires only the faults that are still ahead.
	IsLate bool
}

// createProcesses creates the processes of this host, and returns their collector nodes and relays.
func (r *run) createProcesses() (nodes []workload.Node, relayIndexes []int) {
	nodes, groups := r.plan.ListShare(r.options.Placement.HostIndex, len(r.options.Placement.Hosts))
	for _, node := range nodes {
		p := r.addNodeProcess(node.GetRole(), nil, []string{node.GetName()})
		p.node = node
		p.startCommand.Nodes.KeepsRequests = slices.ContainsFunc(r.plan.Faults, func(fault workload.Fault) bool {
			return fault.Action.IsInstant() && slices.Contains(fault.SelectedNodes, node)
		})
	}
	for _, group := range groups {
		var names []string
		for _, relayIndex := range group {
			names = append(names, workload.FormatRelayName(relayIndex))
		}
		r.addNodeProcess(workload.Relay, group, names).startCommand.Nodes.KeepsRequests = slices.ContainsFunc(r.plan.RelayFaults[group[0]],
			func(index int) bool { return r.plan.Faults[index].Action == workload.Resubmit })
		relayIndexes = append(relayIndexes, group...)
	}
	relayProcesses := r.listProcesses(workload.Relay)
	for _, p := range relayProcesses {
		p.startCommand.Nodes.WorkerCount = 1 + workersPerCore*runtime.NumCPU()/len(relayProcesses)
	}
	r.addSourceProcesses(slices.Sorted(slices.Values(relayIndexes)))
	return nodes, relayIndexes
}

func (r *run) addNodeProcess(role workload.Target, indexes []int, nodeNames []string) *process {
	name := nodeNames[0]
	spec := &control.NodeSpec{RelayIndexes: indexes}
	for _, nodeName := range nodeNames {
		spec.ConfigPaths = append(spec.ConfigPaths, r.layout.GetPath(nodeName, config.FileName))
	}
	if r.options.WritesProfiles && (role != workload.Relay || len(r.listProcesses(role)) == 0) {
		spec.ProfilePath = filepath.Join(r.options.OutputDirectory, name+".pprof")
	}
	p := r.newProcess(name, role, indexes, control.Command{Nodes: spec})
	p.nodeNames = nodeNames
	r.processes = append(r.processes, p)
	return p
}

func (r *run) addSourceProcesses(relayIndexes []int) {
	if len(relayIndexes) == 0 {
		return
	}
	processCount := max(min(len(relayIndexes)/minSourceCount, runtime.NumCPU()/2), len(relayIndexes)/maxSourceCount+1)
	for groupIndex, group := range workload.Distribute(relayIndexes, processCount) {
		spec := &control.SourceSpec{Workload: r.plan.Text, RelayIndexes: group, IsEndless: r.options.KeepsRunning}
		for _, relayIndex := range group {
			spec.SocketPaths = append(spec.SocketPaths, r.layout.GetPath(workload.FormatRelayName(relayIndex), layout.EventSocket))
		}
		r.processes = append(r.processes, r.newProcess(fmt.Sprintf("sources-%d", groupIndex), workload.Source, group, control.Command{Sources: spec}))
	}
}

// newProcess returns a process that is not running yet. It is retired at the end of the run.
func (r *run) newProcess(name string, role workload.Target, indexes []int, startCommand control.Command) *process {
	p := &process{
		run: r, name: name, role: role, indexes: indexes, startCommand: startCommand, connected: make(chan struct{}),
		usage: record.ProcessUsage{Name: name, Role: string(role), RelayCount: len(indexes)},
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.created = append(r.created, p)
	return p
}

func (r *run) listProcesses(roles ...workload.Target) (processes []*process) {
	for _, p := range r.processes {
		if slices.Contains(roles, p.role) {
			processes = append(processes, p)
		}
	}
	return processes
}

// computeThreadCount returns GOMAXPROCS for a process with nodeCount relays or sources.
func computeThreadCount(nodeCount int) int { return min(1+nodeCount/nodesPerThread, runtime.NumCPU()) }

// checkThreadLimit refuses a network whose threads could use up the machine's process IDs, which would make every
// program on it fail. A process needs about 12 threads with its worker, and each relay one more while it blocks.
func checkThreadLimit(processCount, relayCount int) error {
	const threadsPerProcess = 12
	limitText, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	loadText, _ := os.ReadFile("/proc/loadavg")
	_, usedText, _ := strings.Cut(string(loadText), "/")
	var limit, usedCount int
	_, err := fmt.Sscan(string(limitText)+" "+usedText, &limit, &usedCount)
	if requiredCount := threadsPerProcess*processCount + relayCount; err == nil && usedCount+requiredCount > limit {
		return fmt.Errorf("%d processes with %d relays need about %d threads, but %d of the %d that kernel.pid_max allows are in use: "+
			"raise relays_per_process or use more machines", processCount, relayCount, requiredCount, usedCount, limit)
	}
	return nil
}
