# `send --continuous` said a clean goodbye after its daemon had died within a line

Found by an independent model, testing the clients. v0.2.0 has it too.

**How it showed.** The relay rejected the fragment, and was included without that event.

**Cause.** The end of the input ended the last line, whatever it held.

**Fix.** A pipe that ends with the start of an event is a loss, by the rule for a log's lines. For a batch it leaves the record of a [failed one](undelivered-batch-is-missed.md).

**Cost.** None.

**Tests.** `TestContinuousPipeThatEndsWithinAnEventIsALoss`, `TestPipeThatEndsEarlyIsRecorded`.
