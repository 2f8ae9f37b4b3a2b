# A relay whose disk stalled froze in the write of its schedule

Found by an independent model, testing the core.

**How it showed.** Every fsync of a relay stalled from mid-round on. It stopped counting when the next descriptor arrived, and was excluded.

**Cause.** The schedule was written under the relay's mutex, shortly before every report.

**Fix.** A task writes it. A schedule that a crash loses is an old disk, which is safe. A write that has not returned for 30 s is treated like a failed one: `status` shows `storage_failing`, and acknowledgments no longer wait for the [stored chain](keepers-forget-chain.md).

The relay still waits for the writes that must precede its next step, and that an ordinary round does not have: `clock`, `source-count`, `uncounted-tick` and the removal of a withdrawn report.

**Cost.** None.

**Test.** `TestNewDescriptorIsStoredInATask`, `TestRelayCountsAndReportsWhileItsDiskIsStalled`.
