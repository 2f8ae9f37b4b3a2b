# A relay forgot its second daemon with its state directory

Found by an independent model, reproducing the known limits.

**How it showed.** After the loss of `state/`, the relay was included without a daemon that it had known, and that now had a wrong socket path.

**Cause.** The learned number was only in `state/`, which no backup holds.

**Fix.** The relay also keeps it in `source-count` beside `config.toml`, and takes the greater number. If it cannot write there, `status` asks for `source_count`.

**Not chosen.** Learning nothing, and excluding a relay with more daemons than declared, would stop every such relay at the upgrade. A backup from before the second daemon lacks the number either way.

**Failed attempt.** With one name per directory, relays whose configurations share a directory took each other's number, as an independent model showed. Any name other than `config.toml` is now a prefix.

**Cost.** One more file. [A daemon that has never connected](undeclared-daemon-is-missed.md) remains.

**Test.** `TestSourceCountOutlivesTheStateDirectory`, `TestResetSourcesRemovesBothRecords`, `TestRelaysInOneDirectoryKeepTheirOwnSourceCounts`.
