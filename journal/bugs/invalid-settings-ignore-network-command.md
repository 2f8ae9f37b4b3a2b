# A node with one invalid file ignored its network commands

**Found by** an independent model, testing the operator's tools.

**Symptom.** With a bad row in its roster, a collector confirmed `network endorse` or `network install`, and went on signing rounds of the other generation. Its next start then failed.

**Cause.** A reload took all files or none, and its fallback applied only withdrawals of measurements and rosters.

**Fix.** The fallback also takes the network file, its record and the memberships, if those are valid. If they are not, the commands fail too.

**Cost.** None.

**Tests.** `TestNodeWithAnInvalidRosterAppliesItsNetworkCommands`.
