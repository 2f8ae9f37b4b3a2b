# The advice for an overdue round named only the collectors

Found by an independent model, reading statuses under faults.

**How it showed.** Too few relays had reported. Every keeper told its operator to have every collector running, which they all were.

**Cause.** `round_overdue` had one action, and only the tally knows the number of reports.

**Fix.** Until there is a proposal, the action also names the relays, and the tally's status as the place to check.

**Cost.** None.

**Test.** `TestOverdueAdviceNamesTheRelaysUntilThereIsAProposal`.
