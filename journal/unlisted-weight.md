# Weight outside the roster, and per role

**Problem.** The estimate took the roster for the network. After the recommended pruning of 3 of 10 relays, "the whole network's total" fell from
1,000 to 700 billion, at 100% coverage and with an interval of noise alone. Every rollout starts in that state. In five pairs of Tor's listings, two
days apart, 7.5 to 11.4% of the guard probability was at relays that the earlier listing did not have as guards.

One weight for both roles was wrong too. In Tor's listing of 2026-10-17, 1,289 relays with both flags had 23% of the guards' weight and no guard
traffic. With each of the ten largest hosting networks absent in turn, only 6 of 10 intervals contained the truth.

## The record

| Option | Outcome |
|---|---|
| List the other relays too | They need keys, and count against the thresholds and the noise |
| A flag that keeps the unlisted weight | The default stays wrong |
| The network's total weight, less the rows | No bookkeeping, and a deleted row is handled. But weights rescaled by hand give any estimate, silently. |
| The unlisted weight alone | A row that is deleted by hand repeats the fault |
| Chosen: the unlisted weight, with the rows' total as a check | After either edit the record is void, and outputs speak of the listed relays |

The record is in the file, because that is what collectors sign, approve and copy. It first stood in comment lines, which Python's `csv.DictReader`
took for the header, so three programs that read rosters failed. It is now spread over a last column. Only its sums are in the digest and the result, with each
role by its name. The file also remembers each unlisted relay's roles and weights. Without those, three pruned relays of weight 350 that return at the
median of 100 would leave 50 outside a roster that lists everyone. `remove` adds to the record like `prune`: a relay that is removed for sending garbage
still carries traffic, and the interval's lower end covers one that has left.

A roster without the new fields has its old encoding. A `ROLE_weight` cell that equals `weight` is not encoded, so that only files in which the
column has an effect change their digest. Each column is scaled by itself: with one factor, probabilities beside bandwidths of 10^11 in all would keep four decimals.

## The interval

Unlisted relays have no known operators, and are no random sample. They count as one operator, with sizes like those of the listed relays.
`go test ./internal/estimate -run Outside -v`, 1,000 rounds each, gives the percentage of intervals that contain the truth (and their mean width):

| Missing | If they were listed | As one unlisted operator |
|---|---|---|
| 3% of operators, 1,000 relays | 96.1 (5.7%) | 99.5 (6.9%) |
| 30% of operators | 98.3 (42%) | 100 (63%) |
| 30% of 10 relays | 98.6 (110%) | 96.3 (117%) |
| 30% that are twice as busy as their weights | 3.8 (32%) | 57.9 (48%) |

## Limits of a followed roster

Treating the record as one more relay in the total variation distance was the first idea. In an early rollout it hides everything: a change from 90%
to 95% unlisted doubles every estimate, and would count as 0.05. The moved weight is therefore a share of the greater listed share, which gives 0.5
there, and the old figure without a record.
