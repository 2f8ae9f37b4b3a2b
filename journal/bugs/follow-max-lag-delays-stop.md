# A large `--max-lag` delayed a follower's stop beyond the service manager's timeout

Found by an independent model, testing the clients.

**How it showed.** With `--max-lag 100s`, the follower was killed 90 s after SIGTERM, which cost the round.

**Cause.** The tolerance for stalls also served as the silence that shows the daemon's end.

**Fix.** That silence is 2 s. Later lines are noticed through the [time of the stop](follow-without-heartbeats-stop.md).

A stress test of this code showed that a signal during the poll of an idle log ended the follower without a last poll (`TestFollowerReadsALineThatPrecedesASignalDuringAPoll`).

**Cost.** None.

**Test.** `TestFollowerStopDoesNotWaitForMaxLag`.
