# Open in part: with one collector down, `approve` took the other's wrong clock

**Found by** an independent model, testing [the fix for dated resets](misdated-reset-drops-approval.md).

**Symptom.** Only one other collector answered an approval, with a clock 30 days ahead. Signed rosters were refused for that long, and `status` advised signing them again.

**Cause.** Two clocks have no majority, and the command took the later one.

**Fix.** An approval still takes the later one, since the earlier could let a withdrawn roster be followed. While its date is ahead, a signed roster waits for a person, and the command that `status` names ends that. Commands that sign addresses keep the machine's clock in a tie.

**Failed attempt.** An entry also has the machine's own reading, as the command's ID. [The follower counted from that](../experiments/nearer-clock-dates-approval.patch) if it was nearer to the agreed time than a date in the future, which ended the finder's case. Another model objected, by reading, that an own clock that is behind, beside one that is further ahead, then lets a withdrawn roster be followed. Waiting for a person is safe there too, so it was reverted.

**Test.** `TestApprovalThatIsDatedAheadMakesRostersWaitForAnother`. `TestOneWrongClockAtAnApprovalDelaysNoSignedRoster` is expected to fail.
