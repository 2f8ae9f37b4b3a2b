//go:build amd64 || arm64

package confine

// eraseRegisters zeroes the general-purpose and vector registers that Go code may leave data in.
func eraseRegisters()
