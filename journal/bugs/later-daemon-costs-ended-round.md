# A daemon that started after a round was required in it

Found by an independent model, testing sources.

**How it showed.** With the tally down over a round's end, a second daemon started, and the complete round was lost.

**Cause.** The learned number applied to every round that was not sealed.

**Fix.** An ended round keeps its number, unless the added daemons began before its end.

**Not chosen.** A raised `source_count` still applies to such a round, because it may say that a daemon was missing.

**Cost.** One optional field in the checkpoint.

**Test.** `TestDaemonThatStartsAfterARoundIsNotRequiredInIt`.
