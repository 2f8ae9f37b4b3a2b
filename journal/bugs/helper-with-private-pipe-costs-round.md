# A helper whose standard output was any pipe counted as a writer

**Found by** an independent model, testing the clients.

**Symptom.** A daemon terminated a helper at its clean stop, without waiting for it. That cost the round, and failed a job, if the helper's standard output was a pipe: either the standard error of `send`, as in a container, or a pipe to the daemon.

**Cause.** [The supervisor](orphan-failure-costs-wrong-round.md) takes a pipe for the output, to which a filter can copy it. The manual did not say so.

**Fix.** The standard error of `send` is no such pipe.

**Limit.** A pipe to the command stays one. Take a command that reads its subprocess's pipe and exits with 0, while that subprocess ends by SIGTERM and is not waited for.
In one execution the pipe has control messages. In the other it has events that the command copies, as in `exec cat < <(producer)`, and the subprocess dies with some in its buffer.
The descriptors, the statuses and the output are the same, and the second total would lack events. So the finder's script still fails for that helper. A command that waits for its subprocess avoids it.

**Test.** `TestPipeOfAHelperMayLeadToTheOutputUnlessItIsStandardError`.

**Related**, from the same model. Two more clean stops cost the round, and the manual now names them. A helper that hides its descriptors looks like one that has the output.
A [last line without a newline](unterminated-text-costs-round.md), such as `Bye.`, looks like a block-buffered output whose rest, with its events, was never flushed.
