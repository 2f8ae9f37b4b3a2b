# `TestRelay` took its memory image between a reply's write and its erasure

**Found by** CI, once: "memory after frame 1: found a frame's size, line index or checksum", in `["received",13240611]` before an `ack`.

**Cause.** The test was wrong, and the relay had not leaked. The relay erases a reply just after it has written it, and the write wakes the test, so the kernel can suspend the relay in between.
The test meant to allow the latest frame's replies. But every frame has the same line index, and mostly the same size, so it searched for those too. Its fragments also lacked their ends: `"received",1` matches most receipts.

**Reproduction.** With a busy loop of 300 ms between the write and the erasure, 4 of 4 cases failed, two of them with CI's bytes.

**Fix.** `captureMemory` first waits, for up to 3 s, until every thread of the node and its children is sleeping. A thread that waits for a core or the disk is not. The search now covers the latest frame too, and each fragment has its end.
With the busy loop, 4 of 4 cases pass. Without the erasure of the reply, both cases fail at every frame.

**Not chosen.** Frames of distinct sizes would pass a relay that never erases its replies, because the next frame overwrites them. Polling until the values are gone would pass copies that only the collection of garbage erases, every 3 s.

**Failed attempt.** With a wait of up to a minute, the tests of replicated keepers took minutes on overloaded cores, where a keeper and its workers are never all idle.

**The same mistake elsewhere**, found by reading. The wait covers these too.

- The relay's other goroutines can write an `ack` before the reader has erased the events.
- A keeper unlinks a key's file once it has sent its worker SIGKILL, but perhaps before that has ended.
- A keeper stores its audit record before it erases the shares.

**Other chance failures of `tests/erasure`.**

| Test | Cause | Fix |
|---|---|---|
| `TestRelayKeepsNoSecondCopyOfABatchID`, seen on overloaded cores | Its round of 6 s ended before the last batch. | That attempt is repeated with a round twice as long. |
| Any image, not seen | A process can unmap an ended thread's stack during the reading. | Such a page is omitted. |
| `TestSendKeepsNothingDerivedFromReceivedFrames` | [Probably a word that equals a count](sporadic-failures-of-send-tests.md) | A word must be found again with another count. Text still fails at once. |

**Check.** A model that did not write the changes planted these faults, and saw each test fail for that cause.

| Planted fault | Tests that fail |
|---|---|
| A reply is never erased, or only after a sleep of 1 s; receipts go through `encoding/json`; registers or the stack are not erased | `TestRelay` |
| A key's worker outlives the erasure | `TestKeeperAfterAbort`, `TestKeeperAfterVoteAndTallyDisk`, `TestReplicatedKeeperAfterVoteWithOfflineNodes`, `TestKeeperAfterExpiry` |
| A relay collects no garbage | `TestRelayKeepsNoSecondCopyOfABatchID` |
| `send` keeps the total size as of the last frame with events | `TestSendKeepsNothingDerivedFromReceivedFrames/--continuous`, with both counts |

**A blind spot**, of the former test too. A running total of bytes in `send` passes, because later heartbeats change it, and the test searches only for the total at the last event.
