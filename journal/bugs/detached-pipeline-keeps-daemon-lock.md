# Open: a detached process without the output keeps the daemon's lock

**Found by** an independent model, testing [the supervisor](../send-supervisor.md).

**Symptom.** `send` is killed, and its daemon exits. A process that the daemon has started in a process group of its own lives on, and the next `send` counts no round until it ends.
That process either has a pipe as its standard output, or has closed the daemon's output after the supervisor's first scan of it.

**Cause.** The supervisor classifies an orphan once, and takes any pipe on descriptor 1 for a path to the output. Its SIGTERM reaches only its own group.

**Not built.** The finder proposed a fresh scan at each tick, in which a pipe counts only while some descendant has the output. But after the kill of `send`, the last stage of `worker | filter` ends at its first failed write.
A worker that ignores this then looks like an unrelated pipeline, and would carry uncounted traffic beside an included relay. Draining the output keeps the filter alive, but [then a daemon never ends](../send-supervisor.md).
The exclusion is the safe outcome, so it stays.

**What to do.** End that process. systemd does so before a restart.

**Test.** `TestDetachedPipelineWithoutTheOutputDoesNotKeepTheDaemonLock`, expected to fail.
