# Status judged a keeper by its number of nodes, not by those with the key

Found by independent models, testing keepers.

**How it showed.** With node 0 of a newly grown keeper down, `status` said that rounds go on and advised `node replace`, which destroyed them. It was clean before a replaced node had answered. One cut link gave `round_key_lost`. The reason of a round whose keeper had lost two disks named only the healthy keepers.

**Cause.** Health and observations counted failed polls. A hint for a revision was reported as a loss.

**Fix.** A keeper's node lists the started rounds for which it reaches fewer than two holders. A failing node that an open round depends on is `collector_unreachable`, with the action to start it with its disk, and observations name such a keeper. A sibling without a recent answer at its present address is `redundancy_lost`. Only a proven loss is `round_key_lost`.

**Tried or rejected.** Listing the keepers without an abort vote would name healthy ones, since an aborted round need not have every vote.

**Cost.** One field in a keeper's status, and an optional one in a signed observation. `redundancy_lost` shows for one round trip after a start.

**Test.** `TestRoundThatTheOtherNodesCannotFinishIsReportedAndExplained`, `internal/keeper/status_test.go`.
