# `network install` voided the address of a restore

**Found by** an independent model, following up other testers' leads.

**Symptom.** A deposit preceded its keeper's move to three nodes. After `restore --address` and the runbook's `network install`, everybody dialed the successor's dead address.

**Cause.** The restore signed its membership for the only generation that it knew, and a move ends the earlier memberships.

**Fix.** A membership's version is its time. If that is after the start of the move that ends it, the node signs its own address again, after an installation and after a fetch. The rule has no state of its own, so an interrupted command can be repeated.

**Cost.** A move that starts after the restore still applies.

**Tests.** `TestInstallationKeepsOnlyAnAddressThatIsLaterThanTheMove`.
