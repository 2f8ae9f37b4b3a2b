# A former collector called published rounds `not_run`

**Found by** an independent model, testing the operator's tools.

**How it showed.** A removed keeper kept running over the next change of collectors. Its site then said that no later round had started, and `roster prune --url` removed a healthy relay on that answer.

**Cause.** Only a collector that still found itself in its latest generation checked whether it lacked a successor. One that had left already got answers to its polls, and dropped the rounds that it could not verify.

**Fix.** Every answer to a poll has the start of the generation in force. A node that lacks that generation answers 503 for what it does not hold, and its `status` says why. This replaces the flag for a removed collector.

**Not chosen.** Counting the announced rounds that fail to verify would also stop a node that is ahead of the others in a change.

**Cost.** One field of protocol 3 replaces another. A present collector that lacks a started successor answers 503 too.

**Test.** `TestFormerCollectorThatLacksALaterSuccessorDeniesNoRound`.
