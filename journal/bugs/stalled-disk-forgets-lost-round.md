# A relay with a stalled disk forgot that it had given up a round

**Found by** an independent model, testing the sources.

**Symptom.** After a crash in an outage of the tally, it was included with none of an undeclared daemon's 30 events.

**Cause.** The marker beside the socket was written only after an error, and a stalled write has none.

**Fix.** The marker is written, in a task, whenever a loss is neither confirmed nor known to be stored.

**Failed attempts and wrong guesses.** The first condition named the phase `fencing`, but a relay without sources has left it by then. The finder's script showed that.

**Cost.** An empty file for a round that is given up before its enrollment.

**Tests.** `TestLossOutlivesAStalledWrite`.
