//go:build !amd64 && !arm64

package event

// eraseRegisters has no implementation for this architecture.
func eraseRegisters() {}
