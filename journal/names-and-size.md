# Names, package splits and the size of the source

The review of the collectors found words with several meanings, packages with several jobs, and packed statements. The source outside tests had
83,717 lines, against a goal of 69,500. That counts `cmd`, `internal` and `client`, of which about 10,200 lines are test doubles and the test network.
All judgments are model-labelled.

## The size goal is missed

| Search | Found |
|---|---|
| `deadcode`, with tests | Nothing |
| `unparam`, outside tests | Three counts that no caller read: 5 lines, removed |
| Names that only tests use | Four short functions outside the client's API, left for the tests of several packages or of private state |
| Runs of statements that are equal up to their variables' names and literals (4 lines and 34 syntax nodes or more) | Three, all definitions of commands |
| Reading most of `results` and `cmd/kalcount` | No logic that is written twice |

So 14,000 lines could go only with features. The changes below added about 700.

## What changed

| Change | Lines outside tests |
|---|---|
| One statement per assignment, in about 1,200 places. Swaps, short pairs of one type and a few dependent values remain. | +523 |
| Names for the clauses of about 40 long conditions. Over 100 with four or more terms remain. | +54 |
| `keystore` split from `worker`, so that a relay's masker does not import the keeper's key files | +40 |
| `service` and `keyvolume` split from `daemon` | +82 |

| Word | Now only | The other meanings |
|---|---|---|
| chain | A relay's enrollments, or a source's frames | `network.Generations` |
| draft | An unsigned descriptor | Pending proposal, `PendingSet`. The encodings keep `draft-set`, `draft_sets` and `draft_time`. |
| offer | A round key's or a suspension's, named so | `ProposalCache`, `AuditInput`, announced commitment |
| consent | A relay's | A keeper's node accepts. Two refusals keep their text, which crosses the wire. |
| admission | Of connections | `VerifySibling`, authorization |
| revision | A descriptor's | A register's change count |

`IncludedSet` was rejected for `PendingSet`, because the included set is that of a signed proposal.
To check the renames and the assignments, seeds 0 to 15 of the simulation ran before and after them. The logs have the same 23,597 lines, apart from the messages' contents,
which print addresses and field names.

A wrong guess: that a type-aware rename which passes `go vet` is safe. `round.html` called `Float`, so the page of a round failed until the template followed.
Templates and the mutations' patterns name code in text, and only their tests notice.

`ledger` keeps its polls of peers, since they share its mutex. A limit of 140 characters per line was not enabled: about 1,400 lines exceed it.

## Code for earlier releases

| Code | Decision |
|---|---|
| `send --max-lag` and `checkpoint_interval`, both ignored with a warning | Kept, in about 8 lines. The manual of v0.3.0 lists both, and refusing them would stop a daemon's pipeline or a relay at the upgrade, for no gain. |
| The `IsCurrentVersion` guards of the keeper and the tally | Kept. A state directory of v0.1.0 can hold an open round of format 1, which must be aborted and not run. |
| Readers of old formats outside `migrate` | Kept. They read signed descriptors, results and rosters, which cannot be converted, or stored keys, backups and records. |
