# Every change of collectors raised the critical alert

**Found by** an independent model, following the runbooks.

**How it showed.** Between the endorsements and the new collector's start, which the runbook puts last, every collector reported `collector_unreachable` and its site an outage. With a new tally, so did every relay. All rounds were published.

**Cause.** Health treated a generation that starts days later like the present one.

**Fix.** `Chain.IsIncoming` says whether rounds need a collector yet: from two rounds before its generation. Until then collectors report its silence as `approval_missing`, and the site and relays not at all.

**Cost.** One optional field in `status --format json`.

**Test.** `TestIncomingCollectorIsUnreachableOnlyOnceARoundNeedsIt`, `TestUnresponsiveTallyOfASuccessorIsAProblemOnlyTwoRoundsBeforeItsStart`, `TestSiteShowsNoOutageOfAnIncomingCollector`.
