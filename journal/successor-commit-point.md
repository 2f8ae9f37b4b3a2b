# A successor has one commit point, and overlaps its predecessor

**Problem.** `endorse` installed a successor before it was agreed, and the clock activated it. On real processes with two keepers, one endorsement alone cost 5 of 5 rounds from that start (control: 7 of 7 published).
Two successors could also have no collector in common, so commands polled peers to guess which might run. Three open bugs gave a round two results, and each earlier fix had caused the next.

**Decision.** A keeper's endorsement is pending, the tally's commits, and a successor keeps most collectors and extends only a generation with a result. [The protocol page](../docs/protocol.md#successors) has the rules, and `succession` the code. The design estimated 400 lines for 1,151.

## Options

| Option | Outcome |
|---|---|
| Refuse a file while a peer answers that it has another | Two executions look alike to the keepers: the stopped tally has endorsed, or has not |
| Keep a majority, and extend only a generation that has run | Chosen. In the design's enumeration of 3 tallies, 6 keepers and two changes, 0 pairs of branches are disjoint |
| Five weaker overlap rules | 90 to 1,560 disjoint pairs each |
| Exclude a withdrawal and a commit by each command's lock, as before | The lock is at one node, which the other command's majority need not include |
| The tally stores an intent at a majority before it asks | Chosen. Each command writes and then reads, so one sees the other |
| Replicate `network` commands in the approvals' log, as the design said | Two concurrent installations would withdraw each other and leave no chain. A register with a version vector keeps their common prefix |

## Details that the design left open

- **The intent stops the tally's descriptions from the successor's start.** A node can commit, tell relays and fail. If its siblings went on with the predecessor, those relays would refuse every round. The cost: an interrupted `endorse` of the tally must be repeated or withdrawn.
- **A committed successor can be replaced, but not withdrawn.** If its tally dies before the first result, no successor may extend it, so `install` must accept another in its place.
- **`install` needs no mark for a forced file.** It accepts any chain that contradicts no certificate, as it must for stored ones. `endorse` enforces the overlap.
- **A command's membership names the generation that has added or last moved the key.** Naming the one in force would undo a node's replacement when an unrelated successor is withdrawn.
- **A version vector replaced random revision numbers,** which two nodes could draw alike within one millisecond. The old `TestStoppedNodeUndoesNoWithdrawalOfASuccessor` failed 7 of 260 runs on tmpfs.

## Costs

- Replacing most collectors takes several successors, each after a result.
- A keeper's endorsement no longer keeps the predecessor from describing the successor's first round, so the tally must endorse before that.
- A keeper that has endorsed must also `install` if the tally does not endorse.
- A fork remains possible if every shared collector loses its disks, or with `--force`.

## The simulation

The profile `commands` runs `control` as coroutines: approvals, withdrawals and rollbacks, competing proposals, endorsements, installations and node replacements, under crashes, partitions, wipes, old disks and restores.
Its oracle knows only what the commands returned and what was signed. It does not check the files' formats, which other tests cover.

Seeds 0 to 449 had 1,059 faults and 2,610 published rounds, at about 1.1 s of CPU each. They found [an approval that an old disk revived](approval-compare-and-swap.md#where-the-design-was-not-enough), and have no violation since its fix.
In 3 of 1,500 further seeds, a tally's node called an empty address, for a keeper whose generation was dropped during a description. The ledger now fails such a request.
About one schedule in eight needed the runbook's forced successor, after installations without every endorsement or after lost disks.
In 1 of 10,000 later seeds, `node replace` ran at a restored tally before that had fetched a committed successor which moved it. The new membership ended at the successor's start, and no sibling polled the new node again. The node commands now fetch the committed successors first.
Four more seeds were the oracle's fault: two proposals that move different nodes have one digest, and it took the addresses in a keeper's own file for an uncommitted generation.
In 1 of 8,000 further seeds, a keeper withdrew from a committed successor, because the tally had installed a replacement and so forgotten the commit. Any holder of the file could still have passed it to that keeper. A node now keeps the digest of every committed successor that it has had.
