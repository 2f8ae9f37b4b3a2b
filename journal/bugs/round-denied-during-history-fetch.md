# Collectors denied earlier rounds while they fetched them from a restored one

*[Complete ranges](../complete-ranges.md) have replaced the mechanism of this fix.*

**Found by** an independent model, testing recent fixes.

**How it showed.** A wholly new generation [lacked the earlier rounds](round-list-awaits-departed-collectors.md), and one keeper was restored from a backup that had them. The others answered 404 for published rounds, and served incomplete lists, until their fetch ended.

**Cause.** The first fetched round ended the wait. A fetch counted as running only from a peer that claims the history, which a restored one does not at first.

**Fix.** It also counts as running while any peer has announced an earlier round, or its result, that the node lacks.

**Cost.** If that peer dies during the fetch, the list stays unavailable until it returns or the node restarts.

**Test.** `TestEarlierRoundThatAPeerHasAnnouncedIsNotDenied`.
