# The crash of a command's background writer passes for a clean exit

**Found by** an independent model, testing `kalcount send -- COMMAND` on real processes.

**How it showed.** A command starts a background process that writes events, and exits with status 0. That process is killed within the next 5 s. `send` writes a last heartbeat, so events in the writer's buffer are missing unnoticed.

**Cause.** `send` sees only its child's exit status. It waits 5 s for the output to close, so that a background filter can flush, and the output closes alike after an exit and a crash.

**Fix.** Open. `send` could become the subreaper of the command's descendants and require status 0 of each.

**Test.** Expected to fail: `TestCrashOfABackgroundWriterIsNoCleanExit`.
