# A reverted or copied tally node joined through one peer

Found by an independent model, testing known limits.

**How it showed.** One old disk and a 6 s outage of another node lost a confirmed report. A copied disk in a partition gave two signed proposals.

**Cause.** A node joined through one peer after 2.5 s if its disk said that it was current, which an old disk says too.

**Fix.** Only a process that has run since before the round joins through one peer. Any other waits for both, until one grace period before the expiry (at least 12 s), when waiting longer would lose all reports. That last resort can still [lose a confirmed report](last-resort-join-loses-report.md), but [the relays' consent](second-proposal-after-tally-amnesia.md) refuses a second proposal.

**Failed attempts.** Requiring both peers always would stop every new round while one node is down. Failing each impossible join raised the backoff, and delayed the real one. During the wait, a refusal and a silent node doubled a voter's timeout with each attempt, which then delayed the recovery (`TestWaitForAJoinDoesNotLengthenTheTimeout`). A join that then waited for the silent peer again took 7 s of the relays' time, and excluded one in 12 of 500 simulated schedules (`TestJoinThatHasWaitedForAnUnresponsivePeerEndsAtOnce`). Without the 12 s, a grace period of 4 s lost the round (`TestPartialJoinLeavesTimeToReportUnderAShortGrace`).

**Cost.** If one of three nodes is down and another restarts, the open rounds wait until the first is back or replaced: up to 20 hours as shipped. `status` says so.

**Test.** `TestRevertedNodeWaitsForThePeerWithTheConfirmedReport`, `TestRestartedMajorityPublishesBeforeTheExpiry`.
