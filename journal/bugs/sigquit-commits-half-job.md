# SIGQUIT committed half of a job

**Found by** an independent model, testing the clients.

**Symptom.** A job that exits with 0 at SIGQUIT got it through its `send`, which committed 25 of 50 events with status 0.

**Cause.** `send` passed on six signals, and failed the batch at three.

**Fix.** Every signal that it passes on fails the batch, except SIGHUP under `nohup`.

**Cost.** A job that only prints its progress at SIGUSR1 must be sent again.

**Test.** `TestJobThatExitsCleanlyAtAnyForwardedSignalCommitsNothing`.

**Remainder**, found by an independent model. Under `nohup`, SIGHUP did not fail the batch, but `send` still passed it on, and a job that handled it committed half of its events. A job now gets only the signals that fail its batch (`TestJobUnderNohupGetsNoHangup`).
