# Open: batch mode reports without a batch that never reached the relay

Found by an independent model, reproducing the known limits.

**How it showed.** A `send` fails while the relay is down, nobody repeats it, and the relay is included without its events. So it is with a daemon that sends no `start_ms`, in batch mode.

**Two executions.** In one, a job never starts `send`. In the other, the day has no further batch. The relay and the collectors get the same inputs, and batch mode promises to report the second. This does not hold for a `send` that runs and fails, which knows of its batch.

**Tried.** [Daemons](batch-mode-hides-lost-daemon.md) are now covered in this mode too.

**Next step.** A `send` that fails could leave a run file, as a daemon does. That would exclude the relay also where the batch is then repeated, unless the repetition removes the file; it was not built. A job that never starts needs a statement that a round is complete, sent with or without events. That is a new control line and a scheduled command at every batch relay.

**Test.** `TestBatchThatNeverReachesTheRelay`, expected to fail.
