# A job's first events in a new log can be taken for a copy

**Fixed** by [event streams](../event-streams.md). A copy is harmless, so nothing guesses at one, and jobs send batches. Test: `TestHealthyLogCountsExactly`. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the rebuilt follower.

**How it shows.** A log without numbered heartbeats is rotated, and the first writer of the new file closes it within 2 s. The relay is excluded:

- once, if the file was created empty and another program, such as `tail`, has read the previous one;
- at each rotation, if the writer itself creates the file, and the log has ever been read or was not empty at the follower's start.

A daemon that keeps its log open is excluded too if, after such a reader, it writes an event before the follower has seen the file empty: within 100 ms of `truncate -s 0`, or within milliseconds in a new directory. A copy that the daemon reopens at once looks the same.
A further independent model found those, when any later first event did it too.

**Cause.** [The rule for copies](follow-copy-rule.md) prefers an exclusion to a wrong total.

**Two executions.** A program reads the log, and the log is renamed. In one execution a job then writes an event that equals an old one. In the other, the program writes that old event. The system calls and the bytes are the same, and file events name no process.

**Tried.** Three comparisons of content, and the log's usual rate. Each let real edits count twice.

**Cost of a remedy.** Wrong totals after an editor's save. An operator can instead number the heartbeats, keep the log open, or rotate with `create` and leave the log unread.

**Test.** `TestHealthyRotationThatLooksLikeAnEditIsNoLoss`, expected to fail.
