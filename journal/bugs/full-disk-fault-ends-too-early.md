# The promise check left a keeper stopped after a full disk

**Found by** the promise check, in `seed_7317`. The fault is the harness's.

**Symptom.** Two keepers' nodes were reported to have exited by themselves after their disks had been freed, and stayed down for two minutes.

**Cause.** `FillDisk` restarts a node as its unit would, until 1 s after the disk is freed. Since a keeper erases its expired keys before a fatal exit, it first asks the other collectors for the time. That takes 5 s if one is paused or cut off, as in both cases.

**Wrong guess.** A slow shutdown of the listeners. A fatal error replaces the process, which closes them at once.

**Fix.** The fault ends only when the node listens or has exited, for at most 15 s. A process that was started with a free disk, or that listens 1 s after the end, still must not exit.

**Check.** A model that did not write the change planted a keeper that exits 6 s after each restart, and one that never listens. `full_disk_of_a_keeper_past_expiry` failed with `stays-up` for both, and passed without them.

**Cost.** None in the product.

**Test.** `TestPromises/seed_7317`, with `-first-seed 7317 -seeds 1`.
