# The follower counted an editor's save of its log again

Found by five independent models in turn, each testing the previous fix of `send --follow`.

**How it showed.** `mv log old; touch log; cp old log` counted twice after a per-line writer. Later versions counted a save that kept one event, that followed a rotation, or whose editor had read the log before the follower's start: 209 events were published for 110.

**Cause.** The follower guessed from the content whether a new file was a copy. Equal events are common, and an editor can keep, delete or alter any line, so every comparison both missed saves and excluded jobs.

**Fix.** One rule without content, in `internal/logfile/copy.go`. A new file without [numbered heartbeats](follow-unflushed-buffer.md) is a loss, unless:

1. no other process can have had an earlier line, because none has read a file of the log and the log was empty at the follower's start;
2. its first writer keeps it open for 2 s, or closes it only to rotate it; or
3. it was created empty, nobody has read its predecessor, and no older file was read during its first write. That is logrotate with `create` and `delaycompress`.

A read is never forgotten, because an editor can stay open. While a new file can still turn out to be a copy, its ticks are held.

**Failed attempts.** Comparing pairs of events missed an editor that deletes every other line. Requiring an unusual quantity missed an edit of a log that jobs write in large appends. Comparing sets and sizes with the predecessor, and sparing one event per opening, missed the three saves above.

**Found by the model test.** `TestRandomSchedulesAreExactOrLost` runs seeded writers, readers, rotations, copies and crashes on real files. It showed that a line which is written to an empty log and truncated within one poll was no loss; two writes that leave a file empty now are one.

**Cost.** A job or a per-line writer [can be taken for an editor](follow-takes-job-for-copy.md). The poll that finds such a file takes 100 ms longer.

**Tests.** Those of `internal/logfile/copy_rule_linux_test.go`, `TestOnlyACopyOfAShortWritersLogIsALoss`, `TestCopyThatStraddlesAPollIsALossFromItsFirstLine`, `TestEditorThatKeepsSomeLinesIsALoss`, `TestTruncationOfAnEmptyLogIsALossOnlyAfterAWrite`.
