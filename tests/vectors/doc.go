// Package vectors checks the product against testdata/vectors, which docs/formats.md describes.
//
//	go test ./tests/vectors -update
//
// rewrites the files of version 4. Their encapsulations are random, so each update changes all of them. The files of
// versions 1 to 3 never change.
package vectors
