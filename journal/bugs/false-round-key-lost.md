# Tally nodes reported `round_key_lost` at every vote

Found by two independent models, checking statuses.

**How it showed.** For one round trip in every healthy round, each node that had not proposed blamed every keeper.

**Cause.** A keeper erases its key when it votes, and its status arrives before its vote.

**Fix.** A missing key is reported only before the round's end, and after an abort vote only for a keeper that has signed that cause.

**Cost.** None. A later loss ends the round with its own reason.

**Test.** `TestKeyThatIsErasedAtTheVoteIsNotReportedAsLost`.
