# Collectors deny a round that only a departed one has

**Found by** a model, fixing [a wait without end](history-is-lacking-for-good.md).

**How it showed.** After a change of collectors, all present ones lose their state, and their backups lack a round of the previous generation. A departed collector has it, and is down at their start. They answer 404 for that round, and do not fetch it later, so it retires none of their approvals. The same holds if a wholly new generation restarts in its first fetch, and the previous one is then down.

**Cause.** Once every present collector has answered, a node stops waiting for departed ones that do not, unless none has stayed and it has no earlier round.

**Why it is open.** A departed collector normally stops for good, and one that will return looks the same. Waiting for it left restored and upgraded networks without a read quorum permanently.

**Workaround.** Back up after a change of collectors, or let the departed one run while the others are restored.

**Cost.** None, since nothing has changed.

**Test.** `TestRoundThatOnlyAStoppedDepartedCollectorHasIsNotDenied`, expected to fail.
