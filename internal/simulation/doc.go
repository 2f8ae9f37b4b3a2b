// Package simulation runs the real relay, keeper and tally state machines on one goroutine, over a simulated
// clock, network and disk. A seed determines the network, its faults and every interleaving. The package has
// test files only, so nothing of it is linked into a binary.
//
//	go test ./internal/simulation                                                    # the quick set
//	go test ./internal/simulation -v -run TestSchedules -seeds 0:1000 -processes 4   # a range; the end is exclusive
//	go test ./internal/simulation -run TestSchedules -seeds 42 -log -v               # one seed, with every call and log line
//	go test ./internal/simulation -v -run TestMutations -mutations -processes 4      # the planted bugs
//
// The flags -profile, -faults, -tally-nodes and -keeper-nodes narrow the schedules. They change each seed's schedule, so
// a seed repeats only with the same ones, and with the same product code.
//
// journal/deterministic-simulation.md describes the model and its limits.
package simulation
