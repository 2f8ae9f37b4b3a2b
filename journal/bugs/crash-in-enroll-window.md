# Open: a crash in the enroll window costs the next round too

Found by an independent model, reproducing the known limits.

**How it showed.** A relay crashes after it has enrolled, restarts before the round's start, counts all of it, and is excluded as `conflict`.

**Cause.** Keepers hold the first chain, and the next run cannot continue it.

**Tried, on paper.** Storing the chain lets the next run continue it, but so could a copy or a restored disk, after the first run has acknowledged events. To stop that, each run must extend its chain once more after the start, before it acknowledges. Acknowledgments would then wait for the collectors at every round's start, and an outage there beyond the sources' `Retention` would exclude every relay. Today it excludes none.

**Next step.** A run that finds a stored chain could continue it before the start, if the keepers from then on treat any report or enrollment of the shorter chain as a conflict. That alone fails when the first run dies after acknowledging, so it needs evidence that this run ended before the start. Within one boot, its process ID and start time would be that.

**Test.** `TestCrashInTheEnrollWindow`, expected to fail.
