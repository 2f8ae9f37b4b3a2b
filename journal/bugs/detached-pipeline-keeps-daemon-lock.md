# A detached process without the output kept the daemon's lock

**Found by** an independent model, testing [the supervisor](../send-supervisor.md).

**Symptom.** `send` was killed, and its daemon exited. A process that the daemon had started in a process group of its own lived on, and the next `send` counted no round until it ended.
That process either had a pipe as its standard output, or had closed the daemon's output after the supervisor's first scan of it.

**Cause.** The supervisor classified an orphan once, and took any pipe on descriptor 1 for a path to the output.

**Fix.** Once the command has exited, it scans all descendants at each tick. One may write if it has the output, or if its standard output is a pipe that no descendant reads. That also finds a writer below an orphan without the output, which used to be missed.

**Wrong guess.** We had thought that the worker of `worker | filter` looks like an unrelated pipeline once the filter has ended at a failed write. But its pipe then has no reader, and an unrelated one has.

**Cost.** A process whose descriptors the supervisor cannot read still counts as a writer.

**Test.** `TestDetachedProcessKeepsTheDaemonLockOnlyIfItMayWriteToTheOutput`.
