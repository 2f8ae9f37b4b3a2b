# Two scenarios of the promise check had been outdated by fixes

**Found by** a run of the extended promise check.

| Scenario | Symptom | Verdict | Replacement |
|---|---|---|---|
| `relay_misses_its_confirmation` | Two relays were `no_report`. | The scenario was wrong. It dropped the answers from a relay's next upload on, which is now the seal's enrollment. No report had left, and a relay that [receives nothing](report-needs-collectors-time.md) is excluded. | The answers are dropped from the second upload on, with the same expectations. The fault fails if that upload never comes. |
| `relay_resumes_old_checkpoint_after_its_report` | A relay that was reverted before the deadline was `conflict`. | The scenario was wrong. The resumed run cannot tell its own report from that of a copy which lacks its daemon's events, and the tally can now subtract a report. | That relay must be excluded. A further one returns to a checkpoint with its report before the deadline, and must be included. |

The checker had also excused `no_report` after any keeper that returned in the last grace period. It now requires an outage of that keeper until 2.5 s before the tally stops waiting, and no result before that time (`TestLateKeeperExemptsRelayOnlyIfItsSealCouldNotBeHeld`).

`relay_old_disks_after_clean_exit` and the fencing tests missed single planted faults, because two rules cover most of their cases. Of 12 faults planted in the resumption and the fencing, the relay's tests missed four. Three now fail `TestOldCheckpointBeginsNoRoundAtAnotherCut` or `TestOldCheckpointDecidesNoBatchWithoutTheKeepers`. The fourth keeps the checkpoint's record after the news of another run's report, and was covered by the next status, which repeats that news. It now fails `TestOldCheckpointStaysInvalidAfterTheTallyHasLostTheReport`.

**Check**, by a model that wrote none of these changes.

| Planted fault | Test | Outcome |
|---|---|---|
| A relay withdraws a report whose confirmation it has missed | `relay_misses_its_confirmation` | Fails |
| A relay takes an included report without a confirmation for omitted | The same | Passed at first. The guess that a repeat is confirmed before the relay sees the result was wrong: the probe searched the log for a message that the relay no longer has. It now reads the warning of a result without the report, and the scenario fails. A model that had not repaired it planted this again. |
| A refused run sends no conflict notice | `relay_resumes_old_checkpoint_after_its_report` | Fails |
| A late keeper has the whole settle time again | `TestLateKeeperExemptsRelayOnlyIfItsSealCouldNotBeHeld` | Fails |
| A relay never raises its sequence number | `TestTallyWitnessesARevertBeyondTheAllowance` | Fails |
