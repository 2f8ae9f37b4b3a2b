# Open: a batch that precedes the relay's first daemon is told that it is uncounted, and can count

**Found by** the model that tried to fix [the same answer during a restart](counted-batch-reported-uncounted.md).

**How it shows.** A relay has lacked a daemon for the whole previous round, or since a start without a checkpoint. A program that does not wait until the relay counts sends a batch, and gets `counted: false`. A daemon then connects within `max_source_gap` of the round's start, and the batch is in the total.

**Cause.** The relay cannot tell that from a missing `source_mode = "batch"`, which must fail at once.

**Remedies.** Giving up the round would exclude a relay whose daemon starts in time. Withholding the bye needs a `hello` field that tells a job from a forwarder, and delays the advice by up to `max_source_gap`. Neither has been built.

**Cost.** None, since no fix is in place.

**Test.** `TestBatchBeforeTheFirstDaemonIsUncountedOnlyIfItIsNotReported`, expected to fail.
