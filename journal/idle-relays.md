# What idle relays cost the tally

**Problem.** Between the bursts, a relay cost the tally 170 to 430 ms of CPU time a day, 200 times its round. The design-stage profile counted 400 sequence numbers and up to 266 heartbeats per relay and day,
at about 400 us each, where an exchange in a burst takes 50 to 75. Half of the time was in the scheduler. The sequence file cost 34,600 fsyncs a day.

## Decisions

| Change | Why it is as strong |
|---|---|
| A sequence number replaces the heartbeat | Only while the heartbeat would repeat the relay's status, and the node would hold the next request. An isolated node thus still sends its relays away. A relay that falls silent gets its heartbeat within the same poll interval as before. |
| The answer to a sequence number has the time | The relay's readings came from the heartbeats. These are prompt, so they bound the time from both sides. |
| About 1,024 of a node's relays share a slot | The times follow from the key and the descriptor alone. They no longer drift by a round trip per number. |
| The table is saved six times per interval, not every 5 s | A crash still loses at most a relay's latest number. |
| Nodes share the table as varints | The content is the same. |
