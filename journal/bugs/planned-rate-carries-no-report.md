# At the rate that `plan` states, a tally received no report

**Found by** an independent model, testing the shipped schedule under load.

**Symptom.** With 300 relays and three nodes at the planned 83 kbit/s, no report was confirmed in 127 s. The nodes received 4.0 MB over 3,885 new connections, for 1.5 MB of reports. There was no fault.

**Cause.** Only uploads were paced. The first small requests and the first window of uploads queued for longer than a probe's fixed 1.6 s. Relays left their node, and their handshakes filled every link, timed out after 10 s and were repeated.
A node announced a spread only above 1,024 relays and after a measured burst, which a restart forgot. A bound of 2 s on TCP's backoff kept the link full.

**Fix.** Every wait that a full link can outlast now follows the schedule, or [the rate that the round needs](../admission.md#times-from-the-required-rate). That needs no measurement, so it holds in the first burst and after a restart.

| What | Before | Now |
|---|---|---|
| Spread of first requests; of dials | None up to 1,024 relays | The time for 4 KiB; 8 KiB per relay, up to a sixth; an eighth of the grace period |
| A relay's wait before it leaves a node | 1.6 s | Longer by the announced `BurstDelay` and a half |
| Timeout of a handshake at the node; at the caller | 10 s; 30 s | At least half a sync timeout; a quarter of the call's timeout |
| Bound of TCP's backoff at the node; at the caller | 2 s | A sync interval; a keepalive period |
| A granted upload without bytes keeps its slot for | 3 s | The time for 256 KiB, up to an eighth of the grace period |

**Each step at a quarter of that rate,** where the link's buffers hold 12 s each way. The reports alone need 194 s. These are single runs on shared cores.

| Step | Outcome |
|---|---|
| Spreads, extra timeout, handshake timeouts, backoff. This sufficed at the planned rate: 300 reports after 97 s, without a dial. | No report and 220 dials after 108 s. Slots timed out within one round trip, so a third of the relays were uploading at once. |
| Slots time out by the required rate; a register's timeout no longer sets the keepalive period | 78 reports and 576 dials after 218 s |
| `BurstDelay` in the probe's timeout | 9 reports and 477 dials after 219 s |
| Slow uploads and the window's trials are judged as late | 335 dials after 149 s with the first; no visible gain from the second |
| No probe for half of `BurstDelay`, no heartbeat while reports wait, at most five unacknowledged progress frames | 300 reports after 532 s, without a dial |

**The sweep,** one run each. The planned rates are those before [the siblings' polls](plan-omits-sibling-polls.md) were added. No run had over 300 relays.

| Relays; nodes | Reports; grace period | Rate | Last report, s | Result |
|---|---|---|---|---|
| 300; 3 | 5 KB; 4 minutes | Planned | 97 | Every relay |
| 300; 1, which is killed and restarted | The same | Planned | 158 | Every relay |
| 300; 3 | The same | A quarter | 532 | None by 814 s, when I ended the run |
| 300; 3 | 38 KB; 30 minutes | Planned | At most 584 | Not awaited |
| 48; 3 | The same | 100 and 64 kbit/s | At most 131; 138 | Not awaited |
| 20; 3 | The same | 45 kbit/s | 117 | Not awaited |

At a quarter of the rate, the polls between siblings alone nearly fill the link, and rounds of 16 minutes then keep it full. The nodes lost their connections to each other during the closing, which is part of [an open bug](slow-links-delay-results.md).

**Wrong guesses.** I took the dials for relays whose probes had timed out, and lengthened those timeouts twice. A count of packets by size showed that probes, heartbeats and progress frames had filled the *outgoing* link, and a log of the relays' reasons showed resets by the node's kernel.
I should have counted packets first. The first packet of every idle connection is also sent four to six times, because its retransmission timeout is still 0.2 s. Linux lets no socket raise that minimum.

**Failed attempts.** With a dial spread of a quarter of the grace period, `TestLateCollectorExcludesNoRelay` lost two relays: that is all the time that a late outage leaves. Adding the CPU's dial spread to every probe timeout at the relay failed `TestRelayLeavesAnUnresponsiveNodeWithoutAFurtherDelay`, so the node announces the delay in a field of its own.

**Cost.** A node cannot know that its link is faster than required. With 6,500 reports of 38 KB, three nodes and the shipped schedule, reports are spread over 43 s and dials after a restart over 85 s, and a relay leaves a hung node after about 4 minutes instead of 2 s (derived).
A node's return moves the deadline to about 4 minutes after it, instead of 5 s. Up to 16 relays per node nothing is spread. Protocol 5 has the new field.

**Tests.** `TestPlannedRateCarriesEveryReport` on real TCP, `TestSpreadsSuitTheRequiredRateBeforeAnyBurst`, `TestFullBuffersDoNotAddGrants`, `TestHandshakeTimeoutScalesWithTheSchedule`, `TestHandshakeTimeoutGrowsWithTheCallTimeout` and `TestKeepaliveFollowsShortestPendingTimeout`.
