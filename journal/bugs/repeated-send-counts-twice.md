# The plain repeat of an undecided batch counts twice

**Found by** independent models, reviewing the caveats and testing the clients.

**Symptom.** While the tally was down, `kalcount send FILE` gave up with status 3. A supervisor repeated it, and the total had 200 of 100 events.
Two overlapping repeats with one `--batch-id-file` each replaced an absent ID, and both committed. After `unknown`, `send` advised a repeat that could never succeed.

**Cause.** Safety needed a flag, and a timeout ended the wait although the relay had committed. The ID file was compared only at the start.

**Fix.**

- A regular file's ID is saved in the run directory before the commit, under a hash of its inode, birth time, modification time and offset. The next attempt reuses it and says so. Status 0 or 1 removes it.
- After a commit, the timeout applies only if it is explicit and the ID is saved. The default waits for a file too, because `job > FILE && send FILE` writes a new file at each repeat.
  `Close` of the Go client waits beyond `Retention` for the same reason, without the events.
- A second command for a file that is being sent exits with 3. Waiting for the first would count twice when cron starts `send FILE && rm FILE` during an outage.
  It records the overlap, after which the ID stays for as long as the file is unchanged. An empty file is exempt. The ID and that record are symbolic links, which need no free block.
- `--batch-id-file` is replaced under a lock, and only if it still has the ID that this process knows.
- `unknown` has its own advice, and `client.ErrUnknownOutcome`.

**Failed attempts**, each found by an independent model that tested the first fix.

- The key had the change time, which a `chmod`, a rename or a hard link moves.
- The refused second command got status 3, and its repeat counted again after the first had succeeded.
- It then left a mark, for which the first kept its ID for one more command. With two callers that were owed a repeat, the second counted again. A counter cannot work, because one caller's loop is refused many times.
  Waiting for the other process does not help either: after a signal to one of them, its repeat follows the other's success.
- The mark and the ID were a file's content, so a full disk lost both, and the advised repeat counted again.
- A full disk failed every file, and so cost the round. The command now goes on if it cannot save the ID.
- A run directory on a tmpfs loses the ID in a reboot. `send` then advises `--batch-id`, and an unchanged repeat after the reboot still counts twice. An extended attribute of the file would last,
  but needs write access to it, and an fsync of its raw events.

**Not chosen.** The device number can change at a reboot, and the size shows the count. An exit status of its own for `unknown` would make a caller that takes every status but 0 and 3 for a failure send the batch again.
Keeping the file's key at the relay needs a confirmation of the outcome, whose loss would drop a deliberate second send.

**Cost.** Two fsyncs per file, and a command that lasts as long as the outage. A signal to a job's `send` still gives status 3, and needs the ID. A kill between the removal and the exit is repeated without the ID;
`--batch-id-file` covers that, because its caller removes the file.
After an overlap, a deliberate second send of the unchanged file looks like a repeat. It counts nothing and advises `touch`, [with status 3](overlapping-sends-confirm-nothing.md). Three entries per such file stay in the run directory.

**Tests.** `tests/send/repeat_test.go`, `TestCommittedBatchOutlastsTheRetentionWithoutItsEvents`.
