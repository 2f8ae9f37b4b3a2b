# A shard's stored sum equals its first report

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. The disk of a tally of one node, or any majority's disks, must determine a confirmed report. Sharing the sum could hide it from one disk of three, but would add no guarantee: a tally with a seized disk is no honest collector, and the report stays masked while one keeper is honest.

Found by an independent model, reviewing erasure.

**How it shows.** Until a second report is committed, the shard's sum on the tally's disks is that one report. Two copies of a disk likewise differ by the reports between them. The report still has every keeper's masks, so reading it takes all collectors.

**Cause.** A confirmed report must count even if its relay dies and the tally restarts. With one confirmed report, the disks together must therefore determine it, and a tally of one node has only one.
Whatever completes the round from that disk and the later reports also gives the sum of those reports and the first, and so the first. No encoding avoids that.

**Considered.**

- *Confirming only groups of reports.* The last relay of a shard would stay unconfirmed.
- *A pad from the tally's identity key.* The stored bytes would differ from the report, but the key is on the same machine, so only the test would change.
- *A pad that keepers hold.* Reading a report takes all keepers anyway.
- *A pad split across three nodes.* It would protect one disk of a replicated tally, but that disk has the identity key, with which its holder can take a node's slot and receive reports whole. It has not been built.

**Cost of the remedy.** Only keeping a lone report in memory, unconfirmed, would avoid it. A restart of the tally would then lose the reports of relays that have died.

**Test.** `TestStoredSumEqualsTheOnlyMaskedReport`.
