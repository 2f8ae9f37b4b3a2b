# A follower's usage error missed its log, or recorded another

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** After `--follow=LOG`, `--follow --max-lag LOG`, `-f LOG` or `--tail LOG`, a batch relay was included in later rounds with 0 of 200 events. After `--follow true LOG`, `--follow --max-lag 5 s LOG`, or a usage error with a link to a followed log, a healthy relay was excluded.

**Cause.** The parser of refused commands dropped the values of known flags, and took each other word for a path. It never opened the log, so it did not see a follower's lock.

**Fix.** An invalid flag value is the path if there is no other, and an abbreviation stands for `--follow`. Beside another path, a Boolean, a duration or a unit that names no file is not recorded. Each path is opened as at a real start. Ending all records of a failed command at one successful start was not tried, because two paths may be two logs.

An unknown flag may be a misspelled `--follow`, and [a batch's record](forwarder-usage-error-is-unrecorded.md) costs only one round. A batch with an unknown flag has the same command line. So without `--follow`, a path that is a regular file, or may become one, is recorded as a [possible log](unknown-flag-value-excludes-daemon.md) too. [Other forms](refused-follower-without-log-record.md) remain open.

**Cost.** The paths remain an estimate. Any other stray word beside `--follow` keeps the relay waiting until `kalcount reset-sources`, as the message says.

**Test.** `TestUsageErrorOfAForwarderIsRecordedAndExplained`, `TestUsageErrorDoesNotRecordALinkToAFollowedLog`.
