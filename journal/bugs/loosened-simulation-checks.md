# Two looser checks of the simulation had no independent check

**Found by** a model, comparing changed tests with those that they replaced. No fault of the product was found. A model that wrote neither change planted these.

**The excuse for a boot in which the relay never ran.** Each plant ran up to 60 schedules of `-profile relays -faults 'misses a boot'`.

| Planted fault | Outcome |
|---|---|
| Every frame of such a boot is refused | Caught by seed 30 |
| A cut is refused if the frame before it is of such a boot | Caught by seed 38 |
| Every cut is refused after a reboot | Caught by seed 15 |
| A cut in any earlier boot is refused | Not caught |
| A cut in such a boot is accepted; downtime is ignored | Not caught. Both could only include a relay, and the excuse accepts only exclusions. |

So the excuse hides no exclusion outside such a boot that I planted, apart from the fourth, for which I did not find out whether any of the schedules has such a cut.

**The limit on calls above five nodes,** 1,600 per second for nine instead of 400, with `-profile majority -tally-nodes 9`:

| Code | Limit of 400 | Limit of 1,600 |
|---|---|---|
| Unchanged | Exceeded by seed 1 | |
| No pacer | Exceeded by seed 1 | Not caught in 6 schedules, nor with five nodes in 12 |
| No pacer, and backoffs of 1 to 5 ms | Exceeded by seed 0 | Not caught in 6 schedules |
| No pacer and no backoff | | Caught by seed 1 |

The former limit fails the unchanged code, so it could not have stayed. The present one catches a loop without a delay, and misses retries that are only too early. No default schedule has more than five nodes.
