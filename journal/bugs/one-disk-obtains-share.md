# One disk of a keeper obtains the round key from a running node

Found by a model, reading the threat model.

**How it shows.** Whoever has one node's disk, and reaches a running sibling before the vote, polls it as that node and gets its pieces. With the tally's help, and if no other keeper is honest, that unmasks the round's reports.

**Cause.** A keeper's nodes share its identity key, which is on each disk, and a node needs a sibling's pieces after every restart.

**Fix.** The address of a slot is the credential that no disk has.

- Each process draws a secret, sends it only to its siblings' addresses, and shows its hash to whoever polls it. A node gives a share or a ballot only to a request with the secret whose hash it has fetched from that slot's address. The existing run ID could not serve, since every holder of the identity key can read it.
- A replicated keeper's node takes a new list of its own addresses only from its installed files or from a sibling's answer, and fetches a successor that moves it only if its operator has endorsed that there or at a sibling. `node replace` takes the other collectors' copies only if no sibling answers.

**A wrong guess.** This was first held to be a limit: an operator who moves a disk and a thief seemed to send the same messages, so that only an offline key could separate them. A model that checked the argument saw that the operator can also run a command beside a sibling.

**What remains.** A thief who also answers at the slot's address is that node after a restart, in every message. The identity key signs round keys of the thief's own for later rounds, until the collector is re-keyed.

**Cost.** A restarted node rebuilds its key only from a sibling that can connect to it. A replacement counts once the node beside which `node replace` ran has run. A replicated keeper that is restored from a backup before its move needs `network install`.

**Test.** `TestOneDiskObtainsNoSecretFromARunningSibling`, `TestReplacementMakesItselfKnown`, `TestReplicatedKeeperFetchesOnlyAMoveThatItHasEndorsed`.
