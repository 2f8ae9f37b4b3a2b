# `ErrBlockTimeout` dropped an event without declaring it

Found by an independent model, testing clocks.

**How it showed.** With `BlockTimeout` and a paused relay, 66 calls of `Send` failed, `Close` returned nil, and the relay was included without those events.

**Cause.** `Send` returned before it had counted the event or lost a tick.

**Fix.** The timeout is a loss, as with `ReportLoss`.

**Not chosen.** Sparing a caller that retries: equal events are common, so the client cannot recognize a retry.

**Cost.** A program that retried after `ErrBlockTimeout` now loses the round, and needs a longer `BlockTimeout`.

**Test.** `TestBlockTimeoutIsADeclaredLoss`.
