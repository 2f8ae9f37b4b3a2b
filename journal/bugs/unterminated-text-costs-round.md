# Last text without a newline costs the round

**Open.** **Found by** an independent model, testing the clients.

**Symptom.** A daemon under `send --continuous -- COMMAND` prints `Bye.` without a newline, and exits with 0. `send` writes no last heartbeat, so the round excludes the relay. A job's batch fails in the same way. No total is wrong.

**Cause.** `send` takes any incomplete line but a whole JSON object for the end of a buffer whose rest was never flushed.

**Not chosen.** `send` could accept an incomplete line without a brace. But a program that mixes text with events, and ends by `_exit(0)` with a block-buffered output, can stop within such text too. Its later events would then be missing from a published total.
Nothing was built. A newline, or standard error, avoids the exclusion.

**Test.** `TestLastLineOfTextWithoutANewlineCostsNoRound`, expected to fail.
