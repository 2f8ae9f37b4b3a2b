# A mistyped flag left a log run for no log, or none for a log

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** After `send --flows FILE`, or `--follow LOG --max-lag 5s` with en dashes, a healthy relay was excluded from later rounds. After `--folo LOG`, or `-f LOG` with an en dash, later rounds missed the log.

**Cause.** A flag with a non-ASCII dash passed for a path, unless it was exactly `follow`. `resemblesFollowFlag` allowed an s anywhere, and only one omitted letter.

**Fix.** A refused command is parsed again with ASCII dashes (`normalizeDashes`), and that result applies if it is a follower's. A misspelling has only the letters of `follow`, or is `follows`.

**Cost.** Any other flag [remains ambiguous](unknown-flag-value-excludes-daemon.md), and so does `--continuous FILE`.

**Test.** `TestMistypedFlagsLeaveALogRunOnlyForAFollowersLog`.
