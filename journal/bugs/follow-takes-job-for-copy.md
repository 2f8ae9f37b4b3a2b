# After a reader, a job's first events in a new log can be taken for a copy (open)

Found by an independent model, testing the rebuilt follower.

**How it shows.** A log without numbered heartbeats is read by `tail` and rotated. The first writer of the new file appends several events and closes it within 2 s. If most are common ones, or the file has over half the old one's size, the relay is excluded.
So it is with any events if the old file exceeds 64 MiB, whose search would stall the follower. Per-line writers that overlap look like one job, and so does one whose old log had a single, equal event. logrotate's `compress` without `delaycompress` is a reader.

**Cause.** An editor that saves those lines makes the same system calls, and [the rule for copies](follow-copy-rule.md) prefers an exclusion to a wrong total.

**Tried.** Comparing pairs of events, and the log's usual rate. Each let real edits count twice.

**What an operator can do.** Number the heartbeats, keep the log open, or append one event per opening.

**Test.** `TestHealthyRotationThatLooksLikeAnEditIsNoLoss`, expected to fail.
