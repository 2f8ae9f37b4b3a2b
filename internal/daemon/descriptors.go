package daemon

import "syscall"

// descriptorBudget divides the limit on open files among a node's users of file descriptors. Peers and HTTP clients
// must not take those that storage needs, because a failed write ends a collector.
type descriptorBudget struct {
	// reserved covers files, listeners, workers and two connections per node of every collector.
	reserved int
	// These are numbers of sockets. A relay has only those of metrics.
	metrics, http, handshakes, relays int
}

func computeDescriptorBudget(openFileLimit int, hasMetricsListener bool) descriptorBudget {
	budget := descriptorBudget{
		reserved:   min(max(256, openFileLimit/32), 1024, openFileLimit/2),
		http:       min(512, openFileLimit/8),
		handshakes: min(1024, openFileLimit/8),
	}
	if hasMetricsListener {
		budget.metrics = min(16, max(openFileLimit/32, 1))
	}
	budget.relays = openFileLimit - budget.reserved - budget.metrics - budget.http - budget.handshakes
	return budget
}

func getOpenFileLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return 1024
	}
	return int(min(limit.Cur, 1<<30))
}
