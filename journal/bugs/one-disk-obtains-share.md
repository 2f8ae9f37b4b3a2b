# One disk of a keeper obtains the round key from a running node

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits) for a thief who also answers at a node's address**, checked by a model that did not write the proof. The check found three ways around the address, of which two are fixed [below](#what-the-check-found). A further model has reviewed the fixes: it accepted the first two, and found that the third left [a bug that is now fixed](restored-node-adopts-foreign-sibling.md).

Found by a model, reading the threat model.

**How it shows.** Whoever has one node's disk, and reaches a running sibling before the vote, polls it as that node and gets its pieces. With the tally's help, and if no other keeper is honest, that unmasks the round's reports.

**Cause.** A keeper's nodes share its identity key, which is on each disk, and a node needs a sibling's pieces after every restart.

**Fix.** The address of a slot is the credential that no disk has.

- Each process draws a secret, sends it only to its siblings' addresses, and shows its hash to whoever polls it. A node answers only a request with the secret whose hash it has fetched from that slot's address. The existing run ID could not serve, since every holder of the identity key can read it.
- A keeper's node takes a new list of its own addresses only from its installed files or from a sibling's answer, and fetches a successor that moves it only if its operator has endorsed that there or at a sibling.

**A wrong guess.** This was first held to be a limit: an operator who moves a disk and a thief seemed to send the same messages, so that only an offline key could separate them. A model that checked the argument saw that the operator can also run a command beside a sibling.

**What remains.** A thief who also answers at the slot's address is that node after a restart, in every message. The identity key signs round keys of the thief's own for later rounds, until the collector is re-keyed.

**Cost.** A node's requests count only at a sibling that has connected to it since both have started. A replacement counts once the node beside which `node replace` ran has run. A replicated keeper that is restored from a backup before its move needs `network install`.

**Test.** `TestOneDiskObtainsNoSecretFromARunningSibling`, `TestReplacementMakesItselfKnown`, `TestReplicatedKeeperFetchesOnlyAMoveThatItHasEndorsed`.

## What the check found

| Way around the address | Fix | Test |
|---|---|---|
| Only requests for a share or a ballot needed the secret. With the stolen share, any other request completed a node's ballot. A tally that gave the other two nodes different proposals could thus get two sums, which differ by one relay's masks. | Every request of a sibling needs the secret, as at the tally. | `TestOneDiskCompletesNoBallot` |
| While no sibling answered, `node replace` and `node add` started from the other collectors' copy of the list, and so signed a thief's address. | They sign only the addresses that the keeper's own nodes or its operator name, under a version above that copy. They refuse while a node runs at another address, since that may be a replacement which the backup lacks. | `TestKeeperSignsNoAddressThatOnlyAnotherCollectorReports` |
| A node that is restored from a backup before the growth takes its siblings from other collectors, and may still have its key volume. | It erases its shares and escrow keys at that start, and [waits for its operator](restored-node-adopts-foreign-sibling.md) to name the siblings. | `TestNodeWhoseFilesPrecedeTheGrowthErasesItsSecrets` |

A poll waits a whole timeout for its admission. The ledger's 250 ms are less than a new connection takes on a long path, and a restarted node would take the refusal for an outage and merge only one sibling's chains (`TestPollOfARestartedNodeWaitsForASlowAdmission`).
