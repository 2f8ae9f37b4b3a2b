# A relay reported without a source that it had refused at a limit

Found by an independent model, testing sources.

**How it showed.** At 16,384 IDs, and at 64 connections, a running source was refused and the relay was included without its events.

**Cause.** A refusal left no record.

**Fix.** At the limit of IDs the relay gives up the round, which frees its IDs for the next. At the limit of connections it reads the hello first: a daemon then counts as disconnected, and a batch delays the seal while it keeps trying.

**Cost.** Such a round is lost.

**Test.** `TestSourceLimitCostsOnlyItsRound`, `TestDaemonWithoutAFreeConnectionCostsItsRound`.
