# Open: a round is lost if its tally node fails just after describing it

**Found by** the simulation, in a range of seeds that had never run (13,012,838). It has not been shown with real processes.

**How it shows.** One of three tally nodes described the first round, and failed 25 ms later until the expiry. Relays had the descriptor and counted, but no other collector's node had fetched it. A sibling described the next round instead.

**Cause**, from the log alone. A tally without a future round begins with one whose whole enroll window lies ahead, and by then that was the next one. The stored draft of the earlier round was not completed.

**Next step, not attempted.** Complete a stored draft whose round has not started before choosing another round.

**Test.** `TestRoundSurvivesFailureOfNodeThatHasJustDescribedIt`, expected to fail. It depends on its seed, and needs a scripted schedule.
