# Open: a fragment of a masked report sometimes stays in the tally's memory

**Found by** `TestReportsLeaveTheTallysMemoryWithTheirRound`, on busy cores: in 2 of 9 runs, and in 1 of 18 at 39b2718d.

**Symptom.** After the result, the tally still has about two words of one relay's masked report. They reveal counts only to someone who also has every keeper's mask for that relay.

**Cause.** Not found. All three fragments were at the offset 0x148 of a page, and the one that we read lay between pointers of the runtime. That suggests a stack, or saved registers.

In 1 of 40 further runs, all at once on 9 cores, the fragment had the same offset and neighbors. It was bytes 384 to 401 of the last report's 816, so it is not the last block of the vector's hash.
The tally handles reports outside `confine.Run`, and `EraseGarbage` overwrites no stack. Confining `handleReport` is untried, and would not cover TLS or the decoder.

**Test.** That test fails when it happens. No test shows it on demand, so none is expected to fail.
