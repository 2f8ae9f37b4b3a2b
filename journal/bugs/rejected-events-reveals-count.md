# `rejected_events` published one relay's count

**Found by** an independent model, reproducing earlier findings.

**Symptom.** One client connected 20,000 times to a guard whose roster line lacked the role. The result showed 20,048 with sigma 82.

**Cause.** A type that only a distinct count reads has no `user_bound`, but its rejected events were counted under the other types' bound.

**Fix.** Events of such a type, and misspellings of it, never add to `rejected_events`. A line without a readable type still does, so such a measurement's default bound is at least 30,000.

**Not chosen, or failed.** A larger bound alone only moves the volume at which the count shows.

**Cost.** Only the source's log shows defects of that type, and `rejected_events` of such a measurement is noisier. The shipped measurement is unchanged.

**Test.** `TestTypeWithoutUserBoundAddsToNoCounter`, `TestRejectedEventsBoundCoversTypesThatNoStatisticCounts`. Five older tests of `event` expected the leak for that type, and now expect no count.
