# A reboot near a boundary moved events by a confirmed clock error

**Found by** an independent model, testing the clients.

**Symptom.** A clock is always 8 s ahead, and its machine reboots 7.5 s before a round's end. Both rounds included the relay, with 235 of 298 and 363 of 300 events.

**Cause.** A heartbeat's date was corrected only by earlier readings of its own boot. So the first heartbeats of a boot had no correction, and one of them became the cut.

**Fix.** The boot's first reading corrects the heartbeats before it. They wait for that reading, for up to 10 s after the relay's start, or until its stop. Without it, the reboot remains a step of the clock that no reading has confirmed, and counts against `max_source_gap`.

**A wrong guess.** At first only a clock that had been wrong in the previous boot caused the wait. Another model then showed the same loss with a clock that is wrong from the boot on.

**A regression**, found by a third model: a relay that was stopped during the wait dropped the frames of a sender that had exited. A stop now ends the wait (`TestStoppingRelayTakesTheFramesThatAwaitAReading`).

A copy that crashed during the wait sent no notice, so a heartbeat now extends [the span](restarted-copy-sends-no-notice.md) before it waits (`TestCopyThatCrashesBeforeItsFirstReadingEnrolls`).

**Cost.** If the tally is unreachable at a boot, the sources hold their frames for 10 s.

A clock that is behind [is corrected so only within a second](pause-before-first-reading.md) of that reading.

**Not chosen.** Keeping the previous boot's correction needs no wait, but moves events if the reboot has set the clock.

**Test.** Two cases of `TestClockOffsetMovesNoEventAfterAReboot` fail without the fix. The other two have the rejected rule's error.
