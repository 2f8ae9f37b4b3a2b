# Rejected lines left their number in memory

**Found by** an independent model, testing the clients.

**Symptom.** A daemon printed a log line beside each event. Minutes later, one image of `send --continuous` had a copy of the relay's reply per line, and so each second's exact count. The relay had a copy of the cause per line until its next round.

**Cause.** We had erased each known value by hand. The number of unreachable objects is a value too, and only the follower collected its garbage.

**Fix.** The relay and every form of `send` run with a garbage collector that overwrites what it frees, and collect every 3 s. A command gets its original `GODEBUG`.
The Go client runs in a daemon's heap, which we cannot erase, so it parses a reply with a known cause without allocating.

**Cost.** An idle relay takes 0.12% of a core in place of 0.09%, and an idle `send` 0.09% in place of 0.06%, in one run of 30 s each. Each `send` executes itself once more at its start. That first failed for a file in a chroot without `/proc`, as an independent model showed (`TestFileIsSentWithoutProc`).

**Tests.** `TestRelayKeepsNoCopyOfACausePerRejectedLine`, `TestRejectionsWithAKnownCauseAllocateNothing`, `TestCommandGetsTheOriginalGODEBUG`, `TestSendErasesAFilesEventsWhileItWaitsForTheOutcome`.

**The same elsewhere.** `send FILE` kept a committed batch's events in its decoder's buffers while it waited for the outcome. The same collections erase those. It keeps the file open and knows its size until then, to send it again after a crash of the relay.
