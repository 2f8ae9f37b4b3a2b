# Collectors without the history lost a successor's first round

**Found by** an independent model, testing recent fixes.

**How it showed.** The tally and a keeper were restored, and a successor replaced the other keeper, which was gone for good. Its first round was never described.

**Cause.** A node [without the history](peer-without-history-ends-catch-up.md) signed nothing until every collector of the present generation had answered. The lost one left that generation only at the successor's start, after the time for its first descriptor.

**Fix.** For signing, every collector of an installed successor suffices too. Answers of the API and aborts still wait for the start.

**Cost.** The approvals are replayed without [rounds that only a stopped, leaving collector has](only-departed-collector-has-round.md) from the successor's installation on, and not only from its start.

**Test.** `TestCollectorsWithoutHistoryMaySignTheFirstRoundOfASuccessor`.
