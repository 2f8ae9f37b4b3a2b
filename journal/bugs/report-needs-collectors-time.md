# Open: a relay that receives nothing after a round's end sends no report

Found by an independent model, reproducing the known limits.

**How it showed.** A proxy passes its requests and drops the answers, from the round's end until the deadline. Its counts are complete, and it is excluded as `no_report`.

**Cause.** In one execution, the relay's clocks are right. In the other, its machine was reverted to a memory snapshot and has lost events. Without an answer the relay gets the same inputs in both, and so cannot decide by itself.

**Tried, on paper.** The tally could decide, if a report stated the relay's time, its spare allowance and its [sequence number](memory-snapshot-with-advancing-clocks.md). That was not built, because it weakens three safety rules:

- A reverted relay would send a second vector with the first one's masks. A fresh layer hides their difference from the tally, but not from the tally together with the keepers, and it needs an enrollment whose confirmation never arrives.
- A report that has left cannot be withdrawn. Today a relay without an answer [withdraws it](unverified-report-ignores-loss.md) when a late source declares a loss.
- A tally whose [time is stale](stale-tally-time.md) would decide on one reading, which the relay now repeats.

It would also help only on a connection that is already open, and whose TCP acknowledgments still arrive. In a real one-way outage they do not, and no handshake completes.

**Test.** `TestRelayThatReceivesNothingAfterTheEnd`, expected to fail.
