# Release check: simulation and fault workloads

## Problem

The exactness check accepted lost acknowledged events of any copy of a relay that was not the included one. The threat model exempts only two
processes that both run from before a round's start. With the check limited to that, 99 of 14,200 schedules at 202e103 have a wrong total. In those
that we read, a copy had resumed the periodic checkpoint of a running relay, so the relay needs `checkpoint_interval`, which is off by default.

## Fixes

| Step | Wrong totals |
|---|---|
| None | 99 of 14,200 schedules |
| Lineages are compared in both directions. The tally refuses the report of a run whose checkpoint another has resumed, and the enrollment of a copy whose original has reported. | 1 of 41,500: in seed 1018908 the tally's old disk lacked the copy's enrollment |
| A relay with `checkpoint_interval` enrolls in the next epoch when it seals, so that the keepers check it too. | 0 of 100,000 |

The last step costs such a relay one more enrollment per round, and its report waits for every keeper. No format changed. Two options were not built: a
keeper that checks at its vote could only lose the round, and a restarted tally that asks for every tag again would not cover a second tally.

By reasoning, two cases remain. A copy whose source is cloned too, and that reports first, looks like a resume after a crash. And a copy's enrollment
can be lost with the tally's disk before any keeper has it.

The new check demanded too much twice. A copy that starts milliseconds before the round creates its vector just after the start (1004317). A copy that
restarts before its vector has been checkpointed creates another (1039391, 1090596). Both ran from before the start, so they are exempt.

## Simulation

18 processes, with the overlay that caches signature verifications. The first column has the roles of bb115fe plus the change of 4311d9a.

| Figure | Seeds 1,000,000 to 1,099,999 | Seeds 1,100,000 to 1,119,999, at 096b861 |
|---|---|---|
| faults | 549,794 | 109,476 |
| rounds run; published; aborted; unconfirmed | 289,897; 271,080; 18,632; 185 | 58,028; 54,371; 3,619; 38 |
| rounds that had to publish; missed | 197,240; 0 | 39,378; 0 |
| relays that had to be included; excluded | 1,231,564; 0 | 245,951; 0 |
| violations | 2, which pass with the corrected check | 1 wrong total |

Seed 1109185 is a case that the threat model lists: a relay's clock was 12.8 s ahead, it counted in a round early, and it was wiped before the true
start, with the clock set right. The check has no exemption for it, and the seed failed until the fix in [fencing.md](fencing.md#rejected-options).

## The release candidate

Twelve processes in all, with the same overlay. 79c4e88 has the three changes below.

| Figure | Seeds 5,000,000 to 5,087,599, at 4d5e467 | Seeds 5,500,000 to 5,531,099, at 79c4e88 |
|---|---|---|
| schedules | 87,600 | 31,100 |
| faults | 480,829 | 171,478 |
| rounds run; published; aborted; unconfirmed | 254,361; 237,809; 16,402; 150 | 90,132; 84,254; 5,833; 45 |
| rounds that had to publish; missed | 172,125; 1 | 61,101; 0 |
| relays that had to be included; excluded | 1,072,660; 0 | 381,391; 0 |
| wrong totals | 0 | 0 |
| violations | 2 | 0 |
| deliberate bugs; reverted fixes; all caught | 14; 42 | 15; 43 |

- **5054446: the system was wrong.** The first descriptor of a longer `round_duration` was due 7 s before the last short round started, and retired the old
  measurement. A keeper had lost that round's key, and no measurement was left for the revision. The tally now drafts a descriptor of another duration only when
  the preceding round can no longer be revised. Letting keepers sign a revision with a retired measurement was not built: it would weaken retirement, and earlier keepers
  would refuse. By reasoning, the case remains if the new duration starts with a successor's tally that does not hold the preceding round.
- **5057355: the check was wrong.** A result file became corrupt, and the schedule ended before the restart that belongs to that fault. The check was the file's first reader
  and got the documented 503. With a read 4 s earlier, the tally fetches the result again and the old check passes. A schedule now lasts until that restart.
- **4101838 at 8ce6312: the check was wrong.** A relay crashed while it stored a descriptor, and the tally was down until after the round. Nothing promises that round,
  and `docs/failures.md` now says so. The check forgets such a delivery only if the descriptor is not on the disk. At 8ce6312 the seed passes with it, and fails
  again if the write is kept and the relay ignores it.

By statement coverage, seeds 5,000,000 to 5,000,099 had 259 forecasts, 703 prepared sums, 729 results that a keeper assembled, and 95 exclusions by the tally's clock.
Seed 13 catches a keeper that releases the sum over the forecast. The schedules are weak in three places:

- A relay that ignores the tally's clock at a round's start passes 2,000 seeds, and 2,000 with only the related faults. One that acknowledges early passes the latter too.
  `TestRevertedFixes` catches both.
- A relay that does not store a new descriptor passes 2,000 seeds.
- In those 100 seeds, no keeper assembled another summary than the tally.

## The repetition at bc7b6be

Another model that wrote none of the product ran ten processes for 22 minutes, without the overlay.

| Figure | Seeds between 6,000,000 and 6,061,799, in blocks of 100 |
|---|---|
| schedules | 60,500 |
| faults | 334,531 |
| rounds run; published; aborted; unconfirmed | 175,886; 164,477; 11,294; 115 |
| rounds that had to publish; missed | 118,945; 0 |
| relays that had to be included; excluded | 743,875; 0 |
| wrong totals; violations | 0; 0 |
| deliberate bugs; reverted fixes; all caught | 15; 43 |

It also reviewed the three changes. The verdicts are model-labelled.

- **5054446: the fix is right.** It delays the new descriptor until the instant after which `findRoundToRevise` no longer returns the preceding round, and an older
  measurement cannot take the next round meanwhile. The seed passes.
- **5057355: the old check was wrong, and the new one is as strict.** With the old check the seed still fails, and the tally logs the corrupt file at the instant of the
  check's own read. No assertion changed, and the limit on the wait for a published round is still tested first.
- **4101838: the old check was wrong, and the new one is looser only in that case.** At 8ce6312 the write was not kept, and the tally was down from before the relay's
  restart until after the round's end, so the relay could not have had the descriptor.

## The repetition at 761913b: two violations with one cause

Another model that wrote none of the product ran ten processes once, without the overlay. The deliberate bugs and reverted fixes were not repeated.

| Figure | Seeds 7,000,000 to 7,019,999 |
|---|---|
| schedules | 20,000 |
| faults | 110,937 |
| rounds run; published; aborted; unconfirmed | 58,365; 54,473; 3,854; 38 |
| rounds that had to publish; missed | 39,376; 0 |
| relays that had to be included; excluded | 244,934; 0 |
| wrong totals | 0 |
| violations | **2, both `fatal error`** |

**Seeds 7006298 and 7008072: a collector cannot restart after it installs a successor.** Both also fail with the product code of bc7b6be. The tally's clock steps
forward by 1.6 rounds, and it describes the successor's first round in the old generation. The collectors then install the successor. At their next start,
`restoreEntry` cannot verify that descriptor and exits with "the state directory does not belong to the installed network file".

The simulation installs the successor without `kalcount network endorse`, but that command's guard has a gap. `checkNoRoundDescribed` asks the node only if the start is
less than `safeRoundsAhead`, 2 rounds, ahead, and keepers sign up to `maxRoundsAhead`, 4 rounds. In both seeds every keeper installs at least 2 rounds ahead.
In a unit test, not kept, a keeper endorsed 2.5 rounds ahead although its node reported that round. By reading, the tally refuses while its clock is still ahead,
and keepers can then withdraw. If its clock is corrected first, the successor becomes final. 17c7b31 has the same two constants. This diagnosis is model-labelled.

## The repetition at 8262f7b: no violation in new seeds

Another model that wrote none of the product ran ten processes once, without the overlay. The deliberate bugs and reverted fixes were not repeated.

| Figure | Seeds 8,000,000 to 8,011,999 |
|---|---|
| schedules | 12,000 |
| faults | 65,759 |
| rounds run; published; aborted; unconfirmed | 34,872; 32,594; 2,252; 26 |
| rounds that had to publish; missed | 23,492; 0 |
| relays that had to be included; excluded | 147,111; 0 |
| wrong totals; violations | 0; 0 |

**Seeds 7006298 and 7008072 still fail**, because the simulation bypasses the commands. So the new seeds are no evidence for the fix. The verdicts below are model-labelled.

- **The fix closes the defect for an operator who uses the commands.** With a log statement that was not kept, all nine collectors of the two seeds listed the successor's first
  round as their latest when they installed it, at most 2.8 rounds ahead. `checkNoRoundDescribed` refuses that. No test combines the commands with a real node
  whose clock is ahead. The four successor tests of `tests/paths` pass.
- **The node is unchanged.** A network file that is copied over the installed one can still prevent a restart. By reading, so can an endorsement while that round is being
  described, because the check and the installation are not atomic. The tally then refuses to endorse, and the keeper can withdraw.
- **`TestLateEndorsementDependsOnTheRoundsOfTheRunningNode` is stricter for this defect.** It endorses 3.5 rounds ahead instead of 0.5, and fails with a `safeRoundsAhead` of 2.
  The case of 0.5 rounds is no longer kept; it passes with the new number in the expected message.
- **`TestSuccessorIsEndorsedByKeepersAndThenTheTally` keeps every assertion**, but runs 5.5 rounds ahead instead of 3.5, where it now fails. That is the intended change:
  a stopped collector can no longer endorse 2 to 5 rounds ahead, which 17c7b31 allowed. The changelog has the upgrade step.

## Review of 84bb646: a network file that moves a described round

Another model that wrote none of the product read 84bb646, 7d1b6b8, 147a924 and dea1071. The verdicts are model-labelled.

**The rule is right, and its implementation had five defects.** Each has a unit test that fails without its fix. The other three commits showed none.

| Defect | Fix |
|---|---|
| The successor's record of a round overwrote the tally's proposal, so after a withdrawal it could sign a second masked sum for one descriptor. | Such a record is copied to `reassigned/`. |
| A stopped tally with a result but no receipt started with a file that moves that round. | The start verifies such results. |
| A running collector accepted such a file while it was fetching a missing result file again. | The check includes records without an entry. |
| A keeper panicked if the round moved during a request: it used its previous index in the successor's round keys. | It compares the index with the entry. |
| A keeper exited if the round moved while it signed an abort vote. | It drops the vote. |

**Seeds 7006298 and 7008072** fail with the product of 84bb646's parent and the new checks, and pass with the change. Nine reversions of the four commits are in
`TestRevertedFixes`. One passed at first: `TestRoundOfSuccessorIsFetchedAfterLateInstallation` had no peer in both generations, and now has one. The deletion of a ballot had no test.

**The checks are slightly looser, and hid nothing in the schedules that were run.**

- A predecessor's descriptor is not checked for approval once the successor's has been seen. It was before.
- A late installation counts as an unavailable collector. That can also excuse the predecessor's last round, and counts for a leaving keeper. The docs allow neither.
- A round that was taken over counts as never described, and only the first round of a gap is checked. That matches the protocol and the earlier rule for gaps.

A copy without the first two exemptions, and with a late successor in every schedule, had no violation in 1,200 schedules (600 each from seeds 9,300,000 and 9,301,000):
3,577 rounds were published and 68 taken over. With the fixes it had none in 150 from 9,303,000. The copy was not kept.

**Not covered.** No schedule withdraws a file, changes the number of keepers, or installs after a vote, so none reaches a refusal. A tally that keeps its state for a moved round passes 150 late schedules.
The race detector finds nothing in the tests of the ledger and the keeper, but none of them installs a file from a second goroutine.

**Limits that remain.**

- An aborted round that a file moves can get a result in the new generation. Refusing the file would keep that collector out of the successor for ever. The protocol now says so.
- After a refusal, `kalcount network install` rejects the previous file, because the successor has started. Copying it back works.

**After the review.** The author removed both exemptions: a late installation now excuses only the description of the successor's rounds, and only at the previous tally and
the successor's collectors. A running node accepts the previous file again. The review had also read that a successor which replaces only the tally can repeat a descriptor's bytes, so that a relay
keeps the first and loses the round; a unit test confirmed it, and it is fixed. The tally's handling of a moved round has a test too.

## Review of a6221b4 and of the changed checks

Another model that wrote none of the product read 42ec30c, a6221b4 and d8a7c12. The verdicts are model-labelled.

**One regression, fixed.** A run whose clock is ahead counts a tick of a round and stops before its first status. Two copies resume that checkpoint before the true start. They have equal start claims
and withdrawn downtimes, so both acknowledged; 221e38c refuses the second. The relay now gives up such a vector, which costs a single relay in that position the round.

**What the median costs**, against 221e38c:

- Two keepers with wrong clocks can outvote a right tally; see the table.
- A restarted tally gives no status while it has heard no keeper, or only one that is over 0.5 s off. A relay that lacks the descriptor until the start then loses the round.
- By reading, a forward step of over 0.5 s holds statuses until the next poll of the keepers, up to a minute. And where honest clocks differ by over 0.5 s, a dishonest keeper can
  move the time between them, which sends every relay one status per poll.

One keeper's extreme times change nothing, which has a test now. Reading found no busy loop, no inversion of locks, and no other fault with an epoch of zero or a successor.

**Restricting the generator was wrong**, because it hid a failure by changing the workload. Any collector's clock can step in any schedule again, and one fault now sets two behind. The check
exempts a relay's acknowledged events only if its disk is old, it was sent a status over 0.7 s off before the round's end, and two collectors' clocks had been wrong by then.

| Seeds | Faults | Schedules | Exempt sources | Violations |
|---|---|---|---|---|
| From 9,401,000 | `clock\|disk\|resumed` | 600 | 0 | 0 |
| From 9,402,000 | `disk is` | 700 | 2 | 0 |
| From 9,403,000 | `disk is\|collector clock` | 1,400 | 10 | 0 |
| From 9,405,000 | all | 1,800 | 3 | 0 |

The two deliberate bugs that ignore a clock are still caught, the relay's by 8 of 2,000 seeds and the tally's by only 1.

221e38c loses events in such schedules too, and more often. A fault that was not kept restored a relay's disk with its clock and two collectors' behind, in seeds 9,400,000 to 9,400,199, without the exemption:

| Clocks behind | Schedules with a violation at 221e38c | At 02bc40c |
|---|---|---|
| The tally's and a keeper's | 55 | 15 |
| Two keepers' | 4, which their clocks cannot have caused | 1 |

- **`TestTallyAnnouncesForwardClockStep` had to go**, since a step of the tally's clock alone no longer moves the time. Its replacement is stricter about the time and covers backward changes, but did not
  hold a request across a step of the tally's own clock. `TestTallyAnnouncesForwardStepThatKeepersConfirm` does.
- **The "second key" check may be off under `skipsErasure`.** Only the simulation's test of itself sets that defect, and it still requires a violation of "erasure". Every other schedule has the check.
- **d8a7c12 is stricter than its parent.** It excuses only successor's rounds whose enroll window began before the last installation that they need, waits for a round after that, and checks every descriptor's approval.

## The runs after the median clock

The author ran these, once each. The generator has the late successors and the two faults with a restored disk and wrong clocks.

| Figure | Seeds from 9,500,000, at fd3e8c2 | Seeds from 9,700,000, at 31a0f03 |
|---|---|---|
| schedules; faults | 40,000; 220,119 | 60,000; 329,822 |
| rounds run; published; aborted; unconfirmed | 121,421; 114,100; 7,252; 69 | 182,068; 171,189; 10,775; 104 |
| rounds that had to publish; relays that had to be included | 72,854; 455,227 | 109,542; 685,697 |
| rounds that a successor took over | 70 | 101 |
| wrong totals | 0 | 0 |
| violations | 1 | 0 |
| sources with events missing under an exemption: relay copies | 2,042 | 3,134 |
| the same: an old disk and two collectors' wrong clocks | 13 | 70 |
| the same: unacknowledged events of a source that the relay did not know | 35 | 100 |

At f0b8431, 30,000 schedules from seed 9,800,000 had 165,750 faults and 91,289 rounds, of which 85,901 were published, with no violation. The three exemptions covered 1,613, 30 and 41 sources.

The violation was seed 9504524, whose [reason named no keeper](reasons-of-lost-rounds.md). It is a regression seed now. The exemptions are rows of the threat model, and those totals are low.
A second reader compared the exemption for wrong clocks with its row: it needs a status that really was wrong, and is wider only in counting two wrong clocks among any number of collectors.

## The runs after the stall timeout

The author ran these, once each.

| Test | Commit | First seed | Schedules | Faults | Rounds | Published | Wrong totals | Violations |
|---|---|---|---|---|---|---|---|---|
| `TestSchedules` | c36c439 | 12,000,000 | 30,000 | 164,948 | 91,073 | 85,817 | 1 | 1, [fixed](coverage.md#rejected-options) |
| `TestSchedules` | 49fa4aa | 12,100,000 | 30,000 | 165,689 | 91,303 | 85,848 | 0 | 0 |
| `TestReasons` | 49fa4aa | 80,000 | 12,000 | 38,031 | 49,547 | 35,239 | 0 | 0 |

At c36c439, the first 4,000 seeds of the last row had [three wrong reasons](reasons-of-lost-rounds.md). At 49fa4aa the three exemptions covered 1,483, 21 and 38 sources.

## Fault workloads

34 runs of 30 workloads with 30 to 100 relays fired 795 faults, with every action, phase and target. Six runs preceded the fixes, 15 had the first and 13
both. Of 174 rounds, 168 were published, all exact, and none that had to publish was missed. `checkpoint-faults.toml` and `collector-faults.toml` are kept.

- Four rounds were aborted by a wiped keeper. Two more followed such a round, when the tally was cut off until a second before their start: a new
  descriptor needs a fifth of the grace period. The kept workload ends the partition earlier and requires that round.
- Five generated workloads failed because a `resubmit` or `replay` never fired: another fault had left its target without a report or a connection.
- With `checkpoint_interval`, a relay exits if it can neither replace nor durably delete its checkpoint.
