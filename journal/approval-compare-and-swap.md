# An approval is a compare-and-swap

**Problem.** An approval did not say what it replaced, and a descriptor did not order its files. Nodes rebuilt both from a causal graph of commands and a replay of past rounds, kept in two places that the daemon reconciled.
The replay [could not tell a rollback from a withheld descriptor](bugs/old-disk-refuses-rollback.md). In the design review, 67 of 450 bug files concerned approvals, successors or their addresses, and `admin`, `config`, `approval` and `daemon` had grown from 4,127 to 8,088 lines, none of which the simulation ran.

**Decision.** A descriptor has a version per kind of file, and an approval has a base. [The protocol page](../docs/protocol.md#approvals) has the rules. They are pure functions in `approval`. The design estimated 600 lines for 1,837.

## Options

| Option | Outcome |
|---|---|
| Adopt the latest round's file at each start | A restart revives a file that a withheld descriptor names |
| Each descriptor names the latest round that its signers have applied | Every description waits for the previous one to reach a majority of every keeper |
| Only the latest approval counts | Collectors that lag by one roster never agree |
| Sign any higher version with a file approved on the node's own | An old disk signs a retired file again |
| A command pushes to its siblings | It would succeed at a stopped node, but a replaced disk could then write to running nodes. Siblings still pull |
| Versions and bases | Chosen |

## Where the design was not enough

The design's entry was `{sequence, digest, base, isWithdrawn}`. The randomized test of three nodes, whose oracle knows only which commands each node has heard of, was kept from the causal log. Each row was added to the ones before it.

| Entry | Schedules with a revived approval | Cause |
|---|---|---|
| The design's, and a withdrawal prevails over what only the other node has | 6 of 24 | The order of two concurrent approvals is arbitrary, so repeating one did not always withdraw the other |
| A flag for concurrent entries; the oracle no longer puts an earlier release's unknown commands in a node's past | 12 of 60 | Two nodes' commands had one sequence and digest, so a withdrawal looked known. And a followed repetition hid a person's earlier approval |
| An ID per command; a repetition withdraws from the file's first approval | 0 of 150 | |

- **A revision can remove the only descriptor of a version.** A keeper that has seen version v + 1 would refuse v for ever, and the withdrawing collector v + 1. So the record keeps that descriptor as a witness, and polls pass it on. It also gives a wiped node its version. This was found by reasoning.
- **Two descriptors can give one version different files,** and all of earlier releases have version 0. The later round decides. Deciding by digest would let a tally reveal a withheld descriptor years later.
- **A stopped node's approval cannot get its base after the catch-up,** as the design had it: on an old disk it would get a new one, and revive its file. The first attempt voided those that were over four rounds older than the version in use.
  The simulation revived a retired measurement all the same, in 1 of 450 schedules (seed 377), from a disk copied in a node's first second. The command now fetches a verified descriptor from the other collectors, which needs no clock. If none answers a stale node, its approval is void, and `status` asks for it again.
- **The first version is 0, not 1,** so a new network and an upgraded one follow one rule.

## Costs

- A withdrawal without a majority exits with 1, also during the restore of a replicated collector.
- Repeating, after a restore, the approval of a file that rounds have since retired asks for a rollback. The replay took it for a repetition if a followed roster had replaced it.
- A command at a node that reaches no majority withdraws only by files that this node knows.
- An edit of the configured file now reaches the siblings, and an edit of a file in `approved/` is an error.

The simulation's figures are in [the entry on successors](successor-commit-point.md#the-simulation).
