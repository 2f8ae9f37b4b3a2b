// Package finalize times the end of a round, from the report deadline until a client has verified the result, for more
// relays than one machine can run as processes. Collectors, their disks and their connections are real. The relays'
// requests go straight to the tally's handler, and the vector is small unless -full-vector is set.
// Each round prints the milliseconds until the tally holds the proposal, the first vote, the certificate and the result.
//
//	go test ./tests/finalize -run '^$' -bench 'Finalize/6500$' -benchtime 3x
//	go test ./tests/finalize -run '^$' -bench 'Finalize/100000$' -benchtime 1x   # about 2 minutes on 32 cores
package finalize
