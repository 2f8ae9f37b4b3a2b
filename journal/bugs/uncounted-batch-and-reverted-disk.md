# A batch relay acknowledged ticks of a round that it had not heard of

Found by an independent model, reproducing the known limits.

**How it showed.** Without its tally, the relay acknowledged 5,000,000 as uncounted. After a revert of its disk it was included without them. Another model showed the same while only a successor's tally answered.

**Cause.** Only the file `uncounted-tick` recorded the acknowledgment.

**Fix.** In batch mode, a tick after the held rounds is acknowledged only after a status that is no older than the tick, from the tally of its generation. The relay requests one.

**Not chosen.** Requiring only that some status has ever come trusts a connection that has gone silent.

**Cost.** Such ticks stay at the source while the tally is unreachable. The request shows the tally when a batch relay without a round has a source.

**Test.** `TestBatchWithoutADescriptorWaitsForACurrentStatus`.
