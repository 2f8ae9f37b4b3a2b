// Package links runs a round over real TCP, with Reno, on emulated links of finite rate. It needs root on Linux.
//
// Each collector's node is a kalcount process in a network namespace of its own. The relays are the product's state machine
// and transport, all in the test's process, with their files in memory and a known value in place of their noise. A further
// process forwards every IP packet between the namespaces, none of which has a route to any other host.
//
//	go test ./tests/links -run '^$' -bench Burst -timeout 2h                  # all rows, about 40 minutes on 4 cores
//	go test ./tests/links -run '^$' -bench 'Burst/50Mbit/wide/destroy' -relays 2000
package links
