# A relay that started with free space reserved none for its consent

**Found by** an independent model, testing [the fix for a full disk](full-relay-disk-loses-rounds.md).

**How it showed.** The disk of 3 of 10 relays filled before their first descriptor, or after a move with `cp --sparse=always` and before their next consent. Every later round expired with `consents: 1 missing`.

**Cause.** A start wrote the file `consents` only if it was corrupt, so a missing or sparse file had no blocks to overwrite.

**Fix.** Every start writes the file, in a task.

**Cost.** 16 KiB written per start.

**Test.** `TestRelayReservesTheSpaceForItsConsentsAtEveryStart`.
