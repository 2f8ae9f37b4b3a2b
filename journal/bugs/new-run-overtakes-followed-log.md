# A restart from a followed log to another connection cost the round

**Found by** an independent model, testing the clients.

**Symptom.** A daemon that writes a log stops cleanly, and its next run uses the socket or another log at once. 6 of 6 relays were excluded, for a missing run.

**Cause.** A follower reads its log up to 3 s late, so the new run's heartbeat 0 overtook the old run's last one. It waited for that only after an interruption of the relay.

**Fix.** It also waits, until it is 4 s old, while another open connection carries the source's latest run, and that run has no later heartbeat. An undated heartbeat 0 does not wait: the first version so delayed the evidence of an undeclared daemon until after the report, which an existing test showed.

**Cost.** The first acknowledgment of a run that follows a crash, beside the follower of another log, is up to 4 s late.

**Test.** Two cases of `TestRunWaitsForTheFollowerOfItsPredecessor` fail without the fix.
