# The crash of a command's background writer passed for a clean exit

**Found by** an independent model, testing `kalcount send -- COMMAND` on real processes.

**How it showed.** A command starts a background process that writes events, and exits with status 0. That process is killed within the next 5 s. `send` writes a last heartbeat, so events in the writer's buffer are missing unnoticed.

**Cause.** `send` sees only its child's exit status. It waits 5 s for the output to close, so that a background filter can flush, and the output closes alike after an exit and a crash.

**Fix.** On Linux, `send` is the subreaper of the command's descendants. Each orphan that ends until 0.2 s after the output has closed must have status 0. The kernel closes a process's descriptors before it reports the exit, hence that delay; it does not apply once no orphan is left. A descendant that its own parent waits for is that parent's to report.

**Cost.** `send` cannot know which orphan has written. A command that kills a subprocess and does not wait for it now fails too, with a message that names the cause.

**Not chosen.** Checking orphans only if the output outlives the command would make that failure depend on a race, and would miss a writer that crashes first.

**Test.** `TestCrashOfABackgroundWriterIsNoCleanExit`.
