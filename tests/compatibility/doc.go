// Package compatibility checks that this release opens the files of earlier ones.
//
// Each directory in testdata holds the node directories of a small network that a release stopped in mid-round, a
// backup archive of its tally, and the results that the network must serve. Its keys are for this test only.
//
//	go test ./tests/compatibility -update
//
// rewrites the directory that currentFixture names. Once a release has shipped, its directory must not change:
// give currentFixture a new name first.
package compatibility
