//go:build !amd64

package mask

// clearUpperHalves does nothing: only amd64 has Y registers.
func clearUpperHalves() {}
