# Fragments of events could stay in a relay's memory

Found by a model, measuring the stack for [erasure](../erasure.md#limits).

**How it showed.** A line nested about 80 levels deep, or a measurement with over 255 fields, needed more than the 20 KiB of stack that are erased. The runtime then moved the stack, and left the old copy.

**Cause.** The scanner recursed once per level, and a wide measurement's field values were an array of 64 KiB on the stack.

**Fix.** The scanner keeps the open brackets in an array of 99 bytes. Over 256 field values are in one heap array per round, which is erased after each line.

On FreeBSD, a signal could also save the registers where nothing overwrites them. Counting now blocks signals there too.

**Wrong guess.** That a thread's signal mask needs cgo on FreeBSD. The Go runtime sets it with a plain system call, and the fix makes the same call.

**Not checked.** No FreeBSD machine was available. That code is compiled and vetted, and its constants were compared with the runtime's, but it has never run, and no memory was searched there.

**Limits.** Architectures that have no release keep their registers. The `client` package cannot erase its caller's stack, and no program can erase flash, swap or the kernel's buffers.

**Cost.** With over 255 fields, sources take turns in counting.

**Test.** `TestEveryLineIsCountedWithinTheErasedStack`, and `TestErasureOnEachReleasedPlatform`, which checks only the files of each build.
