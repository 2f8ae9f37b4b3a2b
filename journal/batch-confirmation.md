# A round waits for the confirmation of its batches

**Problem.** A caller repeats a command that has failed. If the batch had committed, [the repeat counted twice](bugs/repeat-without-saved-id.md) unless it had the ID.
Testers broke the saved ID four times: by a `chmod`, a tmpfs, a full disk and overlaps. A job had none at all.

**Design.** No rule can recognize every repeat, so the first attempt must not count. The sender answers the outcome with `["confirm"]` as its last act, and the relay seals a round only when no commit lacks one.
An unconfirmed batch is then like a source that has not passed the round's end: a repeat with the ID saves the round, and otherwise the relay is excluded. A sender that saves the ID itself opts out, as do those of earlier releases.

**Options.**

| Option | Why not |
|---|---|
| The relay commits only when it can answer | It would hold unmasked counts throughout an outage, and a sender can still be killed before it reads the answer. |
| The relay refuses or excludes the next batch instead | It cannot tell which one is the repeat. A command line can differ, and another job can come first. |
| The round fails when a connection ends without the confirmation | A clean restart of the relay ends it too, and the repeat with the ID could not save the round. |
| Marks in the run directory, which the relay reads | A reboot empties a tmpfs, and a sender may lack write access. |
| A list of the unconfirmed IDs in the checkpoint | With a job per event, its length is the count of an outage. The checkpoint has their XOR, which shows at most whether there were fewer than about six. |
| The relay answers the confirmation | A sender that is killed while it waits for that answer is repeated, although its batch counts. A successful write suffices, because a stopping relay reads all input, and a crash loses the round. |

**Regressions** that an independent model found in the first version: a blocked standard error withheld the confirmation, and a timeout just before it gave status 3 with the ID already removed. `send` now drops its last messages after 1 s without progress.
Waiting for a stopped terminal after the confirmation was worse: a job that was killed then counted twice.
After a restart, the XOR could not tell which IDs needed a confirmation, so a repeat with `--batch-id-file` cost the round. The ID's text now says so.
Once the ID outlasted the confirmation, its `unknown` no longer showed that the batch had not counted, and the status 1 led to a double count. The ID's link is now renamed before the confirmation, and `unknown` then gives status 0.

**What remains.** A kill between the write of the confirmation and the exit, or of the caller before it has recorded the status. The relay and `send` then see exactly what they see when a caller sends a second batch on purpose.
`send` exits right after that write, with its signal handlers in place: 1 of 1,417 SIGKILLs at random times met the window, against 41 of 1,065 with the saved ID alone.
On busy cores it was 1 of 186, because the write wakes the relay. So a file's ID is removed only after it, as the last system call. Two later runs on busy cores had 0 of 158 and 1 of 261.
No further rule ends it. Leaving the ID behind after the status 0 would drop every deliberate second send, and a job has no ID. A helper that confirms after the exit would have to learn whether the caller has seen the status 0.
A parent that forwards the status can be killed just the same, so that only moves the window. `--batch-id-file` covers it. Overlapping commands for one file both learn an outcome, so they keep their own rule.

**Cost.** One more line per batch, and the round of an unconfirmed one. In a run with timeouts of 20 and 300 ms, relay restarts and at most three attempts, 3 of 1,390 batches were left undecided, and each cost its round. After a restart, the repeat of an ID that was confirmed before spoils the XOR while another is unconfirmed, which excludes the relay.

**Check.** The promise check's `killed_batches_are_repeated` kills `send` at an exact line, and repeats it. With a relay that seals in spite of an unconfirmed batch, it shows two wrong totals. With a `send` that ignores the ID of a repeat, it shows one,
and two exclusions. The random kills of `breakdowns_withheld_and_blocked` missed that second fault in one run, because they rarely meet a commit.
