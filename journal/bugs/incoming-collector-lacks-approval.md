# No status named an incoming collector that lacked an approval

Found by an independent model, testing the operator's tools.

**How it showed.** Rounds stopped when its generation started.

**Cause.** Only the present generation was compared.

**Fix.** Every collector compares the incoming ones too, with the newest files and with those in use.
The comparison with the files in use lasts until a round of the new generation is described. The first version ended it at that generation's start, and the simulation showed that a new tally then blamed the keepers for not approving a retired file.

**Rejected designs.** Making a roster wait for the incoming collector would give it a veto before its generation.

**Cost.** None.

**Test.** `TestEveryCollectorNamesAnIncomingOneThatLacksTheRosterInUse`, `TestStatusNamesANewTallyThatLacksTheRosterInUseAfterItsStart`.
