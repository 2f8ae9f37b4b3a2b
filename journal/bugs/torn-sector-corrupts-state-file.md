# A power loss that tore a sector made a relay's state file corrupt

**Found by** an independent model, reviewing the tests that were loosened after a failure.

**Symptom.** The relay was excluded from its started rounds, also from one whose report it had saved. No total was wrong. A file that was replaced by renaming, as until v0.3.0, survived that.

**Cause.** [State files are updated in place](../relay-state-files.md), and an invalid sector counted as corruption, because the other slot could then be older than what the relay had confirmed.

**Fix.** Each version goes to both slots, with a sync after each. So either valid slot has the latest confirmed version, and corruption of one costs nothing either.
If both are valid and differ, the earlier version applies: the later one is unconfirmed, and corruption could undo it after the relay had acted on it. The sequence number's top bit tells these files from those of v0.4.0, which keep their rule.

**The same elsewhere.** A test that tries every subset of written sectors, with a tear at either end of one, found two more in a keeper's part log. Both marked it as corrupt, although nothing confirmed was lost:
a torn sector in an append, and an unwritten one in a log's first append. Four zeros at a sector's edge now pass for an unfinished write if no commit record follows, and a new log starts with that record.
Another independent model showed that a torn commit record, which no sync follows, lost a round when it marked the logs of both keepers. Any mixture of that record and zeros is now an unfinished write.
Every other file of `storage` is synced before it gets its name, except that `Overwrite` only erases.

**Not chosen.** Repairing the older slot in `Read` would write to a disk that may be read-only. Padding each append to a block would protect a log from a disk that destroys bytes which a write does not change. That stays corruption, which replication repairs.

**Cost.** A second sync per update, which makes 12 in a relay's round in place of 6.

**Tests.** `internal/storage/powerloss_test.go`, `TestChangedByteOfAnUpdatedFileLeavesTheLatestVersion`.
