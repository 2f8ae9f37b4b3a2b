# Readings that were wrong at both boundaries overruled the right ones between them

**Found by** a model, while it fixed [the same for one boundary](refuted-reading-admits-early-cut.md).

**Symptom.** A relay's clock and the collectors' time were 8 s ahead, or behind, at a round's start and end. The collectors' time was right for 25 s in between. The relay reported the events of a period that was 8 s off.

**Cause.** Only the last reading revised a bound, so that one stale answer would cost nothing.

**Fix.** Within two sync timeouts, a stale time ends or [the tally says that it may be stale](stale-time-passes-for-sustained.md). So other readings that agree for that long are not stale. The round keeps what those show. They lower the bounds of its first cuts and of its first possible commit for good. The reading after the end must not be over `max_source_gap` behind them.

**Wrong guess.** Revising the first cut seemed enough. If the readings at the boundaries are behind, the first cut looks early by none of them, and only the step back before the end shows the error.

**Cost.** If the collectors' time is wrong by over `max_source_gap` for two sync timeouts inside a round, the relays that read it are excluded, also if it is right again at the end. That needs wrong clocks at most of the collectors that the tally's node reaches. Two tests expected inclusion after such a period. At their original lengths they now assert the exclusion (`TestSustainedWrongTimeInsideARoundCostsIt`), and the inclusion if no recent votes confirm the time.

**Proven limit.** Right readings that last for less are still overruled. In one execution the relay's clock and the collectors' are 8 s ahead, except for one answer. In the other they are right, and the tally's machine has paused for 8 s before that answer. No party sees the true time, so the relay's inputs are equal. The pause is an ordinary fault, and its stale answers reach every healthy relay, so an exclusion would cost the round. Without any right reading, the second execution has no fault at all.

**Tests.** `TestSustainedReadingsRefuteThoseAtBothBoundaries`, and `TestBrieflyRightReadingsPassForStaleOnes` for the limit.
