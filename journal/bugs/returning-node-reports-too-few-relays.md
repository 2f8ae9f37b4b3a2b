# A tally node reported too_few_relays for a moment after a partition

**Found by** two independent models, whose checkers excused it as brief.

**Symptom.** 0.9 s after a partition between the tally's nodes had ended, one said that 15 of 24 relays could still report. All 24 ran. The problem's alert is critical.

**Cause.** The siblings were reachable again, so the node's view counted as whole. But it had not yet asked them for their relays, and had dropped the old flags that said which ones poll there.

**Fix.** No shortfall is reported while a sibling has returned and has not answered that request as a voter.

**Not changed.** Two of five nodes were cut off from all collectors while relays enrolled at them. For 3.7 s the others said that too few relays had enrolled, which was true of every node that could run the round.

**Cost.** While a sibling joins, `status` shows `redundancy_lost` instead.

**Test.** `TestReturningNodeReportsNoShortfallFromOutdatedFlags`.
