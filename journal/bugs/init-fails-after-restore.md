# `init` failed in a restored directory

**Found by** two independent models, testing the tools and ordinary input.

**Symptom.** A container that repeats `init relay` no longer started.

**Cause.** `init` required the roster line or entry that it had written, which no backup holds.

**Fix.** It writes a missing one from the key, which also covers existing backups and the directories of `node add`. A restore creates a relay's run files, as `init` does.

**Cost.** The first `init` after a restore cannot notice another `--operator` or `--roles`.

**Tests.** `TestInitAcceptsARestoredNode`.
