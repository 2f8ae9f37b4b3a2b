# A connection that stalls inside a TLS record

**Problem.** In one of four runs of a mixed workload, at 590eef3, the tally corrupted its writes for 2.2 s. One relay logged two failed polls, then nothing for 50 s, and missed two reports and a descriptor. The totals were exact.

**Cause, from the logs and the code; not reproduced.** A record's length is not authenticated until its last byte arrives. If a flipped bit makes it longer, the reader waits for bytes that never come, while TCP keepalives succeed.
Only a call's timeout ends that. After a failed poll the relay sends nothing else until a poll succeeds, and that poll had the timeout of a held one: two rounds.

| Option | Outcome |
|---|---|
| The poll after a failure, which the tally answers at once, gets a report's timeout (built) | The stall lasts 30 s instead of 48 s in that workload, and 10 minutes instead of two days by default. The relay can still miss the deadline. |
| Half a grace period or less for that poll | It would save the round, but with a grace period of 5 s it is shorter than the recovery of 6,500 relays from a tally's restart. Not built. |
| Both sides limit the time without progress inside a record | It covers every request and both directions. The limit must be measured against loss and congestion with many relays. Not built. |

**Open.** The workload can therefore still fail. The last option is the next step.
