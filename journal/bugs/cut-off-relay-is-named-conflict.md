# Open: a relay that was only cut off is listed as a conflict

**Found by** an independent model, testing [the fix for restored copies](restored-copy-is-never-disputed.md). It is a regression of that fix, which stays because a wrong total is worse.

**Symptom.** A relay is cut off from before a round's description until its grace period. The result names it as `conflict`, and not as `not_enrolled`. The totals are exact.

**Cause.** It cannot rule out a copy, so it sends a conflict notice, and the tally lists each relay with a notice alike.

**Failed attempt.** The proposal named a conflict without an enrollment `not_enrolled`. A tally that has lost its disk would so rename true conflicts that it has confirmed.

**Next step.** A kind of notice that the tally keeps apart until some run has enrolled.

**Test.** `TestRelayThatIsOnlyCutOffForARound`, expected to fail.
