// Package vectors checks the product against testdata/vectors, which docs/protocol.md describes.
//
//	go test ./tests/vectors -update
//
// rewrites those files. Their encapsulations and noise are random, so each update changes all of them.
package vectors
