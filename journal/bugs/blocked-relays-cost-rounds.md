# `blocked_relays` stops the tally, or loses a round together with a dead node's list

**Found by** an independent model, testing the operator's tools, and another testing privacy.

**Symptom.** Blocking one of five bridges made the list invalid: the liar stayed included, and the next start failed. With one node down, two valid lists of 5 among 20 relays together refused 10 reports for good.

**Cause.** The reload judged one node's list, against every role's threshold and every approved roster. The tally enforced another list, the union over all nodes, and judged nothing.

**Fix.** The reload's check is gone. The tally judges the set that it enforces, against the round at hand, by the rule of results. If that set leaves no result, the blocked relays get a refusal that they retry, and the node reports `settings_invalid`. An edit also replaces the older list of an unreachable node.

**Failed attempt.** Counting a blocked relay whose report is in the sum as included. Only the node that committed the report knows that, so the nodes disagreed. Such a relay now counts as blocked, which can only make a refusal temporary.

**Cost.** A list that is too long now delays the round until it is shortened, where the previous list stayed in force. That is the safe side: the previous list let the liar in.

**Tests.** `TestBlocksThatLeaveNoResultRefuseNoReportForGood`, `TestEditReplacesTheListOfAnUnreachableNode`, `TestBlockMayWithholdARole` with `TestWatcherReloadsBlockedRelays`.
