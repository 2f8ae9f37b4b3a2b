# Concurrent roster edits lost rows

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** Of 40 `roster add` commands, four at a time, all reported success and 2 or 3 rows were absent.

**Cause.** Read, change and rename had no lock, and `add` read the roster before it waited for its standard input.

**Fix.** `admin.EditRoster` is the only read-modify-write, and holds a lock on the file's directory. `add` reads its input first, and `prune` applies its removals to the file as it is after the collector's answer.

**Cost.** Edits in one directory take turns. The file system must support `flock` on a directory.

**Test.** `TestConcurrentRosterAddsLoseNoRow`, `TestRosterAddKeepsEditsMadeWhileItWaitsForInput`.
