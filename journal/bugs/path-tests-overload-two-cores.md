# The README's tests overloaded 2 cores

**Found by** a model that ran `go test ./...` on 2 cores.

**Symptom.** 16 to 20 tests of `tests/paths` failed with "relays: 3 reported, 4 needed". `TestRotationThatDestroysUnreadLinesIsExactOrExcludes` failed when it ran beside them.

**Cause.** `tests/paths` started all its networks at once on any number of cores: about 250 nodes and 220 workers, whose rounds end in the same second. Both cores were busy throughout. The test process holds every source, and wrote no heartbeat for 3.6 s at a round's end. That exceeds `max_source_gap`, so the relays rightly withheld their reports.

The package had no margin left. Each row is one run on 2 cores:

| Commit | Networks at once | CPU time | Duration | Result |
|---|---|---|---|---|
| 82477a53 | All | 189 s | 150 s | No lost round |
| 07ba31bf | All | 250 s | 173 s | 15 tests fail |
| This fix | 8 | Not measured alone | 362 s, beside `tests/logs` | Passes |

**Wrong guesses.** A busy loop: an idle network of 7 nodes takes about 3% of a core at both commits. A disk stall: the I/O pressure stayed below 0.5%.

**Fix.** The package runs 4 networks per core. No test's limit or workload has changed.

Two further dependencies on the machine are gone. Both packages keep their nodes in `/dev/shm`, since a stall of the disk can cost a round of 12 s. The Debian package's build asks the module cache before a proxy.

**Cost.** On 2 cores the package takes 6 minutes instead of 3. Unless `TMPDIR` is set, these nodes use no disk; those of the other packages still do.

**Test.** `taskset -c 0,1 go test ./tests/paths ./tests/logs`.
