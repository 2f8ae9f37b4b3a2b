package system

import "syscall"

// DescriptorBudget divides the limit on open files among a node's users of file descriptors. Peers and HTTP clients
// must not take those that storage needs, because a failed write ends a collector.
type DescriptorBudget struct {
	// reserved covers files, listeners, workers and two connections per node of every collector.
	reserved int
	// These are numbers of sockets. A relay has only those of metrics.
	Metrics, HTTP, Handshakes, Relays int
}

func computeDescriptorBudget(openFileLimit int, hasMetricsListener bool) DescriptorBudget {
	budget := DescriptorBudget{
		reserved:   min(max(256, openFileLimit/32), 1024, openFileLimit/2),
		HTTP:       min(512, openFileLimit/8),
		Handshakes: min(1024, openFileLimit/8),
	}
	if hasMetricsListener {
		budget.Metrics = min(16, max(openFileLimit/32, 1))
	}
	budget.Relays = openFileLimit - budget.reserved - budget.Metrics - budget.HTTP - budget.Handshakes
	return budget
}

// DivideOpenFileLimit returns the budget of this process.
func DivideOpenFileLimit(hasMetricsListener bool) DescriptorBudget {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		limit.Cur = 1024
	}
	return computeDescriptorBudget(int(min(limit.Cur, 1<<30)), hasMetricsListener)
}
