# A repeated write of a report blocked the relay

Suspected by an independent model, reading the fix that [saves every report](report-not-saved.md), and reproduced in a unit test.

**How it showed.** After a storage error, the relay wrote each unsaved report again every 10 s while it held its mutex. A slow disk then delayed ticks and requests.

**Cause.** Only the first write ran in a task.

**Fix.** The repetition does too, and `storage_failing` clears when all of them have succeeded. The removal of a withdrawn report stays synchronous, because it must precede the next acknowledgment. So do the writes of `clock` and `source-count`.

**Cost.** None.

**Test.** `TestFailedWriteOfAReportIsRepeatedInATask`.
