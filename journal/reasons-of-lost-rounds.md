# Which keeper the reason of an expired round names

**Problem.** A round without a result names the keeper that cost it, and a public page shows that name. The only evidence is the signed abort votes, each with a set of keepers.
The promise check compared reasons with the injected faults, and found that they named keepers without one.

| Rule | What went wrong |
|---|---|
| The union of the votes' sets, or else the keepers that had not voted | A keeper that was cut off named all others. A round with too few relays named every keeper. |
| Keepers that most other votes name | With two of three keepers cut off the votes are symmetric, and the healthy one was named too. |
| The same, and a keeper that reaches no collector names itself, which discounts its vote | Seed 9504524: a wiped keeper returned 0.7 s before the expiry, too late to say that it had lost its key, and nobody was named. The first rule named the two healthy keepers there. |
| The same, and a vote also names keepers that returned in the last grace period | A keeper that returned 0.4 s before that period was noticed after it, and named. At 0.6 s its own first contacts straddled the period's start, and it named two healthy keepers. |
| The same, with an allowance of one poll's timeout and interval for noticing a return (f0b8431) | A keeper that was away briefly near the expiry is named even if the round failed for another cause. |

The last grace period is the one for which the protocol needs every collector. A keeper that was itself away then sees all others return, so it names late keepers only if it
had contact with some collector throughout. The sets keep their format, and earlier releases show their union.

## Every keeper's view at the expiry

At f0b8431 one scenario of 58 named nobody: of three keepers, keeper 1 returned 5 s before the expiry and keeper 2 seven seconds after it. It failed in 1 of 21 further runs, whose logs confirmed the guess.
Keeper 0 had voted, so it could only follow, and the two returning keepers made the majority without it.

Four rules in a row had each been fixed by one example, so this time the test came first. `TestReasons` in the simulation kills, pauses and partitions collectors around the last grace period and the expiry.
The old code gave a wrong name or omitted one in 100 of 1,600 schedules. An independent grid of 118 scenarios with real processes had 17 such failures.

| Change | Defect that it removes | Failures in 1,600 schedules without it alone |
|---|---|---|
| A keeper drafts its vote at the expiry, also while it is catching up | It voted after the missing keeper's return, and saw nobody missing. | 13 |
| It signs even if the round is already aborted | The reason depended on who made the majority. | 1 |
| A keeper that was not running lists itself | Without a witness, it could not be told from a healthy keeper whose peers were all down. | 0 |
| A keeper whose contact is younger than two polls lists all | It had reached one collector again, and named the others. | 0 |
| A keeper that follows before its own expiry lists the absent too | A clock 50 ms behind gave an empty list. Only the simulation found this. | 1 |
| The reason prefers connected signers, then those that nobody names | An isolated signer's list named the healthy keepers. | 4 |
| An unconfirmed round prefers any unreachable keeper | It named a keeper that was only waiting to catch up. | Not counted |

With all of them there is none. These counts use the final test, described below; the two zeros matter mainly without a witness, and have unit tests. The 100 above has no allowance, and the first four changes brought it to 52.

**What cannot be fixed.** Nearly all of the remaining failures had fewer than two collectors available. A keeper that reaches nobody cannot tell whether it is cut off or all others are, and the tally signs no vote.
The test therefore demands exact names only with a witness, which 82% of its aborted rounds have, and otherwise some name. Counted without that allowance, 75 of 4,000 schedules had a wrong or missing name at one of the last steps.

**Mistakes on the way.** A review found three regressions in the first version: a clock that had been ahead made a keeper list itself for as long, a fallback for the votes of earlier releases blamed all others for one keeper's failed poll,
and keepers that started after the expiry drafted before any poll had ended. The fallback is gone, so the stored votes {all, none, none} of 723b663 now name nobody. New seeds then found a resumed keeper that claimed to have followed
(11488), and a retired keeper that was named because it is no longer polled (10107853).

**A slow start.** On [separate machines](several-machines.md#a-rewritten-plan-at-cf41adc), a keeper that was restarted in time took 4.7 s to start, and was named beside the one that returned after the expiry. No allowance covers every start.
In both failed runs on those machines another keeper had cost the round, so a vote now names late keepers only if every keeper answers at the expiry. A slow start can still get a keeper named in a round that has too few relays.
The start itself was [shortened later](start-up-reads.md).

**A short partition.** Three of 4,000 new schedules named a healthy keeper: 80512, 81360 and 81448. In each, the signer had been cut off for about a poll's timeout, so one peer was past that limit and another just within it.
The signer took the second as proof that it was connected. That proof now needs answers at most half a timeout apart, for at least one interval. Applying the stricter limit only to late returns left 81448.

The price is that one slow answer from each collector makes a keeper list all keepers if it comes at the expiry, and overlook a late return if it comes in the last grace period. A second reader counted wrong reasons in the simulation,
with two keepers and a grace period of 2 s, where an answer is slow after 500 ms:

| Condition | Before | After |
|---|---|---|
| Round trips of 100 to 200 ms and 1% loss, of 200 | 0 | 2 |
| The same with a late return, of 26 | 0 | 3 |
| 450 ms per write, of 90 | 6 | 11 |
| The healthy keeper's clock steps by 0.5 s, of 60 | 0 | 6 |
| The same with a late return and too few relays, of 60 | 0 | 28 |

It found no difference with three keepers, or with a grace period of 4 s or more. By default an answer is slow after 150 s, while the fixed fault exists at any schedule, so the change stays.

**Rejected.** The intersection of all lists is simpler, and independent of who makes the majority, but the empty list of an earlier release would erase every name. A separate signed field would not verify at earlier releases.
Storing the draft would need a new file, and a restarted witness is covered by the absent keeper's own vote.

## A collector that is back too late

**Problem.** The grid also had rounds that were published after a keeper or the tally returned 0.7 s before the expiry, without relays that had no fault. The first response was to exempt the case in the checker,
on the guess that only the last seconds were affected. That was wrong. From half a grace period before the expiry, by default 5 minutes, the tally proposed the first set that was large enough, and a relay retries within 60 s.

**Method.** `go test ./internal/simulation -v -run TestLateReturnsAreMeasured -late-returns -seeds 0:3` uses the default `report_grace` of 10 minutes, and 20 relays. One has crashed, about a quarter have checkpoints, and 12 are needed.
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
