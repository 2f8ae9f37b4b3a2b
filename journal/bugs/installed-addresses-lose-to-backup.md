# A resumed keeper ignored the addresses of the file that the runbook installs

**Found by** an independent model, testing the operator's tools.

**Symptom.** Every other collector had changed its addresses both before and after a keeper's backup. The keeper was restored at a new address, and installed the exported file. It and the others dialed only old addresses, and no round ran again.

**Cause.** A signed membership overrides the network file, and the backup had an old one of each collector. An exported file has addresses, but no memberships.

**Fix.** While a node reaches no other collector, it sends its own membership to the file's addresses that it does not poll. A node there then polls it, and supplies the later records.

**Not chosen.** Dropping the records that an installed file contradicts. The maintainers' original file contradicts every record.

**Test.** `TestRestoredKeeperReachesTheAddressesOfAnExportedFile`.
