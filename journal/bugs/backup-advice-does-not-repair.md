# `backup` gave advice that did not repair a summary or a record

Found by an independent model, testing the operator's tools.

**How it showed.** After a bit had flipped in `state/summaries/` or `state/rounds/`, every backup failed, also after the result had been requested. A deleted summary went unnoticed.

**Cause.** A node fetches again only the file that a request reads, and rereads a record only after a restart.

**Fix.** The advice names the restart and both requests, which was checked on real processes. A missing summary is an omission too.

**Cost.** None.

**Test.** `TestAdviceRepairsEveryFileOfAPublishedRound` follows the advice with a real ledger, for a corrupt and a missing record, result and summary.
