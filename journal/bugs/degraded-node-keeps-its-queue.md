# A tally's node with a degraded link excluded its queued relays

**Found by** an independent model, testing slow links on real processes. No total was wrong.

**Symptom.** Three nodes had 1.8 Mbit/s each, and one fell to 3% of that just before the round's end. Four of its eight relays were `no_report`, while the other nodes were idle. A dead node excludes none.

**Causes.** The node's queue still yielded bytes, so its relays stayed. The deadline did not wait for them, for either of two reasons:

| Polls of the node | Cause | Fix |
|---|---|---|
| Fail | The other nodes never learned that it kept relays waiting. | A node that is cut off from its siblings refused its relays from the deadline on. It now does so while it expects reports, too. The refusal answers the held status request, because a new request would travel behind the upload. A refused relay no longer waits for that upload. |
| Succeed | A queue moved the deadline only while reports were committed. Eight uploads that share a link end together, which took two grace periods. | The uploads in flight count too, once their fractions add up to a further whole report. Only a new maximum counts, so a relay that repeats its upload for ever gains nothing. |

I found the second cause only when I ran the first one's test without its partition.

| Scenario | Before | After |
|---|---|---|
| Simulation, the node falls to 4%; all polls fail | Relays excluded | All 36, 33 s after the round's end |
| Only the polls to it fail | Relays excluded | All, after 80 s: the node counts as failed, which moves the deadline |
| No poll fails | Relays excluded | All, after 107 s, since they stay |
| Real TCP, 90 relays, 3% of 1.8 Mbit/s (`-bench Faults/degraded`, two runs) | Not run | All confirmed after 18.5 and 23.4 s, in 98 and 107 requests |

**Not built.** A slow node whose polls succeed could hand its queue to idle siblings, which would save the 70 s of the third row. No answer says whether a sibling is idle, and each handover loses the uploads in flight.

**Limit.** Uploads that were granted without a wait move no deadline, because the node cannot tell its own slow link from those of their relays. A burst begins with at most about 15 of them, which miss the shipped grace period below 16 kbit/s.

**Test.** `TestRelaysLeaveADegradedNode`.
