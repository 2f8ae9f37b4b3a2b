# Open: a dishonest tally can tell an idle relay from a busy one by its response time

**Verdict: open**, by a model that checked the argument for a limit. This is a limit by cost, and has no proof.

**Rule that would fix it** (not built). The relay's connection to the tally runs on a machine or core that shares no work with the daemon or the counting. That is not recommended as a default. The threat model should exclude timing.

Found by an independent model, [measuring side channels](../load-side-channels.md#limits).

**How it showed.** A mock tally answered at the start of each second, and timed the next request. Over 585 samples the mean was 2.03 to 2.09 ms at idle relays, and 2.15 to 2.33 ms from 7 to 10,000 events a second. The busy rates hardly differed.

**Cause.** Counting a tick takes time that depends on its events, on the processor that also serves the connection.

**Failed attempts.** A random delay of up to 20 ms before each poll, and a second thread, were both built and measured. The differences remained. Writing each tick in one piece was kept, and removed them except at the start of a second.

**Cost of the remedy.** Sending requests only on a coarse grid of times would delay every failover and consent, and leave the transport's own replies as samples. Padding every tick to the largest relay's work would still leave the load of the daemon itself on the same machine.

**Polls in the middle of a second** were proposed, with reports and consents exempt, and rejected without being built. The adversary is the tally, which decides when the exemption holds: it keeps one round open, or answers that it lacks an enrollment, and gets its prompt samples back. Without the exemption, each step of a closing and of a failover takes up to 1.5 s longer, and the TLS and TCP replies remain.

**Pausing the sockets** was [built](../experiments/quiet-sockets.patch). The relay reads and writes nothing from 5 ms before each second until 60 ms after it, which exempts no request and covers handshakes too. The patch's tally answered a poll once a second, and timed the next. These are medians in ms of an idle and a busy relay, each on a core of its own, on a shared machine:

| Answer | Events per second, samples | Unchanged | With the pause |
|---|---|---|---|
| Small, 1 ms after the second | 20,000, 111 | 21.48, 21.86 | 79.94, 80.02 |
| | 50,000, 71 | 21.61, 21.68 | 80.15, 80.04 |
| 400 descriptors, 30 ms before it | 20,000, 111 | 182.7, 183.6 | 188.8, 193.1 |
| | 50,000, 71 | 173.1, 176.6 | 178.8, 179.1 |

The quartiles were about 1 ms and 30 ms apart, and the first run shared its cores with tests. So the pause may remove the small answer's signal, and these runs do not prove that. It is not adopted, because it cannot end the leak:

- One large answer keeps the relay busy for 170 ms, so its work spans the pause and the counting in it. The tally chooses that answer.
- A source writes a frame of over 256 KiB in parts, at any time of the second. So do batches and followers. That was the wrong guess in the second run, whose busy relay counted in mid-second.
- It adds 60 ms to the reading that follows each round's end, and the kernel's replies remain.

**Test.** `TestWorkPerBatchAtTwoEventRates`, expected to fail. It compares the work, and times nothing.
