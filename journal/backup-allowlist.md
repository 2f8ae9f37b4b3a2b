# What a backup copies

> A backup now follows a link to a directory of the ledger, and checks for missing results: see [backup-omits-results](bugs/backup-omits-results.md).

**Problem.** A backup must not be able to hold a round key or a relay's checkpoint, and must work on a running node.

| option | result |
|---|---|
| The node's directory without `round-keys/` | any secret file added later is copied by default; so is a link or stray copy of a key |
| All of `state/` | a keeper's stored encapsulations would outlive their round, and one leaked round key would open them; a tally's running sum is not a consistent copy |
| Identity key and installed files only | safe, but results are gone if every collector loses its disk |
| Those, and the ledger's four directories (chosen) | the ledger holds only evidence that collectors give each other anyway |

A restored collector is then one with an empty disk that knows its history, a case that the protocol handles already.
The ledger writes a round's record after its result, so copying records first needs no lock. Installed files are parsed
before they are copied, and within the ledger no link is followed.

**Tried.** On a loopback network with rounds of 6 s, the tally was killed and restored from a backup a round old: no
round was lost. A keeper treated likewise cost the two rounds that had started, both aborted with its name, and the next
round published.
