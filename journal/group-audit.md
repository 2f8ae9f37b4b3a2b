# Group audit

[Audit](../docs/audit.md) describes the result. This entry has the reasons.

## Problem

One relay can add any number to a total. In a trial, finding that relay among only 32 took 18 roster approvals and 7 rounds. Whatever finds it faster must not determine one relay's count, even with noise, and no step of a round may wait for it.

## Designs that were rejected before any code

These figures are from prototypes of the design stage.

| Design | Why not |
|---|---|
| A one-bit gate before the sum | It limits a small exit to 1.6% of the total. But its verdict exposes a user (delta 0.16), 360 probed rounds give a count within 3%, outsiders exclude 100 of 100 small guards, and a fourfold surge biases estimates by 13%. |
| An audit per relay | It names a median exit's lie of 2.9%, and 20 of 20 liars. But it opens counts with noise alone: 56 audits reduce the median error from 46% to 29%. |
| Four partitions | 20 liars get 20 honest relays named. |
| Half of a group may be missing | A dishonest tally isolates a relay in 2 exit groups per round. |
| Groups of 8 for 128 relays | Likewise in 3 groups per round. |

## The starting design, and a second reading

It shuffled the *listed* relays with a key that the collectors revealed to each other at the round's midpoint, gave each partition 8 rows of its own, and omitted a partition if a group lacked over 8 relays.
With 3% missing it named one of 1,560 exits in 99% of audits if that added 80% of `expected_total`, 97% of 10 relays that sent random words, and 98% of 20 in a sketch. It cost an exit 4,096 bytes and each collector 0.08 ms, and a tally node 11 MB. The second reading found:

1. With 15% missing it named a liar in 3% of audits, because nearly every partition was omitted.
2. A lie of 1 in an overflow word voided a statistic, and was invisible.
3. It bounded an audited identifier's epsilon by 1.5. That ignores that the groups' parities tell which slices have flipped the bit. For the output in which all other groups are even, the likelihood ratio is exp(2.2). The bound is now 2.5.
4. Each role has its own partitions. With any number of roles, four statistics of one event would give as many equations as relays.
5. A statistic without `expected_total` was not audited, so a relay without a role could spoil `rejected_events` for good.

## Decisions

**Shuffle the included relays, by nonces that are revealed after the result.** Groups are then always full. A first repair used a second nonce per collector inside the release, and workers that outlive the vote.
Here the nonces travel in a request of their own, so no release or result changes. Hashing the proposal or the votes instead would need no nonce, but the last signer could search for a good hash: about 2^36 trials isolate a chosen relay if 42% of the included ones collude.

**The tally alone chooses the rows.** Only relays must not know them, since any collector can shield a liar anyway, and the counters' privacy holds for any rows. So the first nonce and its exchange are gone: the descriptor carries the key under each keeper's mask.
A keeper thus projects masks while it expands them for its tag, and never a second time. The price is that a dishonest tally can aim the parities at a few identifiers, for which the worst-case epsilon is declared anyway.

**The noise is part of the vector.** Masks, checkpoints, signatures and checksums then need no change. My first version put those words into the measurement's layout, which gave every small network noise-free words and broke the tests' rule that each counter has noise. They are now segments that only a descriptor with an audit has.
A wrong guess: that publishing the sum of this noise is harmless. The groups' sums less that sum are the rows of the total *without the top-up*. Top-ups now make those words uniform.

**All partitions share a statistic's 12 rows.** That cuts an exit's upload from 4,096 to 912 bytes, and the factor in the privacy loss from 32 to 6. Sigma is 1.5 times as large, because a bin is in 9 rows instead of 4, which keeps what an audit tells about a relay.
The same trick would break the sketch. Flips of probability 1/64 have 0.12 bits of entropy per relay, and eight partitions give 0.25 equations per relay, so a decoder would recover each relay's parity.

**Six rows have all bins.** They show a lie that is spread over many bins, and they can be repeated modulo 2^64 - 1 with the same noise, which tests the overflow word exactly. A tolerance instead would not work: a real overflow also changes that word by 1.

**A keeper's shares are encrypted until its ballot.** They sit in the node's process for a whole round, which has no lease like the worker's. Fetching them at the vote would put 3 MB on its path, so the vote fetches only a key of 32 bytes.

**A block is a line in `config.toml`.** It costs no approval, because the tally could always drop reports. The refusal is committed to the shard, so a node never refuses a report that another has included.

## Figures

`go test ./internal/audit -v -figures` has 1,000 audits per case. One of 1,560 exits adds `expected_total`:

| Missing | 3% | 15% | 27% | 37% |
|---|---|---|---|---|
| Named | 100% | 100% | 99.9% | 99.8% |
| Honest relays named per audit | 0 | 0.001 | 0 | 0.002 |

With equal weights it is 98.8%. Half of `expected_total` is named in 0.2% of audits.

What the simulation changed:

- At first a role needed only 96 included relays, half of them honest. Then 2 of 500,000 rounds isolated a relay. A role now needs 64 honest relays, and none of 621,000 rounds does.
- In a threefold surge of a sketch, 0.03 honest relays per audit are named even with a threefold slack. The largest guard then really has most of `expected_total`, since each client has three guards. Expecting three times as much of every group would leave 512 guards no test at all, so this stays a limit.

On a test network with 100,000 clients in 2^21 bits, three relays that added ten times `expected_total` inverted 19% of the bits, and raised the grouped estimate 370-fold. The sketch's audit only suspected one of them, while that of `exit_bytes` named all three. That led to the [present parities](#parities-that-follow-the-levels).

A relay draws its noise in under 30 µs, and each collector's node projects a report in about 10 µs (`go test ./internal/audit/projection -bench .`).

These are the medians and ranges of three alternating runs of `kalcount-testnet run`, with 1,500 relays, 2 keepers and 3 nodes per collector, all on 3 cores of a shared AMD EPYC:

| | Without the audit | With it |
|---|---|---|
| CPU of a tally node per relay and round | 1.37 ms (1.30 to 1.47) | 1.50 ms (1.40 to 1.55) |
| Of a keeper's node, with its workers | 1.02 ms (0.93 to 1.02) | 1.04 ms (1.01 to 1.17) |
| Bytes that a tally node sends per relay and round | 5.8 kB (5.6 to 6.2) | 6.9 kB (6.6 to 7.7) |
| Peak memory of a tally node; of a keeper's | 108 MiB; 86 MiB | 107 MiB; 91 MiB |
| From the deadline to the result | 1.5 s (1.0 to 2.4) | 1.6 s (1.1 to 2.3) |
| Turnaround | 9.5 s (8.1 to 10.8) | 9.6 s (9.1 to 11.4) |

In a CPU profile of that network, the audit's own functions take 1% of the tally's samples and 1.2% of a keeper's main process. The tally's measured 10% is within the runs' spread, but may also be the copying of shares, whose TLS and encoding that 1% omits.

## A reading of the finished code

**What all exports reveal.** The design asks that nothing determines one relay's count. No sum does, but the average of a relay's eight groups estimates it, with an error that is fixed by sigma. For a relay at 20 times the largest expected count, that is 10%.
The first manual missed this, and quoted the noise of one row, which is three times that of a bin's nine.

| Option | Why not |
|---|---|
| `combine` prints only names | It always has. Whoever has the exports can run another program, or bisect with `--slack` |
| Compare each group with its bound in a secure computation | It would hide how far a count is out of bounds, but not that it is. It needs an interactive protocol among up to 33 collectors, in place of one file each |
| Multiply sigma by the root of the number of statistics that total the same events | The lie that is named grows with sigma. At 0.7 of `expected_total` only 45% are named, so twice the sigma would miss a lie of `expected_total` |
| One export per event type and round | A liar can spoil any one of those statistics, so the operators may need a second |

So the mechanism stays, `export` prints the error before it asks, and the manual has the figures.

**An identifier's epsilon.** The bound is right: an enumeration of all outcomes gives 2.14 against 2.60. But the printed 2.5 assumed that every listed relay is included, and that one relay sees the identifier. A client has three guards, for which the figures are 3.09 and 3.89. `plan` and `export` now print both terms.

**Siblings.** A node gave its record, and a tally's node its shares, to any caller with the collector's identity key, which every backup and deposit has. These requests now pass the same admission as those for round keys.

**One list for the whole tally.** A relay chooses the node that gets its report, so a list on two of three nodes blocked nothing. A warning alone would leave that round spoiled. Storing the list like an approval would need a second source of truth beside `config.toml`, and a rule for removals.
Instead each poll between the tally's nodes carries the list, and a node blocks the union. A sibling's list is held only in memory, so a difference is also reported.

**Small lies in a sketch stay unnamed.** With parities of one or two bits, a relay that inverts 25%, 20% or 15% of the bits was named in 98%, 76% and 28% of 1,000 audits. The threshold falls only with the root of the number of parities, and each parity costs the identifiers of 1.5 bits their privacy. A group's reserve level has at most 0.05% of 2^21 bits, which is out of reach.

## Parities that follow the levels

**Problem.** The first parities had one or two of all bits, so they found a lie only if it inverted a quarter of the sketch. I expected the groups to be the cause. It was the load: 100,000 clients use a fifth of 2^21 bits, and an ungrouped sketch with five bits per client failed as well.

**Options.** One of 3,445 guards lies, with 15% missing, and the 250 countries follow Zipf's law. Each cell is the share of 300 audits that name it. [parity-layouts.patch](experiments/parity-layouts.patch) selects a column for the tests in `internal/audit/grouped_test.go`.

| The lie adds `expected_total` | All bits | Main levels, by capacity | And 1.5 identifiers per parity | **2** | 3 | 6 |
|---|---|---|---|---|---|---|
| Ungrouped, 2 million | 100% | 100% | 100% | 100% | 100% | 100% |
| Ungrouped, 100,000 | 1.7% | 0.7% | 100% | 100% | 100% | 97% |
| Like the clients, 2 million | 95% | 100% | 100% | 100% | 100% | 100% |
| Like the clients, 500,000 | 1.7% | 95% | 100% | 100% | 100% | 100% |
| Like the clients, 100,000 | 0 | 8.7% | 100% | 100% | 100% | 99% |
| Ten times, over all bits, 100,000 | 2.7% | 81% | 100% | 100% | 100% | 100% |
| Equally in each country, 2 million | 94% | 89% | 90% | 98% | 100% | 100% |
| In the largest country, 2 million | 0 | 0.3% | 0 | 0 | 8.7% | 80% |
| Most honest relays named per audit | 0.003 | 0.013 | 0.013 | 0.007 | 0.017 | 0.023 |

Two identifiers per parity is the least that finds every spread lie. It puts 4,096 identifiers in parities, where a full sketch had 3,072. Six would triple that, and still miss a lie in any country but the largest.
A relay's noise and report are unchanged, and so is the epsilon of an identifier in a parity: its bound gives the adversary every other bit.

A parity's bits come from the groups' main [levels](../docs/privacy.md#distinct-counts), in proportion to B / r, so every identifier is equally likely to be in one. Half of the parities have an odd number of bits.
Their mean number is at most one half above the lesser of `bits` / 4,096 and h / 320, for h honest slices, and at least 1.5.

The manual's bounds on that epsilon are 2.6 at one relay and 3.9 at three. The exact values are 2.1 and 3.1.

The tally chooses the levels, so it might have aimed the parities at one country. Drawing by capacity prevents that, because a level gains weight only by sampling fewer identifiers. The capacity and the width are also bounded by the approved `expected_total` and `bits`.

**Proof of that bound**, by a model that had not written the code. Let N be `bits`, E the lesser of `expected_total` and N, and C >= E the capacity. The number D of drawn bits is independent of their positions, and its mean is at most 4,096 min(C, N) / E.
Draw t, counted from 0, picks a given unused bit with probability at most p + (1 - p) / (N - t), where p is at most 1 / (r C) in a main level and 0 elsewhere. So the bit is drawn with probability at most D (p + 1 / N).
Weighted by the sample rates, whose sum is at most 1, an identifier of one group is in a parity with probability at most D (1 / C + 1 / N), whose mean is at most 2 * 4,096 / E. This assumes a random key and salt.

The claim was false for an identifier in k groups, which a `group_by` of another field permits. Each of its groups adds 1 / C, so the factor is k + 1, not 2. With G groups of rate 1 / G and E / G^2 bits, an identifier in all of them reaches about G * 4,096 / E.
It still affects one bit, so its epsilon is unchanged. The manual now states the factor.

**A lie in one country stays unnamed.** It adds `expected_total` to the total by saturating that country's levels, which for the median country are about 0.25% of the bits. A test needs about 64 parities per partition to tell a bias of 0.33 from 0.
Testing each of 250 countries thus takes 128,000 parities, which is 16 KB per report and 62 times as many identifiers in parities, and nearly all of those of a small country. The parities are fixed before the result shows which country is spoiled, since keepers project the masks at the enrollment.
Not tried: aiming a round's parities at the countries that were anomalous in the preceding result. That would find a persistent liar, but let a dishonest tally with one colluding relay expose a country of its choice.

**Small networks.** Each bit of a parity adds the slices' flips of 32 relays, so the width is limited by the number of honest slices. The test network above has 855 guards, and keeps one or two bits. There, the audit of the tenfold lie now named one liar of three and suspected another.

## The test with real processes

The nonces and the noise differ in every run, and three liars among 725 guards are too many for a certain verdict: a random sketch is within bounds in 2% of its groups, and 2% of liars are not named. Requiring all three names, and at most one other, failed in up to 5% of runs. Requiring two was weaker.

| Option | Why not |
|---|---|
| A stronger lie | Inverted parities are never within bounds, but two such liars cancel in a common group. |
| More relays | By the binomial tails, 2,000 guards still fail in about 3e-5 of runs. |
| More parities | Each costs identifiers their privacy. |
| A seed | The keys derive from the round's start. |

So the test also judges the exports itself. In the sketch, `combine` must name exactly whom that reference names, each liar's 2,048 parities must be within 5.7 standard deviations of uniform, and the honest groups' must not be.
In a counter it must name every liar, and at most one relay beyond those that the liars' groups alone single out. The test thus excuses only the outcomes that the exports force.
It fails by chance with about 4e-8 for the parities, 3e-7 for two such relays in any of the counters' audits, and under 1e-7 for the remaining conditions.
