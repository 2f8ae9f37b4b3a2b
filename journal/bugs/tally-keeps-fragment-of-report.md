# Words of a masked report stayed on the tally's stacks, in saved registers and in a pool

**Found by** `TestReportsLeaveTheTallysMemoryWithTheirRound`, on busy cores: in 2 of 9 runs, 1 of 18, 1 of 40 and 2 of 75.

**Symptom.** After the result, the tally still had about two words of one relay's masked report. They reveal counts only to someone who also has every keeper's mask for that relay.

**Causes.** There were four, and `EraseGarbage`, which overwrote only unreachable objects, reached none. Dumps of the pages showed the first two. The others appeared in 30 parallel copies of the test, each after the fixes before it.

| Fragment | Cause |
|---|---|
| Bytes 384 to 405 of 816, at the offset 0x148 of a page | `computeSketchChecksum` folds the sketch into an array on the stack, which for 4,096 bits is a copy. Later frames overwrote all but 21 bytes. Right after a report they were there in 2 of 4 captures, so the leak was the rule and only its survival was rare. |
| Bytes 0 to 16, among other 16-byte values 64 bytes apart | `memmove` leaves the start of its source in the register X4. A later preemption signal saved that in the runtime's scratch area of the processor, which only the next such signal overwrites. |
| A partial sum at an odd offset, in 1 of 360 runs | The CBOR library's pool kept the end of a stored shard, because shorter encodings reused that buffer between the two collections. |
| At least 48 bytes at the offset 0x650 of a page, in 2 of 420 runs | By that fixed position, a signal frame. The test's earlier capture signals each thread, and no later signal overwrote the frame. |

**Fix.**

- Each computation that copies words of a report, a partial sum or an audit share to the stack runs in `confine.Run`: the hashes, the residue and the projection. So do the audit's group sums, which are all that a keeper's main process computes from secrets.
- The tally runs with `asyncpreemptoff=1`, so the runtime saves no registers.
- An idle thread keeps its registers in the kernel, so `EraseGarbage` ends the tally's idle threads. It overwrites the frame of each thread's last signal with a new one.
- `codec.Encode` clears its own pooled buffer, in every role.

**Not chosen.** Confining the whole request: its reads and locks can block, and each blocked request would hold a thread. Confining each copy: crypto/tls and the CBOR library make some, and the next one would be forgotten.

**Wrong guesses.** That the first fragment came from a signal or from a stack's growth. That there was one cause, and then that there were two. The first form of the stack's test passed without the fix, because its relay had no sketch.

**Cost.** About 2 µs per report and per hash of a sum, and 64 KiB of stack for each goroutine that does either. The tally's goroutines are preempted only at function calls. A thread that is busy during the cleanup keeps its registers until its own work overwrites them.

**Tests.** `TestReportLeavesNoWordOnTheStack`, `TestEraseGarbageEndsIdleThreads`, `TestEraseGarbageOverwritesSignalFrames` and `TestEncodeLeavesNoCopyInAPool` fail without their fixes. No test fails without `confine.Run` around a register's hash or the audit's sums, whose frames were always overwritten. `TestReportsLeaveTheTallysMemoryWithTheirRound` is unchanged, except that it also requires the setting. In 24 parallel copies on five cores it found no fragment in 712 runs. Eight more timed out before their search, while a compilation starved their keepers.
