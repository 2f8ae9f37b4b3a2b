# The reason of a round without a result

Since changed: the deadline [leaves relays time to retry](bugs/late-return-excludes-relays.md) also after an outage that ends in the voting time.

**Problem.** A public page says why a round was lost. In v0.1.0 each abort vote carried the keepers that its signer judged absent, and the reason was inferred from those sets. The promise check compared reasons with the injected faults, and kept finding
healthy keepers named. The tally signed no vote, so a dead tally and too few relays gave the same sentence.

| Rule | What went wrong |
|---|---|
| The union of the votes' sets, or else the keepers that had not voted | A keeper that was cut off named all others. A round with too few relays named every keeper. |
| Keepers that most other votes name | With two of three keepers cut off the votes are symmetric, and the healthy one was named too. |
| The same, and a keeper that reaches no collector names itself | A wiped keeper returned 0.7 s before the expiry, and nobody was named. |
| The same, and a vote also names keepers that returned in the last grace period, with an allowance for noticing | A wrong or missing name in 100 of 1,600 simulated schedules, and in 17 of 118 runs of real processes. |
| The same with seven further rules: drafts at the expiry, votes after the abort, self-listing, a ranking of signers (v0.1.0) | 75 of 4,000 schedules, nearly all with fewer than two collectors up. A stricter proof of being connected fixed 3 in 4,000, and raised the failures with a 2 s grace period and a clock step from 0 to 28 of 60. |
| **No inference: each collector signs whom it could not reach** | A reader has to draw the conclusion. |

Every rule was a failure detector, and a node that reaches nobody cannot tell whether it is cut off or all others are. The last row states only what is true in either case.

**Choice.** At the expiry each collector, the tally too, signs an *observation*: the collectors that failed one of its polls in the last grace period. The tally adds how many relays reported and how many were needed. The reason lists these with
the votes and abort votes. An observation is evidence of its own, and not a field of the abort vote, for three reasons: the tally has no vote; a keeper that has voted may never abort; and a keeper's nodes must agree on a vote, while their views differ.
The nodes of one collector may each sign one. Every ledger keeps the one with the fewest unanswered collectors, so all converge, and one node that is cut off does not speak for its collector.

`reason.go` went from 153 lines to about 100, and the keeper lost its drafts and its votes after the abort. The sets in stored votes of v0.1.0 are shown as observations.

## A collector that is back too late

**Problem.** The grid also had rounds that were published after a keeper or the tally returned 0.7 s before the expiry, without relays that had no fault. The first response was to exempt the case in the checker,
on the guess that only the last seconds were affected. That was wrong. From half a grace period before the expiry, by default 5 minutes, the tally proposed the first set that was large enough, and a relay retries within 60 s.

**Method.** At v0.1.0, `go test ./internal/simulation -v -run TestLateReturnsAreMeasured -late-returns -seeds 0:3` used the default `report_grace` of 10 minutes, and 20 relays. One has crashed, about a quarter have checkpoints, and 12 are needed.
One collector is killed, paused or partitioned from the round's end. A cell sums the healthy relays that 9 such rounds exclude, at most 63, for an outage of the tally / of a keeper. The *reserve* is the time before the expiry in which the tally no longer waits.

| Wait after the outage | Reserve | Back 330 s before the expiry | 240 s | 150 s | 90 s | 45 s | 15 s | Published, of 126 |
|---|---|---|---|---|---|---|---|---|
| None (6ae4b6f) | 300 s | 32 / 11 | 51 / 27 | 49 / 28 | 56 / 37 | 49 / 29 | 15 / 18 | 113 |
| Half of the remaining time | None | 0 / 0 | 0 / 0 | 4 / 0 | 21 / 5 | 29 / 7 | 0 / 9 | 115 |
| Half of the remaining time | 60 s | 0 / 0 | 0 / 0 | 4 / 0 | 35 / 5 | 49 / 29 | 15 / 26 | 115 |
| Until the reserve | 60 s | 0 / 0 | 0 / 0 | 3 / 0 | 35 / 5 | 49 / 29 | 15 / 26 | 115 |
| A quarter of the grace period | 60 s | 0 / 0 | 0 / 0 | 3 / 0 | 35 / 5 | 49 / 29 | 15 / 26 | 115 |
| **A quarter of the grace period** | **30 s** | 0 / 0 | 0 / 0 | 0 / 0 | 12 / 5 | 35 / 10 | 15 / 18 | 113 |

At 450 s no rule excludes a relay. Every lost round has a return at 45 s or 15 s, within one retry delay of the expiry. With 100 seeds of a killed keeper at those two times, the old rule published 79 and 38 rounds, and the chosen one 84 and 34.

**Choice.** A quarter of the grace period bounds a relay's retry delay, also with the random delay of a large network, so a longer wait mainly adds risk. Halving without a reserve includes more relays in the last minute, but the simulation has no transfer time and only 0.2 s of clock skew.
A reserve of a twentieth is by default the clock difference at which a collector's health check warns.

| Other check, with a least reserve of 1 s | Before | After |
|---|---|---|
| Real processes, grace period 10 s: relays excluded in 27 `outage_single_*` rounds, with added returns from 6 s to 0.7 s before the expiry. All were published. | 34 | 4, after returns in the last 1.5 s |
| Several outages: first rounds published in the 750 `TestReasons` schedules with enough relays, of seeds 70000 to 70999 | 389 | The same and 2 more |
| Relays that those rounds exclude | 42 | 13 |

**Cost.** No wait is free. A second collector that fails during it and stays away, or a keeper's clock that is ahead by more than the reserve, now costs a round that the earlier proposal would have saved.
None of the 750 schedules had that loss, but a second reader constructed it. Rounds published, of 20 simulated:

| Grace period | Scenario, in times before the expiry | 6ae4b6f | Least reserve 1 s (2b32ecd) | **10 s** |
|---|---|---|---|---|
| 30 s | Tally back at 8 s, with round trips of 1.2 s or a keeper 2 s ahead | 20 | 0 | 20 |
| 60 s | Back at 17 s, a keeper 4 s ahead | 20 | 0 | 20 |
| 600 s | The tally is up for 100 s and down for 60 s in turn, and each restart renews the wait | 20 | 15 | 15 |
| 600 s | Back at 170 s, a keeper down from 32 s to 10 s | 20 | 4 | 4 |
| 600 s | Back at 170 s, a keeper 35 s ahead or gone at 60 s | 20 | 0 | 0 |

The first row needs no second fault, and wide-area rounds have taken 10 s to finalize, so that is the least reserve. It gives up the gains of the table above for grace periods up to 20 s.
The last three rows remain the price of including every relay after a single outage; in the last two the old rule excluded 7 of 19 healthy relays.
A return in the last minutes still promises neither a result nor every relay.

## A reason per round of a gap

A node first kept one set of names per gap. If one keeper was down on Monday and another on Friday, every day of the week blamed both. It now records
runs of missing rounds with the same collectors down, at the cost of one small write per missing round. That write also dates the node's own stop, which
its uptime alone could only extend back to the gap's start. A record of an earlier release says "at some time in this gap".
