# A write deadline per part ended a steady download

**Found by** a rerun of an independent model's script for an earlier bug, in which the reader's own timeout ended such a download. This is a regression of [serving results in parts](download-exceeds-memory-limit.md).

**Symptom.** `results` fetched 15.9 MB at 44 KiB/s, above the stated 32, and failed with "unexpected EOF" after 352 s.

**Cause.** Each part of 1 MiB had its own deadline of 52 s. But a write also waits for the earlier parts in the sockets' buffers, and Linux wakes a writer only when a third of its buffer is free. That can be several parts. Rendered downloads had the same mistake.

**Fix.** The deadline carries over: each part extends it by its own time at 32 KiB/s.

**Cost.** A client that reads fast and then stalls holds its part until its average falls to 32 KiB/s. Holding a part still costs it the same bytes per second.

**Test.** `TestDownloadInPartsNeedsOnlyTheMinimumRate`. Without the fix, the reader at 33 KiB/s gets 6 of 24 MiB.
