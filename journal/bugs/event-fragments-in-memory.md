# Fragments of events could stay in a relay's memory; outside Linux they still can

Found by a model, measuring the stack for [erasure](../erasure.md#limits).

**How it showed.** A line nested about 80 levels deep, or a measurement with over 255 fields, needed more than the 20 KiB of stack that are erased. The runtime then moved the stack, and left the old copy.

**Cause.** The scanner recursed once per level, and a wide measurement's field values were an array of 64 KiB on the stack.

**Fix.** The scanner keeps the open brackets in an array of 99 bytes. Over 256 field values are in one heap array per round, which is erased after each line.

**Still open.** On FreeBSD, and on architectures other than amd64 and arm64, a signal can save registers where nothing overwrites them, and freed objects are not overwritten. That needs a thread's signal mask without cgo, and no such machine was available to test it. On every platform, the `client` package cannot erase its caller's stack, and no program can erase flash, swap or the kernel's buffers.

**Cost.** With over 255 fields, sources take turns in counting.

**Test.** `TestEveryLineIsCountedWithinTheErasedStack`; expected to fail: `TestErasureOnEachReleasedPlatform`.
