# A signal to an idle piped batch cost a healthy daemon's round

**Fixed** by [event streams](../event-streams.md). A batch is a transaction, so nothing of a signaled one counts, and its exit status 1 says so. Tests: `TestSignaledOrTornBatchCountsNothing`, `TestBatchThatFailsInARoundsLastSecondCostsNoRound`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** Beside a healthy daemon, a `send` got SIGHUP or SIGTERM 3 s after the only event of its open pipe. The relay was excluded.

**Cause.** [An earlier fix](partial-batch-in-continuous-mode.md) declared a loss after any signal that followed the first event.

**Fix.** A failed batch is a loss only if input that the command was given remains unsent: the rest of a file, an incomplete line, or bytes in the pipe (`batchProgress`). What a producer has not yet written is an unsent batch, which costs no round in continuous mode. In batch mode the record still costs the round.

**Cost.** In continuous mode, a relay is again included with 40 events if the producer would have written 60 more after the signal. `send` exits with 1.

**Why the rest is open.** In one execution the producer has written its 40 events and keeps the pipe open. In the other it has written 40 of 100, and is computing the next. Until it exits on the signal, `send` reads the same bytes in both, and no other party hears of the producer. A loss excludes a healthy relay in the first, and a goodbye omits events in the second.

**Not tried.** Waiting for the pipe's end after a signal, as `--continuous` does. A signal to the whole pipeline ends the producer too, so that end proves nothing.

**Test.** `TestSignaledPipeIsALossOnlyWithUnsentInput`, `TestUnreadBytesOfAnIdleReadersPipeAreUnsentInput`. `TestSignaledPipeWhoseProducerHasMoreEventsIsALoss` is expected to fail.
