# `backup` and `restore` succeeded before their entries were synced

Found by an independent model, tracing system calls.

**How it showed.** The archive's entry, and the restored state's directories, had no later fsync.

**Cause.** Only files were synced.

**Fix.** `CreateDirectory` syncs every entry and each created ancestor, and `backup` syncs the archive's directory.

**Cost.** One more fsync per restored file.

**Test.** `TestCommandsSyncEveryDirectoryThatTheyChange`.
