# One image of a relay's memory and its report differed by its exact counts

**Found by** an independent model, reviewing the cryptography.

**Symptom.** A routine snapshot of a relay's machine and the report, which the tally has, gave the counts from the snapshot to the round's end. No keeper's key was needed.

**Cause.** The live vector kept its masks until it became the report.

**Fix.** The relay adds a fresh layer at the seal, enrolls it at every keeper, and then reports. The layer must be drawn after the last frame, or the image has it. It must be encrypted to the keepers' round keys, because the image has every other secret of the relay.

**The first attempt** was given up after 11 of the relay's tests had failed. Most of those tests were wrong for this design: they counted one enrollment, timed a closing of two round trips, or timed a fault to hit the report that now hit the seal. The design had five faults too:

| Fault | Shown by | Remedy |
|---|---|---|
| A keeper that has lost records marks all later parts, so after such a loss at most keepers the tally refused every seal. The round was lost. | `TestCopyIsFencedAlthoughMostKeepersHaveLostFiles` | The header says that an enrollment is a seal. It [has only the marks of its parent](keepers-marks-refuse-seals.md). |
| After a failover, a node granted a report by the residue of the first enrollment, and then refused the upload. | `TestQueuedEnrollmentDoesNotRepeatAPendingReport` | The grant needs the seal's residue. |
| All seals precede the first report, and only reports counted as a queue's progress, so the deadline stopped waiting on a slow link. | Reading | A relay's seal counts too. |
| Any status made the relay forget to enroll the seal, which wasted an upload. | Reading | The relay remembers whether the keepers have held it. |
| One failure of the worker cost the round, and the worker ran with the relay's mutex. | Reading | The layer is drawn in a task, and retried. |

**Not chosen.**

- *Sending only the new layer* saves a third of the keepers' work. But a keeper could then no longer check or replace a part by itself.
- *An X25519 key in the report*, from which each keeper derives the layer at its vote, needs 32 bytes. No tag would cover it, so one corrupt report would cost the round.
- *A layer in the last enroll window* keeps the closing as it is, and leaves the images of that hour, whose difference is the smallest count.

**Cost.**

- A keeper opens three layers per relay instead of one, two of them in the closing.
- A relay uploads 15 KB more with six keepers, and needs two more round trips. `plan` counts it: for 6,500 relays the closing has 367 MB instead of 250. With 900 relays on links of 5 Mbit/s, the last report came after 33 s, where the uploads need 26 s of those links, and the reports alone 19 s.
- The tally confirms a report only once every keeper has answered after the round's end. While one is down, the relays keep their reports on disk and the deadline moves. A relay that dies for good in that time is excluded.

[Two images](memory-images-reveal-counts.md) still differ by a count.

**Tests.** `TestImageOfARelaysMemoryDoesNotUnmaskItsReport`, `TestSealOutlastsAFailureOfItsLayerAndAnOutageOfTheKeepers`.
