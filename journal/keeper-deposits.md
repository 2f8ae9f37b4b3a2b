# Deposits of a keeper's backup

In a trial at the design stage, a keeper whose organization vanished cost 5 days of rounds, and would have needed an action by 3,900 relay operators at full size. Relays refuse a successor that a keeper has not endorsed, because the other collectors could otherwise drop the only honest keeper.

| Option | Outcome |
|---|---|
| Relays follow a maintainers' key after a delay | Rejected at the design stage: that key could replace every keeper. |
| A standby successor that is endorsed in advance | Rejected at the design stage: the others could activate it at will. |
| The keeper deposits its own backup with two outsiders (built) | The rule is unchanged. The keeper extends its trust to two parties of its choice, who must both agree. |

**Encryption.** Piping the archive through the `age` program needs no code, but a pipe hides the exit status by which `backup` reports a missing result, and a temporary file leaves the key on a disk. So `backup` and `restore` call age's library. It deprecates X25519 recipients, which are the only ones that Debian's `age-keygen` creates. Both kinds are accepted: the deposited identity key is Ed25519, which a quantum computer would break without the deposit.

**The address.** A vanished organization takes its DNS name with it, and `node replace` cannot move the node at which it runs. `restore --address` signs the same kind of membership record for the node's own slot, which the other collectors adopt when the node first calls them. It refuses while the old node answers.

**What it does not give.** A backup has no round key, so rounds that started before the restore are lost. Holders who collude can impersonate the keeper in later rounds.

**Tests.** `TestVanishedKeeperResumesFromItsDeposit` and its variant with three nodes follow both runbooks on real processes, through the re-keying, without a command at any relay.
