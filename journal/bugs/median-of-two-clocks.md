# With one collector down, `approve` took the other's wrong clock

**Found by** an independent model, testing [the fix for dated resets](misdated-reset-drops-approval.md).

**Symptom.** Only one other collector answered an approval, with a clock 30 days ahead. Signed rosters were refused for that long, and `status` advised signing them again.

**Cause.** Two clocks have no majority, and the command took the later one.

**Fix.** An approval still takes the later one, since the earlier could let a withdrawn roster be followed. But its entry also has the machine's own reading, as the command's ID. Once a majority of the collectors confirms the time, the node counts from that reading if it is nearer to the agreed time than a date in the future. Without a majority, a signed roster waits for a person. Commands that sign addresses keep the machine's clock in a tie.

**Not chosen.** The own reading whenever the date is in the future. A right clock can be a second ahead, and an own clock that is days behind would then count.

**Cost.** The correction needs a signed roster in the first half of the wrong clock's lead. A later one waits for a person, or for a new signature after the lead.

**Tests.** `TestOneWrongClockAtAnApprovalDelaysNoSignedRoster` and `TestApprovalThatIsDatedAheadMakesRostersWaitForAnother`.
