# A crash cost an ended round that only waited for the tally's time

Found by an independent model, reproducing the known limits.

**How it showed.** The tally was down at a round's end. The relay crashed 4 s later, restarted, and was `no_report` although its counts had been complete. As shipped, that wait can last 20 hours.

**Cause.** The relay sealed only after a reading of the collectors' time, and until then had the vector only in memory.

**Fix.** If the reading is up to 5 s overdue, the relay seals and saves the report as *unverified*, with what its gaps and its clock have used of `max_source_gap`. It sends the report once a reading leaves that within the limit. A later run adds the clock's movement since the write, which the raw clock shows within one boot. Across a reboot it adds all the time since the write, because [a reboot can correct a lag](clock-error-hidden-by-reboot.md) of that size.

**Not chosen.** A checkpoint that the next run counts on from: a restored disk could resume it after later ticks had been acknowledged.

**Cost.** A second write of the report in an outage. Ticks of the round that arrive after this seal now cost the round, where they would have counted until the tally's return. A power loss keeps the round only if the machine is back within `max_source_gap` of the seal.

**Test.** `TestEndedRoundOutlivesACrashInAnOutageOfTheTally`.
