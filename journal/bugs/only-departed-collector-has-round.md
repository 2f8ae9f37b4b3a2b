# Collectors deny a round that only a departed one has

**Found by** a model, fixing [a wait without end](history-is-lacking-for-good.md).

**How it showed.** After a change of collectors, all present ones lose their state, and their backups lack a round of the previous generation. A departed collector has it, and is down at their start. They answer 404 for that round, and it retires none of their approvals, until they have fetched it. The same holds if a wholly new generation restarts in its first fetch, and the previous one is then down.

**Cause.** Once every present collector has answered, a node stops waiting for departed ones that do not, unless none has stayed and it has no earlier round.

**Fix of a part.** An independent model, reviewing this file, showed that the round was still denied 10 minutes after its holder's return. A node that stops waiting without a read quorum that has the history now keeps polling the previous generation, until one of its departed collectors has supplied the history. That state is not stored, so a restart ends the polls, as does the next generation.

**Fix.** [Complete ranges](../complete-ranges.md) replace that rule. The period stays unknown across restarts and generations, and its rounds answer 503 until each of its collectors has answered.

**Cost.** Such a node polls addresses that may never answer, and accepts valid evidence from a departed key for that long.

**Test.** `TestRoundThatOnlyAStoppedDepartedCollectorHasIsNotDenied`, `TestRoundIsFetchedWhenItsDepartedHolderReturns`.
