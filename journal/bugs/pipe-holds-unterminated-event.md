# `send --continuous` held an event until its newline

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A daemon wrote each newline before the next event. The last event of a round counted in the next one.

**Cause.** `sendLines` kept the bytes in its `Splitter` while the marks closed ticks.

**Fix.** After each read of a daemon's pipe, a complete JSON object is sent without its newline, as for a log (`FlushObject`). The follower's time limit for an incomplete object was not ported: a daemon that flushes each event, as it must, leaves none.

**Cost.** None.

**Test.** `TestMarkOfAPipeFollowsAnEventWithoutANewline` in `cmd/kalcount`.
