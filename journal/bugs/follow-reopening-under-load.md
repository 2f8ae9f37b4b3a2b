# On overloaded cores, a reopening of a followed log is a gap (open)

Found by an independent model, testing the fixes of `send --follow`.

**How it shows.** A daemon reopens its log every second. On saturated cores 3 of 6 relays were excluded for gaps. v0.2.0 included them.

**Cause.** File events have no times, so [a reopening differs from a restart](follow-daemon-crash-uncharged.md) only if the follower reads them within 10 ms.

**Next step.** A run ID in the heartbeat would need no timing. Until then, keep the log open.

**Test.** `TestReopeningThatIsReadLateIsNoExit`, expected to fail.
