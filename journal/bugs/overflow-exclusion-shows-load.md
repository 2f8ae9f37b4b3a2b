# After an outage, a relay's exclusion showed its event rate

**Found by** an independent model, measuring side channels.

**Symptom.** In a long pause of the relay, an idle source was included and one with 7 events a second excluded. After 840 s without its relay, so were sources with 3,000 and 4,000 events a second.

**Cause.** A paused relay's socket holds 278 frames of an idle source, and 5 of a busy one. Frames in the socket outlived their sender's `Retention` and its exit, and the others did not. A sender's buffer also overflows at some rate.

**Fix.** The relay drops each frame that a full socket would have cost:

- Senders state their retention in `hello`, and the relay drops a frame that it reads at that age. Empty frames expire like others.
- After a pause, the relay tests whether each sender has closed its socket, and then drops that sender's frames from before the pause's end.

An undeclared daemon's heartbeats are exempt, because they are evidence against a round.

**Failed attempt.** Writing `last` only after a receipt was [built](../experiments/last-heartbeat-after-receipt.patch). A daemon that restarted cleanly while its relay waited for an address table then lost the round at 3 of 3 relays. It also left the leak for the earlier round of a pause across a boundary. [Three other options](../load-side-channels.md#inclusion-after-an-outage) were rejected.

**Cost.** Idle relays lose the rounds that busy ones lose: those of a pause that outlasts the retention, or a daemon's wait for its last acknowledgment. That daemon has reported its failure in both cases.

**Proven limit.** Take an outage that an idle relay survives, and a buffer of B bytes. A source does not know the measurement, so it must keep whatever any statistic could count. There are more event streams than states of the buffer, so two streams with different counts leave the same state. No later step can tell them apart, so the relay must be excluded in them. The idle one can be excluded too only if every outage excludes, also a healthy relay's clean restart. With the defaults, an overflow needs over 3,000 events a second for 14 minutes, which is 400 times the mean relay's rate.

Counters in the source would be unmasked per-relay counts, and spilling to disk would store raw events.

**Tests.** `TestPauseBeyondTheRetentionExcludesAnIdleSourceToo`, `TestExitDuringAPauseExcludesAnIdleSourceToo`, and `TestLossInAnOutageAtTwoEventRates` in `client` for the limit.
