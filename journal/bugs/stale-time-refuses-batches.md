# A paused tally without keepers cost batch relays their round

**Found by** an independent model, testing the fix of [sustained readings](stale-time-passes-for-sustained.md).

**Symptom.** The machine of a tally of one node was paused for longer than `max_source_gap` while all keepers were down. Relays refused batches and blamed their own clock or machine, and those without sources lost the round.

**Cause.** Nothing corrected the tally's time. It said that the time might be stale, but each such reading still overruled the right ones before it.

**Fix.** A reading that may be stale is discarded if it is behind an earlier one. So are the readings since that one, unless they are sustained, because the first answers after a pause still rest on recent votes. The relay goes on by its uptime, as in an outage of the tally.

**Cost.** After a time that was ahead, right readings without recent votes are ignored until the keepers are back. No report is accepted before that anyway. A relay whose first reading of a boot is stale still takes it.

**Test.** `TestTimeThatMayBeStaleOverrulesNoReading`, which fails without the fix.
