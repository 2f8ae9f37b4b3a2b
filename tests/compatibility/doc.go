// Package compatibility checks that this release opens the files of earlier ones.
//
// Each directory in testdata holds the node directories of a small network that a release stopped in mid-round, backup
// archives, and the results that the network must serve. Its keys are for this test only. Release v0.N.0 wrote vN with a
// fake clock, and vN-pending with its binary and commands. These directories never change. Before a release, add its own:
//
//	go test ./tests/compatibility -write-fixture testdata/vN
package compatibility
