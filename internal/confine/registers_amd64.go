package confine

import "golang.org/x/sys/cpu"

// hasAVX tells eraseRegisters whether the processor has Y registers.
var hasAVX = cpu.X86.HasAVX //nolint:unused // Read by registers_amd64.s.
