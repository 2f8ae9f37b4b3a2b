# A source that reconnected after a clock correction declared the time until its start lost

Found by a model, rerunning the case of [a boot with a clock far ahead](boot-ahead-forgets-rounds.md).

**How it showed.** Two of six relays were excluded from a round in which their clock was right, with "a source's ticks from 2027 to 2029 are lost".

**Cause.** The source had started under the wrong clock. While it was disconnected, the relay moved its cursor back to the present. Its next hello, which acknowledged only the tick before its start, then looked like a loss of everything between.

**Fix.** A source loses no tick before its start. The round of that start is still given up, because the source's events are older.

**Cost.** None.

**Test.** `TestSourceThatReconnectsFromTheFutureLosesNoTickBeforeItsStart`, `TestSourceThatReconnectsOnceItsStartHasComeCostsThatRound`.
