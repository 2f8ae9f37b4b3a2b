# A follower's usage error missed its log, or recorded another

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** After `--follow=LOG`, `--follow --max-lag LOG` or `-f LOG`, a batch relay was included in later rounds with 0 of 200 events. After `--follow true LOG`, `--follow --max-lag 5 s LOG`, or a usage error with a link to a followed log, a healthy relay was excluded.

**Cause.** The parser of refused commands dropped the values of known flags, and took each other word for a path. It never opened the log, so it did not see a follower's lock.

**Fix.** An invalid flag value is the path if there is no other, and an abbreviation stands for `--follow`. Beside another path, a Boolean, a duration or a unit that names no file is not recorded. Each path is opened as at a real start. Ending all records of a failed command at one successful start was not tried, because two paths may be two logs.

**Cost.** The paths remain an estimate: any other stray word, or a batch's `-f FILE`, keeps the relay waiting until `kalcount reset-sources`, as the message says.

**Why the rest is open.** A misspelling of `--follow` leaves only [a batch's record](forwarder-usage-error-is-unrecorded.md). A batch with an unknown flag has the same command line, and recording its file as a log would exclude its relay from every later round. No fix was tried.

**Test.** `TestUsageErrorOfAForwarderIsRecordedAndExplained`, `TestUsageErrorDoesNotRecordALinkToAFollowedLog`. `TestMisspelledFollowFlagRecordsItsLog` is expected to fail.
