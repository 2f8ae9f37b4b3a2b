# A relay is included without the events of a copy that the tally learns of after it has signed

**Verdict: open**, by a model that checked the argument for a limit. A notice after the publication is a [proven limit](../../docs/threat-model.md#proven-limits). An earlier notice is an input that separates the executions. While a keeper is down, the interval from the signature to the publication can last until the expiry, and the result then has no flag that `verify` could show.

**Rule that would fix it** (not built). Until it has a certificate, a tally that learns of a conflict of an included relay gets the result flagged or withheld. Flagging needs the disputes in a statement that is signed with the certificate, and not in the proposal. Withholding needs no new format, but lets one relay cost the round. Flagging is recommended.

Found by an independent model, testing known limits. This is what remains of [a conflict after the report](conflict-after-report.md) and of [its flag](late-conflict-is-silent.md).

**How it shows.** Two runs of a relay each have a daemon. One reports. The other first reaches the tally after the proposal is signed. The relay is included with the first run's events only, and is not flagged.

**Cause.** The signed proposal fixes the set and the flags, and only the copy's notice shows that there is a copy.

**After the publication, no fix exists.** Until then, the execution is the same for every collector and for the first run as one without a copy. That one must include the relay, and a round has one result. Waiting longer only moves the edge.

**Between the signature and the publication** lie the votes and releases: milliseconds, unless a keeper is down. Keeper 0 erases its key for that one proposal, so the tally can only publish it or lose the round, which any relay could then force.
Signing only when every keeper answers would shorten the interval, but would keep all round keys alive during another keeper's outage.

**Cost of the remedy.** Losing every round in which a notice follows the signature, or keeping all keys alive as above. Neither helps after the publication.

**What readers see.** The notice is [stored as a late dispute](../draft-sets-as-evidence.md), which the list of rounds and `kalcount results` show.

**Test.** `TestNoticeAfterTheSignatureIsListedAsALateDispute`; expected to fail: `TestNoticeBeforeTheVotesExcludesOrFlagsTheRelay`.
