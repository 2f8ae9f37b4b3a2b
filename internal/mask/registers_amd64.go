package mask

import "golang.org/x/sys/cpu"

// clearUpperHalves follows CIRCL's ML-KEM, which leaves the upper halves of the Y registers in use. Until they are cleared,
// some processors stall at each change between SSE and AVX instructions, and SHA-256 is several times slower.
func clearUpperHalves() {
	if cpu.X86.HasAVX {
		runVZEROUPPER()
	}
}

func runVZEROUPPER()
