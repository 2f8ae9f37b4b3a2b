# A relay delivered a report that it knew to be incomplete

**Fixed** by [event protocol 2](../event-streams.md). A declared source is complete before the seal. On a later heartbeat of an undeclared one, the relay sends a conflict notice, and the tally subtracts or flags the report. Test: `TestSealedReportIsWithdrawnOnLaterEvidence`, `TestNoticeFollowsAResultThatLacksEvents`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing late evidence against a report.

**How it showed.** A restarted tally refused reports while it waited for a keeper. Meanwhile a [stopped follower](stopped-forwarder-misses-round-end.md) returned and declared a loss, or an [undeclared daemon](undeclared-daemon-is-missed.md) delivered ticks of the round. The relay was included with 10 of 30 events.

**Cause.** Late ticks revoked only an unverified report. A report also counts as sent from its first request, even a refused one, and after any restart.

**Partial fix.** A daemon's late ticks withhold an unsent report, as a declared loss does.

**Still open.** Evidence after the first request or a restart. The code `unavailable` does not say whether a node has stored the report. Keeping a report unsent after the refusals that precede any write is left to try, and was not built. To outlive a restart, that needs a stored flag.

**Cost.** A daemon's empty late tick withholds the report too.

**Test.** `TestSecondDaemonFirstConnectsBetweenTheSealAndTheReport`; expected to fail: `TestLossIsDeclaredWhileTheTallyRefusesTheReport`.
