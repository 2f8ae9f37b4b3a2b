# Round keys could reach swap

**Found by** an independent model, reviewing the documented limits.

**Symptom.** Outside the package's unit, nothing kept a worker's memory out of swap, where an erased key stays readable. This was found by reading.

**Cause.** No memory was locked.

**Fix.** A keeper and its workers call `mlockall`, but only where no limit applies: Go reserves far more address space than the usual 8 MB, and an allocation beyond a limit would end the process. A keeper that cannot lock refuses to start if it can use swap that is neither zram nor on dm-crypt, and still erases its expired keys.

**Cost.** On such a machine the operator needs one setting. Swap that is enabled after the start, and hibernation, are not noticed. The FreeBSD code is untested, and no test has run beside real swap.

**Tests.** `TestWorkerLocksItsMemory`, `TestOnlyUsableUnencryptedSwapIsFound`.
