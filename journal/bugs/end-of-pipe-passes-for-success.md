# The end of a pipe passes for its writer's success

**Found by** an independent model, following up earlier fixes.

**Symptom.** A job in `job | kalcount send` was killed after 50 of 100 lines. `send` committed them and exited with 0, the failed pipeline was repeated, and the total had 150.
`daemon | kalcount send --continuous` wrote a last heartbeat on the same evidence.

**Cause.** A pipe ends in the same way after an exit and after a crash.

**Wrong guess.** We had [listed this as a proven limit](follow-unflushed-buffer.md). The two cases do look the same, but nothing obliges `send` to accept either.

**Fix.** Only an exit status or a file's size proves that an input is complete. A batch comes from a regular file, the null device or a command, and anything else is refused
before it is opened or read. The end of a plain pipe behind `--continuous` ends the run like a crash. That removed the wait for a late signal after a pipe's end, and
[the dating of a FIFO's end](fifo-end-postdates-backlog.md), which mattered only after a last heartbeat.

**Not chosen.** A closing line from the job would change every job, while `-- COMMAND` changes one command line. A terminal is refused too: `ssh -t` and `docker run -t` put a job behind one.

**Cost.** Piped jobs must change. A daemon behind a plain pipe loses the round of each restart.

**Tests.** `TestBatchFromAPipeIsRefusedUnread`, `TestEndOfAPlainPipeWritesNoLastHeartbeat`. In the promise check, a piped batch must fail, and a piped daemon now crashes before its `send` does.
