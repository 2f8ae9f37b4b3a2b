# `init` failed in a restored directory

**Found by** two independent models, testing the tools and ordinary input.

**Symptom.** A container that repeats `init relay` no longer started.

**Cause.** `init` required the roster line or entry that it had written, which no backup held.

**Fix.** A relay's backup holds its line. `init` writes a missing line or entry from the key, which covers earlier backups and the directories of `node add`. A collector's name and addresses must be those of its installed files. A restore creates a relay's run files, as `init` does.

**Failed attempts and rejected options.** The first fix wrote any missing file, and an independent model showed that it stored a wrong name or address.

**Cost.** After a restore from a backup of v0.4.0, the first `init relay` cannot notice another `--operator` or `--roles`.

**Tests.** `TestInitAcceptsARestoredNode`, `TestInitWritesOnlyTheEntryOfARestoredCollector`.
