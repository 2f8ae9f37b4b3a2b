# Open: a dishonest tally can tell an idle relay from a busy one by its response time

**Verdict: open**, by a model that checked the argument for a limit. This is a limit by cost, and has no proof.

**Rule that would fix it** (not built). The relay's connection to the tally runs on a machine or core that shares no work with the daemon or the counting. That is not recommended as a default. The threat model should exclude timing.

Found by an independent model, [measuring side channels](../load-side-channels.md#limits).

**How it showed.** A mock tally answered at the start of each second, and timed the next request. Over 585 samples the mean was 2.03 to 2.09 ms at idle relays, and 2.15 to 2.33 ms from 7 to 10,000 events a second. The busy rates hardly differed.

**Cause.** Counting a tick takes time that depends on its events, on the processor that also serves the connection.

**Failed attempts.** A random delay of up to 20 ms before each poll, and a second thread, were both built and measured. The differences remained. Writing each tick in one piece was kept, and removed them except at the start of a second.

**Cost of the remedy.** Sending requests only on a coarse grid of times would delay every failover and consent, and leave the transport's own replies as samples. Padding every tick to the largest relay's work would still leave the load of the daemon itself on the same machine.

**Polls in the middle of a second** were proposed, with reports and consents exempt, and rejected without being built. The adversary is the tally, which decides when the exemption holds: it keeps one round open, or answers that it lacks an enrollment, and gets its prompt samples back. Without the exemption, each step of a closing and of a failover takes up to 1.5 s longer, and the TLS and TCP replies remain.

**Test.** `TestWorkPerBatchAtTwoEventRates`, expected to fail. It compares the work, and times nothing.
