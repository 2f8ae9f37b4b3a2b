# A TOML file past the limits crashes or hangs its reader

**Found by** an independent model, testing the limits on input.

**Symptom.** 2 million empty tables (6 MB) or 10 million items crashed `plan` with 1 GiB, and a key of 200,000 parts outlasted 20 s.

**Cause.** Only keys were counted, and by a parser that first builds every node of an expression.

**Fix.** `checkStructure` counts items, tables and depth in one pass with constant memory, before any parser runs, for every TOML file.

**Failed attempt.** Counting only commas as items. An independent model nested 15 empty lists in each, and 10 MB took 2 GiB.

**Not chosen.** Counting commas and dots without skipping strings: an address table has millions of dots.

The entries of a roster's column `kalcount_unlisted` have a limit too, since 40 MB of them took 2 GiB.

**Cost.** One more pass over the file.

**Tests.** `TestOversizedStructureIsRefusedBeforeItIsDecoded`, `TestStringsAndCommentsDoNotCountAsStructure`.
