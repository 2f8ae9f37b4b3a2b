# The comparison of an idle and a busy relay failed in a third of its runs

**Found by** the project's CI.

**How it showed.** `TestRequestsStateAndHealthDoNotDependOnEvents` found one more status request in one of its two traces, the idle or the busy one.

**Cause.** The probes for a consent begin after a random delay, which depends on no event. The two relays drew different ones.

**Fix.** Both relays draw from the same seed, for each of 16 seeds. The traces must still be equal.

**Failed attempt.** One seed was less strict than the old test. An independent model showed that it missed a planted bug in which a busy relay always draws a long delay.

**Cost.** None: the product is unchanged.

**Test.** The same test, which passes 100 of 100 runs and failed 32 before.
