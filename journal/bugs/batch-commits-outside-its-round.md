# A batch counted in a round that had not begun, or had long ended

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** After a boot with the clock 30 s ahead, a batch counted in the next round. After a pause of the machine with a clock that was behind, one counted 13 s after its round's end, under a limit of 5 s.

**Cause.** Only a proven offset refused a batch, and nothing bounded the time of the last commit.

**Fix.** A commit needs a reading in this boot, and a lower bound within the round. Its lateness is then at most the uptime that is missing at the first reading after the end, which counts against the limit, also beside daemons.

**Failed attempts and wrong guesses.** The finder proposed to store the last commit's instant. With a job per event, that is an event's time, and the exclusion would depend on it.

**Cost.** `send` retries until the tally has answered once after a boot. Its outcome had to wait for that anyway.

**Tests.** `TestBatchCommitsByTheCollectorsTime`, `TestLateBatchBesideAStoppedDaemonCostsTheRound`.
