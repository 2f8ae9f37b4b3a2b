# New collectors listed only their own rounds

**Found by** a model, reviewing [the catch-up](peer-without-history-ends-catch-up.md).

**How it showed.** Every collector was re-keyed, and the previous ones were down at the new ones' first start. `/v1/rounds` answered 200 without the earlier rounds, whose results answered 503.

**Cause.** Only the look-up of one round checked whether the node awaits the previous generation.

**Fix.** The list checks that too.

**Cost.** Until one previous collector answers, or the next generation starts, the list answers 503. So `kalcount results` cannot list rounds, `status` shows no history, and `backup` needs a stopped node. Rounds go on, and single results are served.

**Test.** `TestNewCollectorsFetchTheHistoryAfterTheirGenerationHasStarted`.
