# Open: batch mode reports without a batch that never reached the relay

Found by an independent model, reproducing the known limits.

**How it showed.** A `send` fails while the relay is down, nobody repeats it, and the relay is included without its events. So it is with a daemon that sends no `start_ms`, in batch mode.

**Two executions.** In one, a job fails before it connects, or never starts. In the other, the day has no further batch. The relay and the collectors get the same inputs, and batch mode promises to report the second.

**Tried.** [Daemons](batch-mode-hides-lost-daemon.md) are now covered in this mode too.

**Next step.** Only a statement that a round is complete, sent with or without events, tells the two apart. That is a new control line and a scheduled command at every batch relay.

**Test.** `TestBatchThatNeverReachesTheRelay`, expected to fail.
