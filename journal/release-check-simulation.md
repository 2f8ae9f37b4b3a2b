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
start, with the clock set right. The check has no exemption for it, and the seed failed until the fix in [lost-acknowledgments.md](lost-acknowledgments.md).

## Fault workloads

34 runs of 30 workloads with 30 to 100 relays fired 795 faults, with every action, phase and target. Six runs preceded the fixes, 15 had the first and 13
both. Of 174 rounds, 168 were published, all exact, and none that had to publish was missed. `checkpoint-faults.toml` and `collector-faults.toml` are kept.

- Four rounds were aborted by a wiped keeper. Two more followed such a round, when the tally was cut off until a second before their start: a new
  descriptor needs a fifth of the grace period. The kept workload ends the partition earlier and requires that round.
- Five generated workloads failed because a `resubmit` or `replay` never fired: another fault had left its target without a report or a connection.
- With `checkpoint_interval`, a relay exits if it can neither replace nor durably delete its checkpoint.
