# The promise check before the release

A second model, which wrote none of the product, compared the manual with `tests/promises` and added what was missing: series against
results, `verify` on an altered result, 503 during catch-up, a relay's `status`, corrupt state files, 50 concurrent resubmissions,
coverage and the distinct count.

## The probe's reused bin

The diagnosis in [several-machines.md](several-machines.md) holds. In each of the five networks, the record has two successful runs of
`kalcount send` with one bin, around the backward clock step. The probe now takes its bins in sequence and continues the sequence from
its record after a restart, which could reuse a bin too. The checker's rules for batches are unchanged. Readers' times now follow the
monotonic clock, so that a clock step on a keeper cannot reorder a key scan and a download.

## Runs

Loopback, on a shared machine.

| Commit | Run | Rounds | Published | Faults | Wrong totals | Verdict |
|---|---|---|---|---|---|---|
| 202e103 | Seeds 5000 to 5013, 16 rounds, before the additions | 224 | 210 | 1,443 | 0 | passed |
| c5349d9 | Seeds 5100 to 5107, 10 rounds, `-corrupt-files` | 80 | 73 | 571 | 0 | passed |
| c5349d9 | Default set on 2 cores beside 4 busy loops and other load (147 s) | 64 | 59 | 205 | 0 | 2 scenarios failed |
| 1d5fdd3 | The same (150 s) | 70 | 63 | 214 | 0 | 8 scenarios failed |
| 4311d9a | `relay_enrolls_again_after_start` alone | 1 | 1 | 8 | 0 | failed |

## Findings

1. **`status` predicts inclusion for a late replacement vector.** The tally accepts the enrollment and refuses only the report. For the
   whole round the relay says "will count", and `kalcount send` exits 0. The total is exact. Two scenarios of the fourth run met this by
   accident, and `relay_enrolls_again_after_start` reproduces it without load.
2. **An old disk costs the next round if the relay reaches the tally less than 5 s before its start.** That is the protocol's clock
   tolerance, but the checker allows only the settle time for both it and the reconnection. In the third run, the 50 copies of
   `concurrent_resubmissions` ran at that moment; they now run later.
3. **The default set can saturate 2 shared cores.** In the fourth run even the test process stalled for up to 7 s, and a vote took up to
   17 s, which exceeds the settle time. Two rounds were lost because a scripted fault then arrived before the vote had ended.

Commit da1df73 fixes the first finding: `relay_enrolls_again_after_start` passed there, with 4 predictions of each kind.

## Review of three test changes

A third model, which wrote neither the product nor the tests, reviewed them.

- **Five scenarios per core.** Scenarios, limits and assertions are unchanged, but below 6 cores the processes compete less for CPU. The change avoids
  the starvation of finding 3 and does not show that the product tolerates it. At da1df73 the default set passed on 2 cores without busy loops in
  310 s: 71 rounds, 66 published, 222 faults, no wrong total.
- **`concurrent_resubmissions` 60 s later.** As strict: the faults meet the same phase of a round, and four rounds must be published instead of one.
  With 10 scenarios at once, its copies can again overlap other scenarios' deadlines.
- **`TestExhaustedBudgetDelaysOnlyLargeRelayRequests`.** As strict: the stalled relay now sends all but one byte, so that it still takes the budget, and
  no assertion changed. Neither it nor the new test beside it covers a relay that stops after the header until the stall interval ends.

## Separate machines: one promise broken

Commit da1df73 ran once, for 14 minutes, on 9 rented virtual machines. The five networks, round trips of 100 to 200 ms, 1% loss and disk limits were those of
[several-machines.md](several-machines.md). The scripted faults had new times, and 13 power losses were drawn with a new seed. Three relays with
`checkpoint_interval` had their sources on another machine, which never failed. The probe does not run `kalcount status` there.

| Injected | Count |
|---|---|
| Power loss of one keeper | 7 |
| Power loss of all keepers, once together with the tally | 6 |
| Power loss of the tally, once inside a partition of 18 s | 8 |
| Power loss of a machine with 5 relays | 5 |
| Partition of a keeper, of a site, of the tally, and of the tally's outbound traffic | 4 |
| Tally destroyed 8 s after a round's end, and replaced 34 s later with an empty disk | 1 |
| Clock steps of 3 s on two keepers, the tally and a relay machine, and each step undone | 8 |

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations |
|---|---|---|---|---|---|
| 184 | 180 | 162 | 162 | 0 | **2, both `included`** |

The 4 rounds without a result started while the tally was being replaced. The clock steps caused no violation, so the probe's fix holds.
The relays with remote sources resumed from their checkpoints after a power loss and were included, with one exception that the checker permits:
that relay lost power 0.3 s after the end of a round with a grace period of 5 s.

**The verdict is a failure.** In the network with rounds of 23 s and a grace period of 6 s, one round excluded two relays that had no fault. Both have
`checkpoint_interval`. The total over the other 18 is exact. Times are seconds after the round's end:

| Time | Event |
|---|---|
| -7 to 11 | The tally is partitioned, and loses power meanwhile |
| 9.0 to 9.6 | The 16 relays without checkpoints time out on their connections. All are confirmed by 15.7 |
| 11.3, 12.5 | Two relays with checkpoints get a TCP reset, and are confirmed in time |
| 17.1, 17.3 | The other two time out |
| 18.6 | The tally proposes 18 relays |
| 19.0 | It refuses both, because the set is fixed |

The likely cause follows from the logs and the code, and was not confirmed by an experiment. Since 4311d9a, such a relay sends a new enrollment when it seals,
before its report. The transport derives `TCP_USER_TIMEOUT` from the shortest timeout of the pending calls. That of a report gives 8 s here, but an enrollment
has the timeout of a held request, two rounds, which gives 16 s. For rounds of 10 minutes or more it gives 8 minutes, whatever the grace period.

## The repetition at 89e4acb: the fix holds, and two simulation seeds fail

Commit 9a25384 gives that enrollment the report's timeout. Commit 89e4acb adds only documents and a comment. The same networks ran on 9 rented virtual machines,
under the same conditions. The run was stopped after 205 s because the simulation had found a violation. Only the fault that broke the promise was
injected, twice, with the same durations and at the same phase of a 23 s round. The other scripted faults and the drawn power losses were **not repeated**.

| Run | Commit | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|---|
| Separate machines | 89e4acb | 36 | 36 | 2 partitions, each with a power loss of the tally | 0 | 0 |
| Simulation, seeds 2,000,000 to 2,003,599 | 9a25384 | 10,474 | 9,809 | 19,467 | 0 | **2, both `liveness`** |

Both affected rounds of 23 s include all 20 relays. The four relays with checkpoints lost their connections 8.8 to 9.3 s after the round's end, instead of
up to 17.3 s, and logged their confirmations after 13.7 to 16.9 s.

Both seeds also fail at 94dbb45, before the fix. No check was changed.

- **Seed 2000292: a lost round does not name the wiped keeper**, which `docs/failures.md` promises. The keeper lost its key during the round and returned 56 ms before
  the expiry. Its clock had passed the expiry, so it aborted with cause `expired` instead of `key_lost`. The other keeper followed before its own expiry, when it
  had recorded no unreachable peer. The reason is the general one, "too few relays reported, or a collector was down for too long".
- **Seed 2003304: a killed relay with `checkpoint_interval` is excluded.** It was paused for 7 s from 3 ms after its enrollment, crashed at a write as soon as it
  continued, and was down at the round's start. Its checkpoint lacked the round. The check allows such a loss for one interval and a second after the descriptor's
  delivery, and does not extend that by a pause. By the log, the relay behaved safely and the check and the manual demand too much; no experiment confirmed this.

### Review of two more test changes

- **The exemption for relay copies (bb115fe, 8896c48)** is slightly wider than the threat model, which exempts two *processes* that run from before the start.
  Since 8896c48 it exempts two *hosts* that each had such a process, whichever later process created the included vector, even after a wipe. With the narrower check
  of bb115fe, seeds 2,000,000 to 2,001,599 have no wrong total either. A copy that starts after the round's start, or that continues the other's vector, is never exempt.
- **A clean restart for the tests' second vectors (e350e0e)** is as strict. No assertion or expected cause changed. Without it, three cases fail on the refusal of a
  late replacement, which `TestTallyRefusesLateReplacementVector` covers.

## After the last fix

Commit 1f62564 names the keepers whose vote an expired round lacked, which fixes seed 2000292. Seed 2003304 still fails its liveness check, which was not
changed; the manual now says that a periodic checkpoint resumes only the rounds that it knew of. The threat model's row on copies now says machines, as the check does.
A first run of seeds 7000 to 7015 at 9a25384 was ended before it had a result.

| Run at 371b059 | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|
| Promise check on one machine, seeds 7000 to 7015 | 256 | 238 | 1,569 | 0 | 0 |
| Simulation, seeds 3,000,000 to 3,005,999 | 17,341 | 16,191 | 33,090 | 0 | 0 |

The whole fault plan on separate machines last ran at da1df73.

## Suspended connections, acknowledgments and upgrades: three findings, no wrong total

Another model that wrote none of the product added the [variants](../tests/promises/README.md#variants), the checks `ack-early`, `ack-delay` and `suspended`,
and three scenarios. No existing limit, fault or seed changed. At a concurrency of 10, that of 2 cores, the default set now takes 379 s instead of 310 s.

As a control, two new scenarios ran with 17c7b31 on every node. `relay_restarts_without_collectors` gave 3 `ack-early` violations, and
`relay_copies_with_sources` a wrong total, so both detect what was fixed since.

Loopback, on a shared machine; the older binary is 17c7b31. The workloads are `suspended-faults`, `demo`, `faults-tour`, `checkpoint-faults`,
`collector-faults` and two that were not kept, each with and without `max_held_connections = 1`.

| Commit | Run | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|---|
| a20005f | New scenarios, variants, seeds 1 and 2 | 172 | 167 | 580 | 0 | 1, finding 1 |
| a20005f | Open file limit 160 | 3 | 3 | 5 | 0 | 0 |
| a20005f | Workloads | 68 | 62 | 222 | 0 | 2, finding 3 |
| 6ff49ce | Open file limits 64 and 160 | 6 | 6 | 10 | 0 | 1, finding 1 |
| 6ff49ce | Default set | 86 | 81 | 293 | 0 | 0 |
| 3d016e9 | Seeds 7900 to 7915, 12 rounds, suspended or mixed | 192 | 179 | 1,275 | 0 | 0 |
| 4d5e467 | Seeds 8000 to 8015, 16 rounds | 256 | 228 | 1,535 | 0 | 0 |
| 4d5e467 | Their even seeds, suspended | 128 | 106 | 790 | 0 | **2, finding 2** |
| 4d5e467 | Their odd seeds, mixed releases | 128 | 122 | 745 | 0 | 0 |
| 4d5e467 | 28 scripted scenarios | 71 | 66 | 180 | 0 | 0 |
| 4d5e467 | The same, suspended | 71 | 66 | 180 | 0 | 0 |
| 4d5e467 | 24 scenarios with mixed releases | 68 | 68 | 232 | 0 | 0 |
| 4d5e467 | 5 rolling upgrades | 15 | 15 | 60 | 0 | 0 |
| 4d5e467 | Open file limits 64 and 160 | 6 | 5 | 10 | 0 | **3, finding 1** |
| 4d5e467 | Workloads | 68 | 62 | 222 | 0 | **2, finding 3** |

1. **A tally with 64 file descriptors and 80 relays exits**, in 3 runs of 3, with `storage failed: ... too many open files`. `computeLimits` in
   `internal/transport` reserves a quarter of the limit, here 16, and the tally uses 21 to 24 besides its relays' sockets with 3 keepers. At 4d5e467 it exited
   while it wrote a result and nothing restarted it, so that round was not published. A limit of 160 with 200 relays passed 3 times. By the code, the same
   reserve must also cover up to 512 HTTP connections; no run tried that.
2. **A suspended relay misses a late revision.** In `seed_8010_suspended`, a wiped keeper returned 5.01 s before a round's start, and the revision followed 4.76 s
   before it. The poll interval is 5 s, and `createOffer` skips a poll that would fall after the round's end. One relay got the revision 0.2 s after the
   start and was excluded; with held connections it was included. `docs/protocol.md` states this loss, and the checker, which was not changed, does not allow it.
   A script confirms the cause: wipe a keeper from 15 s to 16.2 s of a round, and pause two relays from 13 s to 15.5 s, so that they poll just before the revision.
   Both lose the next round, but only if suspended. Two earlier scripts lost no relay to suspension: one only wiped the keeper, at four times, and one restarted a
   relay instead of pausing it. In the first, a keeper that returned 2 s before the start cost the next round with either kind of connection.
3. **The test network demands too much of a paused relay.** A workload with a grace period of 8 s paused three relays over the round's end, until 1.3 s before the
   deadline. They were excluded, because a relay waits a quarter of the grace period for its sources after a pause, as `docs/protocol.md` says. The test network
   and `docs/testnet.md` allow 1 s. The same happens at 17c7b31.

The pause in `set_changes_after_forecast` first ended too late for the same reason. The scenario passed, but its report could not arrive between the forecast and
the deadline; the pause now ends 2.4 s earlier, and the set gained the relay in the default run at 6ff49ce.

## The repetition at bc7b6be: no violation, and two findings from reading

Another model that wrote none of the product repeated the checks after the fixes for those findings. Each ran once, on loopback, on a shared machine.

| Run | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|
| Seeds 8000 to 8015 and their variants, 16 rounds | 512 | 456 | 3,070 | 0 | 0 |
| Seeds 9000 to 9015 and their variants, 16 rounds | 512 | 464 | 3,190 | 0 | 0 |
| 89 scripted scenarios and variants, with both open file limits | 235 | 223 | 668 | 0 | 0 |
| Workloads | 68 | 62 | 222 | 0 | 0 |
| One relay paused until 1.3 s before the deadline, and excluded | 1 | 1 | 1 | 0 | 0 |

### Review of the changes

The verdicts are model-labelled.

- **`maxStartDelay` causes no wrong total, by reading, but can cost a relay with a correct clock its round.** Giving up discards the vector, like any exclusion.
  `awaitStart` decides from the lower bound of the latest status, however old. Two unit tests, not kept, lose the round, and pass with a `maxStartDelay` of 1,000 hours:
  - A relay is paused from 2 s before the start until 61 s after it, and then reads a status from before the pause. Its source's ticks arrive before the next status.
    `docs/failures.md` promises that round. The order is a race: on loopback, 30 real relays that were paused for 76 s, until 64 s after the start, were all included.
  - One status has a time that is 2 minutes early, and no other follows until a minute after the start. Every relay that got it loses the round, even if
    the tally's clock was corrected before the start.

  A relay could ask for a new status at the limit, and give up only on the answer to that request.
- **The last poll fixes seed 8010, but does not cover a late first descriptor.** `GetPollSchedule` derives it only from rounds that are described. A script killed a keeper
  from 8 s to 36.2 s and paused two relays from 33 s to 35.5 s. The round at 40 s was described 2.9 s before its start, and both suspended relays learned of it 0.2 s after.
  That happened in 1 of 2 suspended runs, and not in the run with held connections. With the kill at 12 s, one run of each kind lost no relay. The checker requires
  no relay in such a round, and `docs/protocol.md` no longer states this loss.
- **The descriptor shares** add up to the limit. The 16 connections of `metrics_listen` have no share: with the 21 to 24 descriptors measured above, they could exceed the
  tally's 32 at a limit of 64. No run tried that. At a limit of 1,024, relays now get 512 sockets instead of 640.
- **The allowance for a paused relay** is looser than the old check, which was wrong: `isSealDue` and `docs/protocol.md` have that wait. It is slightly wider than needed,
  because it also applies to a paused source, after which the relay does not wait.
- **The second capture in `tests/erasure`** is as strict, except for a layer that is being created during the first, which the relay must hold. There the old test was wrong.
  It is stricter for earlier checkpoints, whose layers it now keeps searching for. `TestRelay` passed 3 runs of 3. Without the collection in `internal/confine` all four
  of its cases failed, one of them also in a second capture.

## The repetition at 761913b: no violation

Another model that wrote none of the product repeated the checks after the fixes for the first two findings. Each ran once, on loopback, all at the same time.
The simulation at this commit has [two violations](release-check-simulation.md#the-repetition-at-761913b-two-violations-with-one-cause).

| Run | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|
| Seeds 10000 to 10015 and their variants, 16 rounds | 512 | 468 | 3,258 | 0 | 0 |
| 89 scripted scenarios and variants, with both open file limits | 235 | 223 | 668 | 0 | 0 |
| Workloads | 68 | 62 | 222 | 0 | 0 |
| The late first descriptor, suspended, 4 runs | 12 | 12 | 12 | 0 | 0 |
| The same, with a keeper wiped at 22 s, 4 runs | 12 | 4 | 16 | 0 | 0 |
| Control: the late first descriptor with `GetPollSchedule` of bc7b6be, 4 runs | 12 | 12 | 12 | 0 | 0, but 2 relays excluded in each run |

The last three rows use the script from the review above, which was not kept. With the fix, the round at 40 s included all 8 relays in every run. No kept test covers that fix.
The unit tests of the other two changes fail with the code of bc7b6be.

By reading, the changes cause no wrong total and no new lost round: they alter only when a relay polls, gets a status or gives up. These verdicts are model-labelled.

- Each pause of a relay of more than 1 s restarts `maxStartDelay`. A relay that pauses every minute lets a tally whose clock is behind make its sources hold raw events for longer.
- A suspended relay learns of the tally's clock step only at its next poll, up to 5 minutes later, so it can still give up on a stale time.
- The last poll still needs an open round that is described.

## The repetition at 8262f7b: no violation

Another model that wrote none of the product repeated the check. Each run was made once, on loopback, at the same time as
[the simulation](release-check-simulation.md#the-repetition-at-8262f7b-no-violation-in-new-seeds). The older binary is 17c7b31.

| Run | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|
| Seeds 11000 to 11015 and their variants, 16 rounds | 512 | 472 | 3,166 | 0 | 0 |
| 89 scripted scenarios and variants, with both open file limits | 235 | 223 | 668 | 0 | 0 |

The model-labelled verdict is a pass. The workloads and the fault plan on separate machines were not repeated.

## Copied successors, relays' statements and reasons

Another model that wrote none of the product added the checks `statement` and `keeper-blamed`, 18 scenarios behind `-extended`, and 13 cases in `tests/paths` that copy a
successor over a described round. As a control, the first six of those cases ran at 221e38c, and all failed. Each run was made once, on loopback, on a shared machine.

| Commit | Run | Rounds | Published | Faults | Wrong totals | Failed scenarios |
|---|---|---|---|---|---|---|
| 221e38c | 16 scripted scenarios | 28 | 18 | 64 | 0 | **7, findings 1 and 2** |
| 986be66 | Seeds 12100 to 12117 and their variants, and one script | 218 | 201 | 2,014 | 0 | **8, findings 1, 3 and 4** |
| 2f59e61 | The same seeds, and scripts for those findings | 241 | 214 | 2,054 | 0 | 0 |
| 651f942 | 111 scenarios and variants; the older binary is 221e38c | 271 | 247 | 832 | 0 | **1, finding 5**; 6 through an error of the check |
| 9f73430 | The same | 271 | 247 | 832 | 0 | 0 |
| 61205da | Seeds 12200 to 12215 and their variants; the older binary is 17c7b31 | 320 | 265 | 2,986 | 0 | 0 |
| 221e38c, 61205da | 8 new workloads of 40 to 300 relays, not kept; each commit | 46 | 43 | 113 | 0 | 0 |

1. **A round without a proposal named every keeper**, although too few relays had reported or the tally was down. Fixed by 7d1b6b8.
2. **One partitioned or paused keeper made the reason name every keeper**, because its own abort vote names all others. Fixed by 7d1b6b8.
3. **A relay logged its exclusion from a round that includes it** when a wiped tally refused its repeated report. Fixed by 147a924.
4. **So did a relay that resumed an old checkpoint** after its report. Fixed by dea1071.
5. **Two partitioned keepers of three made the reason name the third too.** Fixed by 9f73430.
6. **`network endorse` signs a successor that its running node refuses**, if the file was first copied over the installed one. At 61205da all three collectors endorse
   a successor whose first round they have published in the old generation. The test for this fails and is not among the 13 cases.

The 13 cases pass at 9f73430 and 61205da. A collector that holds a result of a moved round does not start with the copied file, as the manual says; the case copies the previous file back.

### Changes of the checks

- The test network allowed the wait for sources after a source's pause too. It now requires that relay if the source is back a second before the deadline. Two of the workloads pause sources until 2 s before it.
- `suspended` assumed that no older release can suspend a connection, which is wrong for 221e38c. It now requires suspension of such a release's relays.
- Two cases first waited for the joining keeper after the change had been given up. That keeper cannot catch up and rightly answers 503, so they now stop it.
- The checker's test "wrong keeper named" now gives the named keeper a fault, and "round lost to a keeper back in time" has no reason, so that each still breaks one promise only.
- No check requires an excluded relay to log its exclusion, or bounds how often a relay says that only the result can tell.

### Second reading of those changes

Another model that wrote none of them read every changed or removed line of a test since 221e38c. The verdicts are model-labelled.

- **`suspended`: the old check was wrong, and the new one is stricter.** It still compares for equality, and 221e38c's relays must now resume. Searching the binary for the key's
  name is crude, but a wrong answer fails the check in either direction.
- **The joining keeper: right.** It is stopped only in cases that return to the previous file, so it is no collector of the network. Every remaining collector is still checked. Four
  cases do so by now. Nothing checks what that keeper serves meanwhile.
- **The two fixtures: as strict.** Each still expects its own violation. The added kill is no wipe or rollback, so it does not make keeper-0 a suspect for `keeper-named`, and two new fixtures cover `keeper-blamed`.
- **The test network's wait after a source's pause** is stricter. The tests that left `internal/transport` all exist under the same names in its subpackages.

With that review's fix, the five rolling upgrades passed once from each of 221e38c and 17c7b31. No downgrade was run.

## The repetition at fd3e8c2: no violation

Another model that wrote none of the product repeated the check. Each run was made once, on loopback, on a shared machine. The verdict, a pass, is model-labelled.

| Run | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|
| 111 scenarios and variants; the older binary is 221e38c | 271 | 247 | 832 | 0 | 0 |
| Seeds 12400 to 12415 and their variants; 17c7b31 | 512 | 466 | 3,236 | 0 | 0 |
| Seeds 12500 to 12515 and their variants, at fault rate 1.5; 221e38c | 320 | 268 | 2,878 | 0 | 0 |
| 7 workloads, 5 of them kept, each held and suspended | 68 | 62 | 222 | 0 | 0 |
| The 8 workloads of the previous section | 46 | 43 | 113 | 0 | 0 |
| 20 new scenarios, not kept | 60 | 58 | 153 | 0 | 0; one wrong expectation |
| 5 new workloads with the tally's clock 70 s behind, not kept | 14 | 13 | 19 | 0 | 0; one wrong expectation |
| Control: two of those workloads at 221e38c | 5 | 3 | 4 | 0 | each loses a round |

The 21 tests of `tests/paths` pass with `-extended`. All 17 deliberate bugs and 64 reverted fixes are caught.

The new scenarios move relays between 221e38c and this commit, in both directions, within a round. They do the same with all collectors at once: after a result, at the vote
and after an abort. Others restart the tally with one or all keepers down, and relays twice before they have heard the tally. With one keeper down, a restarted relay acknowledged within 0.3 s.

Both wrong expectations were errors of the new checks, which were not run again:

- One required a relay in the round in which it was killed.
- One required a round to which only 16 of 20 relays could report. Three lost their disks in it, and a fourth 20 s after its end, when the tally still refused reports as too early.
  So a tally whose clock is behind widens the time in which a lost relay disk also costs the previous round.

Two deliberate bugs are first caught at seeds 1314 and 1144, after 355 s and 305 s. `TestMutations` gives each the default timeout of 10 minutes, which a slower machine could exceed.
The fault plan on separate machines was not repeated.

## The repetitions at e8a8c12 and f0b8431

At e8a8c12, a model that wrote none of the product ran the scenarios, 32 new seeds with their variants and the eight new workloads: 1,149 rounds, 1,058 published, 6,937 faults and no violation.
Its further scenarios found [wrongly named keepers](reasons-of-lost-rounds.md).

At f0b8431 the author ran them. The first attempt started everything at once and exhausted the machine's process IDs, so it shows nothing. Run again with less load, the kept scenarios
had 271 rounds, 247 published, 832 faults and no violation. Of 58 further scenarios one failed, as that entry describes. The new seeds and the workloads were not repeated.

One test of `tests/paths` failed because it took a network's first round, described 19 s ahead, for one that was not described yet. The tests now wait until that round is within the usual lead.

## Outages and histories, from 723b663 to 590eef3: one violation at the last

Another model that wrote none of the product added the families `outage_*` and `history_*`, and the checks `each-keeper-named`, `aborted`, `described` and `no-unmasked-counters`.
As a control, a build with masks of zero fails the last in `relay_crashes`, and no other check there. Each run was made once, on loopback, on a shared machine. No run had a wrong total. The verdicts are model-labelled.

The 12 new workloads were not kept. They are six, each held and suspended: two histories of over 40 rounds with wiped collectors, 800 relays with 6 keepers and 2,000 counters,
checkpoints during keepers' outages, and two random mixes.

| Product code | Run | Rounds | Published | Faults | Failed scenarios or workloads |
|---|---|---|---|---|---|
| 723b663 | `outage_*` | 118 | 10 | 243 | **17, finding 1; 2, finding 2**; 4 wrong expectations |
| 723b663 | The corrected `outage_voter_*`, and `outage_one_late_one_past_expiry` 20 times | 40 | 2 | 80 | **3, finding 1**; 2 of them also a wrong expectation |
| 723b663 | `history_*` | 180 | 116 | 162 | 0 |
| 7e66d2e | The default set | 88 | 82 | 296 | 0 |
| 7e66d2e | New workloads | 232 | 192 | 318 | 2 void: a resubmission waited for a killed relay |
| 93c140d | `outage_*`, `history_*`, and 120 random outages that were not kept | 418 | 128 | 755 | **2, finding 2** |
| abd739c | Scripted scenarios without mixed releases; seeds 13020 to 13035 at fault rate 2 | 867 | 609 | 5,056 | 0 |
| abd739c | New workloads | 232 | 192 | 318 | 0 |
| 30c63fb | 5 scenarios, with the race detector in the harness | 7 | 6 | 5 | **1, finding 2** |
| cf41adc | Scripted scenarios; the older binary is 723b663 | 566 | 374 | 1,208 | 0 |
| cf41adc | Seeds 13000 to 13015; 13140 to 13155 with corrupt files | 896 | 816 | 5,598 | 0 |
| cf41adc | New workloads | 232 | 192 | 318 | 0 |
| 590eef3 | Scripted scenarios; the older binary is 723b663 | 566 | 374 | 1,208 | 0 |
| 590eef3 | Seeds 13200 to 13215; 13220 to 13235 at fault rate 2 | 896 | 772 | 7,264 | 0 |
| 590eef3 | Seeds 13240 to 13255 with corrupt files | 384 | 346 | 2,372 | 0 |
| 590eef3 | Mixed releases and rolling upgrades from 221e38c and 17c7b31 | 166 | 166 | 584 | 0 |
| 590eef3 | 5 kept workloads, each held and suspended | 52 | 46 | 168 | 0 |
| 590eef3 | New workloads | 232 | 192 | 318 | **1, finding 3** |

The 21 tests of `tests/paths` pass with `-extended` at cf41adc and 590eef3. A run at fault rate 2 at cf41adc was ended at its start, when the product changed.

1. **A lost round's reason omitted a keeper, or named another.** [Fixed](reasons-of-lost-rounds.md#every-keepers-view-at-the-expiry).
2. **A collector that returned 0.7 s before the expiry cost relays without a fault their round.** The product is unchanged: the manual
   [now states that loss](reasons-of-lost-rounds.md#a-collector-that-is-back-too-late), and the checker exempts it. A second reader narrowed the exemption twice.
3. **After 2.2 s of corrupt messages, one relay of 120 was silent for 50 s.** It lost two reports, and a third round's descriptor came too late. The workload passed at the three earlier commits.
   The relay's and the transport's code are those of 723b663. By reading, a flipped bit in a TLS record's length stalls the response while TCP stays alive. After a failed poll the relay submits nothing
   until a status arrives, and that poll has the timeout of a held request, two rounds. No experiment confirmed this, and no run of this section has 255ffb5, which shortens that timeout.

The wrong expectations assumed votes that the protocol does not allow. The tally delays its proposal while a keeper's outage blocks a report, and of three keepers a restarted one votes only after it has reached both others.

### Review of two test changes

- **`TestKeeperThatReturnsInTheLastGracePeriodIsAbsent` at f0b8431 was looser than before, without need.** It moved the late return from half to a quarter of the grace period before the expiry. The old values pass with
  that commit's code. An allowance of 9 s of the 10 s passes with the new values, and fails with the old. Commit 93c140d restores them.
- **`TestKeeperThatHasVotedNamesKeeperMissingAtExpiry` at 93c140d is as strict.** Its assertion is unchanged, and it fails if the keeper drops or refreshes its draft after the expiry.

The scenarios have three keepers, so only the simulation covers the reasons with another number.

## Corrupt links and late collectors, from 6ae4b6f to 49fa4aa: one violation at the last

Another model that wrote none of the product added `link_*`, `late_return_*`, `daemon_ends`, `-corrupt-links`, a search of logs for decimal counters, and `TestWorkloads`.
All runs were on loopback, on a shared machine. None had a wrong total. The verdicts are model-labelled.

### Sensitivity

| Test | Failed runs at 6ae4b6f | Note |
|---|---|---|
| `corrupt-messages.toml` with 1,000 relays | 3 of 4 | 0 of 2 with partitions at the same times |
| The same with 4,000 relays, as kept | 3 of 3 | only in the round in which the relays corrupt |
| `link_corrupt_lengths_relays` | 8 of 8 | |
| `link_stalled_connections` | 4 of 4 | written after the fix was described, with the same expectation: no relay is excluded |
| The 16 other `link_*`, apart from `*_doubled` | 0 | one likely cause: the tally extends the deadline if all relays stall |
| `late_return_*` | 4 of 6 | the two pauses pass |

`link_stalled_connections_doubled` was added after a review found that the first fix had no effect at the tally with a grace period over 10 s. It fails 2 of 2 at d3d9291.

### Runs

At c36c439 and 49fa4aa the nodes' directories were on tmpfs, except in the mixed releases and `tests/paths`. The older binary is 6ae4b6f unless a row names others.

| Product code | Run | Rounds | Published | Faults | Failed scenarios or workloads |
|---|---|---|---|---|---|
| d3d9291 | The default set | 94 | 88 | 318 | 0 |
| 7b31fc6 | `link_*`; seeds 15020 to 15033 with corrupt links | 360 | 348 | 1,979 | 0 |
| 9e5d675 | 16 workloads | 180 | 170 | 488 | 0 |
| c36c439 | Scripted scenarios without `history_*`, `late_return_*` and `*_doubled` | 452 | 321 | 1,205 | **3, finding 2** |
| c36c439 | Seeds 15100 to 15115; 15120 to 15135 at fault rate 2 | 1,024 | 899 | 8,712 | 0 |
| 49fa4aa | All scripted scenarios | 644 | 449 | 1,395 | 0 |
| 49fa4aa | Mixed releases and rolling upgrades from 723b663, 221e38c and 17c7b31 | 258 | 258 | 963 | 0 |
| 49fa4aa | Seeds 15100 to 15115; 15120 to 15135 at fault rate 2 | 1,024 | 901 | 8,712 | 0 |
| 49fa4aa | Seeds 15140 to 15155 with corrupt files | 512 | 456 | 3,226 | **1, finding 1** |
| 49fa4aa | Seeds 15160 to 15167 with corrupt links | 168 | 166 | 1,107 | 0 |
| 49fa4aa | `TestWorkloads`, with seeds 15180 and 15181 | 190 | 180 | 514 | 0 |

The 21 tests of `tests/paths` pass with `-extended` at 49fa4aa.

1. **An old disk at the tally cost a healthy relay a round** (seed 15155, `-rounds 16 -corrupt-files`). The relay had lost its checkpoint in the enroll window and enrolled a new vector 8 s before the start.
   The tally's files were corrupted just after the start, and it then refused that vector as a late replacement. A reduction fails 3 of 3 at both 6ae4b6f and 49fa4aa: a snapshot of the tally at 11.5 s,
   a kill of the relay at 13 s, and the tally's rollback at 20.02 s. It passes if the snapshot holds neither or both enrollments, or with the rollback at 22 s. The product and the checker are unchanged, so that seed can still fail.
2. **With 72 networks at once, the CPU was saturated and three scenarios excluded healthy relays.** In `relay_old_disks_after_goodbye` a restart took 1 s too long, and came within the 5 s in which a relay withdraws no claim.
   `tally_open_file_limit_*` lost up to 90 of 200 relays after a restart of the tally. Side by side, 6ae4b6f and c36c439 both pass all three with idle CPU, and both fail the last two on 2 and on 3 shared cores.
   On 3 cores they excluded 23 and 36 of 278 relays; one run cannot show whether that difference is real.

### Overloaded attempts

- At d3d9291, two workloads of 4,000 relays took two threads per relay and, with other load, exhausted the process IDs. Both failed, as did one `link_*` scenario. Run again with less load, all three passed.
- The first attempt at c36c439 ran 104 networks on one disk and saturated it, at a load average of 1,400. It was ended after 150 scenarios, of which 107 had failed: mostly lost rounds, wrongly named keepers,
  keys erased late and nodes that did not stop in time. None had a wrong total.
