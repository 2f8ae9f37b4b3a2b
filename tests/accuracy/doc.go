// Package accuracy compares the errors that results declare with those that they have, on networks of the kalcount
// binary with its own noise. The figures of docs/privacy.md come from
//
//	go test ./tests/accuracy -run DeclaredErrors -v -timeout 30m -relays 100 -bits 131072 -rounds 25 -missing 0,3,15,30
package accuracy
