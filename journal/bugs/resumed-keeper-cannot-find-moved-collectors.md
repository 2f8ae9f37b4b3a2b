# A backup lacked the other collectors' addresses

**Found by** an independent model, testing the operator's tools.

**Symptom.** Each other collector had replaced the node that the network file lists. A keeper that was resumed at a new address from a fresh backup never rejoined.

**Cause.** The learned memberships were only in the state directory.

**Fix.** A backup holds them. For an older backup, the runbook installs an exported network file.

**Cost.** None.

**Tests.** `TestBackupKeepsTheAddressesOfTheOtherCollectors`.
