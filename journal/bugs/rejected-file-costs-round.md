# `send` of a large file in the wrong format timed out while the relay answered

Found by an independent model, testing the clients.

**How it showed.** A CSV file of 22 million lines ended after 71 s without a goodbye, and cost the round of the relay's daemon.

**Cause.** The relay answers each rejected line, and the waits for buffer space and for the bye had fixed deadlines.

**Fix.** Both end only after a whole timeout without a rejection. And a batch reads on only while its unacknowledged lines, at the share of rejections so far, hold at most 100,000 further ones.

**Wrong guess.** The longer waits alone still cost the round: the first ticks took the relay until after the report deadline.

**Cost.** After a rejection, a wait can take up to twice the timeout. A large file with a rejected line takes up to a second longer.

**Tests.** `TestBlockTimeoutRestartsWithEachRejection`, `TestSendWaitsWhileTheRelayRejectsLines`, `TestSendDoesNotRunAheadOfRejections`.
