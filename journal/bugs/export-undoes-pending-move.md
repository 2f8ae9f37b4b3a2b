# `network export` overwrote the addresses of a pending move

**Found by** an independent model, testing the operator's tools.

**Symptom.** A relay that was set up with the file lost the tally at the move.

**Cause.** The present addresses were applied to every later generation.

**Fix.** They apply only until a generation moves the collector. From there on the file has that generation's addresses and memberships, as the nodes do.

**Cost.** None.

**Tests.** `TestExportKeepsTheAddressesOfAPendingMove`.
