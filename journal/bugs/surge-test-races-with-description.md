# The test of a surge assumes that a result precedes a descriptor

**Found by** a run of CI on a busy machine.

**Symptom.** `TestAllocationFollowsACountrysSurge` saw a standard error of 32,101 for 102,852 clients in round 5, and then passed five times alone.

**Cause.** With rounds of 6 s, round 5 is described 1.5 s after round 2's report deadline. A later result serves round 6 instead, and round 5 then has the error of a reserve level, as round 2 has.
This follows from the schedule and fits the figure; the failed run's logs are gone. The product is right: a descriptor must not wait for a result.

**Fix.** The test checks the first round whose description certainly followed the result, by the measured time of that result. Its workload and limits are unchanged.

**Cost.** If round 2 takes over 7.5 s to finalize, no round can follow it, and the test skips its checks of the allocation. `TestGroupsGetBitsByTheirLatestPlausibleCounts` checks those without a clock.
