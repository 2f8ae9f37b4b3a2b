// Package simulation runs the real relay, keeper and tally state machines on one goroutine, over a simulated
// clock, network and disk. A seed determines the network, its faults and every interleaving. The package has
// test files only, so nothing of it is linked into a binary.
//
//	go test ./internal/simulation                                          # the quick set
//	go test ./internal/simulation -v -run TestSchedules -seeds 5000:6000   # a range; the end is exclusive
//	go test ./internal/simulation -v -run TestSchedules -seeds 42:43 -log  # one seed, with every node's log
//	go test ./internal/simulation -v -run TestSchedules -faults 'relay'    # only the faults with a matching name
//	go test ./internal/simulation -v -run TestReasons -seeds 0:1000        # outages around an expiry, and who is named
//	go test ./internal/simulation -v -run TestMutations -mutations         # deliberate bugs, against the schedules
//	go test ./internal/simulation -v -run TestRevertedFixes -mutations     # fixed bugs, against their unit tests
//
// Repeatable cryptography is global to a process, so schedules run in parallel only in separate processes:
//
//	go test -c -o simulation.test ./internal/simulation
//	seq 0 1000 99000 | xargs -P 20 -I{} sh -c './simulation.test -test.v -test.run TestSchedules -seeds {}:$(({}+1000))'
//
// journal/deterministic-simulation.md describes the model and its limits.
package simulation
