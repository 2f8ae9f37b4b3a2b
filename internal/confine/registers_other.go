//go:build !amd64 && !arm64

package confine

// eraseRegisters has no implementation for this architecture.
func eraseRegisters() {}
