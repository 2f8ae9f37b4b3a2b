# Grouped distinct counts

## Problem

A network like Tor looks first at its clients per country, and kalcount could only count all clients. One sketch per country would
cost 250 epsilons. The goal is 30 countries with a standard error within 10%, and the total within 1%, for 2 million clients, epsilon
0.5 and 15% of the relays missing. The countries are those of `internal/testnet/countries`.

## The limit

A group of n identifiers in B bits has a relative error of exp(n / B) * sqrt(B) / (b * n), where b is the signal of an empty sketch. The minimum is
2.33 / (b * sqrt(n)), at B = 2n. Further bits add only noise.

| Missing, `noise_fraction` | b | Least count within 10% | Countries |
|---|---|---|---|
| 3%, 0.93 | 0.264 | 7,600 | 36 |
| 15%, 0.82 | 0.249 | 8,500 | 32 or 33 |
| 15%, 0.93 | 0.145 | 25,700 | 14 or 15 |

Country 30 has 9,893 clients, so the allocation may lose at most 7%. A smaller country needs a counter: Tor's directory requests divided by 10,
with `user_bound = 15`, have a sigma of 127 users.

## Second reading of the privacy arguments

A model that had not written the design read it before any code existed.

| Claim of the design | Verdict |
|---|---|
| An identifier with one group affects one bit, so the groups share one epsilon | Holds only if the group is a function of the hashed bytes. `::1` and `0::1` have one hash, so a match on their text would give one identifier two bits. An address therefore matches only by `cidr`, and other identifiers after unescaping. |
| `max_groups` = k, with epsilon / k per bit | The arithmetic holds, but no relay can enforce k: it does not see the other guards' events. Pinning the daemons' GeoIP version would rest the guarantee on 3,000 operators. Rejected. It would also cost 2.3 times the error for k = 2, and 3.8 times for 3. |
| With disjoint hash intervals an identifier affects one bit whatever its groups | Holds, also for a salt that the adversary chose: the salt fixes the only bit that the identifier can affect. It needs one salt for all groups, and no group in the hash input. |
| Relays and keepers must validate the intervals | Necessary as designed, and the first way in which a tally's parameters could cost privacy. The descriptor now has only lengths, from which a relay computes consecutive intervals, so an overlap has no encoding. Whether they must be disjoint follows from the approved measurement. |
| The total needs no epsilon | Holds, as post-processing. With disjoint intervals the sum counts an identifier once per group, so none is published. |
| Publishing each level's set bits | No cost: a result already yields every bit. |
| The allocation follows earlier estimates (not argued) | Holds if it reads only published results. Adaptive composition has the same bound. |
| Sampling adds privacy | Rightly rejected: the salt is public. |
| The proof holds for any target t >= c + 3 | Holds: (m - c) + max(0, t - m) >= t - c for every m. t must be fixed before the slices are drawn, which the descriptor does. |
| A tiny group, such as one address (not argued) | Reveals no more than an ungrouped sketch, in which anybody can locate an address's bit. |

Another model later checked the code against this table, including the encoding by lengths, and found no flaw. `NewHasher` makes the intervals consecutive even for parameters that `Validate` would refuse, and `markIdentifier` selects the group from the bytes that it hashes.

## The design-stage mechanism

Bits in proportion to the count to the power 2/3, at most 2.5 per identifier and at least 1,024. Four levels, with 13/16 and three times 1/16 of the bits, at
loads 8 times apart. One Fisher scoring step from an expected count, unless the likelihood rejects that by 8. The expected count moves by a quarter of the difference.

| Rank, at 3% missing | Identifiers | 2^19 bits, derived | 2^21, simulated | Limit |
|---|---|---|---|---|
| 1 | 347,300 | 6.2% | 2.7% | 1.5% |
| 20 | 16,740 | 17% | 7.2% | 6.7% |
| 50 | 4,808 | 26% | 12.3% | 12.6% |
| 100 | 630 | 37% | 35% | 35% |
| Total | 2,000,000 | 2.1% | 0.88% | 0.62% |
| Countries within 10% | | 6 | 34 | 36 |
| Mean upload, KB | | 48 | 152 | 291 |

Other design-stage figures: five disjoint groups have at most 2.2 times the error, against 7.6 with a fifth of the epsilon. An ungrouped count
falls from 1.41% to 0.94% with 1,179,648 bits, to 1.31% with `noise_fraction` 0.97, and rises to 1.73% with ternary cells of the same upload.

Its simulator, run for 2,000 rounds at 15% missing and a target of 0.82, gave rank 30 an error of 9.9% and the total 1.02%: no margin on either goal.
Its interval covered one mode, and at 27% missing once said "at least 926,503" for 1,075 clients.

## The chosen mechanism

[Privacy](../docs/privacy.md#distinct-counts) and [the final rules](#the-final-rules) specify it. Each row changes one choice. A row is 200 series from a cold start, rounds 10 to 19, with
normally distributed set bits. The errors are declared ones, and countries are counted by standard error over estimate.

| Variant | Countries within 10% | Rounds below 30 | Total |
|---|---|---|---|
| **Chosen** | **32.0** | **0.4%** | **0.92%** |
| Equal bits | 0 | all | 3.67% |
| Power 1/2 | 32.2 | 0.3% | 0.98% |
| Power 1 | 23.6 | all | 0.97% |
| Reserve levels without the cap of 1,024 bits | 30.6 | 9.9% | 0.99% |
| 2 bits per identifier, not 1.7 | 31.8 | 0.4% | 0.93% |
| Preparing for the estimate plus its error, not the greater of both | 31.9 | 0.5% | 0.94% |

By standard error over true count, the chosen one has 32.3 countries, and 1.6% of the rounds are below 30. The cap has a price: in the three rounds after a sudden
200-fold surge of rank 20, two thirds of its errors are within 36% instead of 24%.

- **Three levels, 16 times apart.** A level is useful from a load of 0.2 to 3. Ratios of 12 and 24 gave the same steady state.
- **Unused bits go to the reserve levels.** The tables predate this. A run with 8 countries used 2% of its bits, and had a standard error of 100% after a surge.
  With 250 countries the change costs 0.1 country, and 9 instead of 12 groups lack an upper end at 27% missing.
- **No state but results.** The error is flat around its optimum: a forecast that is 20% off costs 1%. So the ungrouped rule, the greater of the two latest
  estimates, is enough. A running average would need a field in the descriptor, and would count a result twice after a lost round.
- **Groups are matched by label,** so a new GeoIP table causes no cold start.
- **The descriptor lists the levels.** That costs about 7 KB, and lets the tally change the allocation without a release for relays.
- **An ungrouped count keeps one level,** and with it its encoding, value, standard error and saturation rule. Released results keep their figures.

## Estimator

The last two columns give the worst low end, as a multiple of the true count or of 500.

| Estimator | Bias of the total: steady, 27% missing | Totals covered: first rounds, 27% missing | Worst in 150,000 first-round intervals | In 100,000 at 27% missing |
|---|---|---|---|---|
| Maximum likelihood, with all counts within 1.92 of it | +0.3%, +228% | 56%, 16% | 124 | 828 |
| With the two penalties | 0.0%, -0.2% | 94%, 97% | 66 | 2.7 |
| And every lower mode that is not rejected | 0.0%, -0.1% | 95%, 97% | 24 | 2.8 |
| **And a low end within 3.5 times every count that is not rejected** | 0.0%, -0.3% | 98%, 97% | 4.0 | 2.4 |

The groups' intervals covered 94.7 to 95.3% in every row, so coverage alone would have hidden all of this.

- The scoring step needs the expected count, and cannot report more than that plus one identifier per bit. The penalty of half the load
  removes the same bias from the bits alone.
- Wrong guess: that spanning the modes bounds the worst error. With reserve levels of 840 bits, the likelihood can fall slowly over two decades, without a mode.
- Testing against a load of 1 instead of 0.5 missed more surges: in a first round, errors were 2.3 times the declared ones instead of 1.2.
- Twice the second penalty, which is Jeffreys' prior, made a first round's total 32% too low instead of 8%.
- Skipping the second maximum where a bound shows that it cannot win took 250 estimates from 9.9 to 6.9 ms.

## The final rules

**Allocation.** A group's main level gets bits in proportion to its count to the power 2/3, at most 1.7 per sampled identifier, and at least the minimum of [the test of the signal](#the-test-of-the-signal).
Two reserve levels measure a surge of up to about 1,000 times. Each has an eighth of that proportional share, at most 1,024 bits, and samples 16 times fewer identifiers per bit than the level before it.

**Estimate.** The value maximizes the log-likelihood less half the main level's load, its sampled identifiers per bit. That penalty cancels a bias that would add up over the groups.
If the bits reject every load up to 1/2 by 5 standard deviations, the penalty is instead -ln(Fisher information) / 4, which lets the reserve levels decide.

**Interval.** The likelihood of a small group can have several modes. The interval spans all that are about as likely as the value, and every lower one that 5 standard deviations do not reject.
The total adds the groups' errors, and their distances to each end, in quadrature.

## The test of the signal

The first release of this mechanism had none, and [published 3% of the truth](bugs/weak-group-is-far-too-low.md). With b the empty signal:

- A group is a lower bound unless b * sqrt(its bits) is at least 5, and its estimate excludes uniform bits by 3 standard deviations. The first condition ignores the data, because noise alone passes the second in some of 4,000 groups.
- The bound is the least count that 5 standard deviations do not reject, so that thousands of bounds can be added.
- The standard error is at least a third of the distance to the interval's high end, and at least the identifiers that set one bit. The high end is not negative, and a group's interval has a continuity correction of half a set bit.
- The allocation prepares such a group for the posterior mean of its logarithmic load, under a Laplace prior around its capacity. Bits without information then change nothing, whereas a rule that only grows would drift for ever.
- A main level has at least (8 / b)^2 bits plus its expected count, capped at e^2 times the first term, and at least 1,024. These minimums take at most half of `bits`. b is the better one of the two latest results.
- `plan` calls a figure saturated if over 10% of the rounds would give a bound.

Each row is 100 rounds of 250 countries at 15% missing, for one to three seeds.

| Attempt | Outcome |
|---|---|
| The ungrouped test, 5 standard deviations | Not run: a country of 600 has 4.4 in its main level, so most totals would be bounds |
| An error that spans all counts within 3 standard deviations | 8 totals above 1%, up to 3.8%, and declared errors 3.4 times the observed ones |
| One that spans the 95% interval, with 1,024 bits at least | 1 to 3 totals above 1%, up to 7.8% |
| And reserve levels of 384 bits | 1 to 3 totals above 1% |
| A flat minimum of (10 / b)^2 or (11 / b)^2 bits | Rounds with a mean of 30.4 to 30.8 countries within 10%; with 11, 2 to 5 totals above 1% |
| **(8 / b)^2 plus the count** | **No total above 1%, 31.3 to 32.8 countries, observed / declared error 0.98** |

The weakest groups are not the empty ones, but those that fill the minimum, which is why the count is added.

**The sweep.** Epsilon, the keepers and the missing relays act only through b. `go test ./internal/sketch -run EveryFigure -wide` takes b from 1e-6 to 1, 1 to 4,000 groups, 64 bits per group to 2^24 in all, and five kinds of traffic.
It found the need for the two floors and the continuity correction: with few flips, 0.6% of the sparsely sampled groups were beyond 5.5 standard errors, and 7 to 8% of the intervals missed counts below 10.
It also showed a limit. Where an equal share of the bits has no signal, small groups cannot show that they are small, and keep their bits. The largest group then has over twice the error that `expected_totals` would give it, and states that error.

## Real processes

[Performance](../docs/performance.md#accuracy) has the runs. They beat the simulation, because the adaptive target is one point below attendance, not three.
Both cold starts had 30 countries in round 5, and the total within 1% by round 7. By standard error over true count, rounds 10 to 30 had 32 to 37.
The total's interval held the truth in 19 of those 21. The oracle checks each level's set bits, since no multiple of a small group's interval is a safe limit.

The first outage began during the preceding round's reports, so four of seven results lowered the target. That run fell to 17 countries in the surge, and had coverages of 94.7% in the outage and 95.0% in the surge. A second run, with the outage after those reports, kept 31 countries.
3,000 relays on 3 cores published only one of 15 rounds, because too few reported.

## Tolerances in tests

Two tests of real processes failed in 61% and 25% of their runs, and the estimator was suspected. In 60,000 simulated rounds of each of their groups, the intervals covered 94.7 to 95.5%, and the errors were 0.95 to 1.04 times the declared ones.
The tests were wrong. One required that 250 identifiers exceed six standard errors of 42. The other required an interval of 3.92 standard errors for an empty group, but a negative estimate has the standard error of 0 and a narrower interval.

The simulation also showed that a multiple of the declared error is a poor limit. That error shrinks with the estimate, so one of 60,000 estimates of 250 was 6.5 of them too low. The tests now use the standard error at the true count.

## Weak points

- A group of under about 1,000 has reserve levels of a few hundred bits. After a sudden 200-fold surge its interval holds the truth, but for three rounds its value is
  a lower bound, or low with a wide error.
- A jump to 27% missing leaves 5 countries within 10%, and makes the small ones and the total lower bounds, until `noise_fraction` follows.
- A country that has grown to 3 million takes bits from the others: 27 remain within 10%.
