# `send` confirmed a batch after SIGALRM

**Found by** an independent model, reading the code.

**Symptom.** `timeout -s ALRM` exits with 124 once it has sent its signal. `send` went on and confirmed its batch, so the advised repeat would count twice.

**Cause.** Go's runtime ignores SIGALRM, and a batch watched only the signals that it forwards.

**Fix.** SIGALRM stops a batch as those do. A job does not get it, but gets SIGTERM 5 s later. The other signals that the runtime ignores, such as SIGWINCH, are no timeout's.

**Test.** `TestAlarmSignalLeavesTheBatchUnconfirmed`.
