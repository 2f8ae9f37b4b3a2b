# A restored tally drafted another set than the one that relays had consented to

**Found by** an independent model, testing the promises under load.

**How it showed.** One relay missed the deadline, and two were cut off after their reports, so the draft waited for consents. The tally lost its disks, and all three returned. The round expired with `consents: 2 missing`, although every relay ran.

**Cause.** The restored tally took the late relay's report, or closed the shards before an included relay had repeated its own. Either gives another commitment, and a relay consents to only one.

**Fix.** With its first request for consent, the tally signs the draft's set of relays and sends it in its polls. The other nodes return it in their answers, so a restored tally has it when it has caught up, before it takes a report. It refuses the other relays' reports until a quarter of a grace period before the end of its wait, closes the shards as soon as the set is complete, and otherwise waits until one grace period before the expiry, at least 12 s. Then any set will do, as before. The consent rule is unchanged, so a keeper that withholds the set can cost only the round.

**First attempt.** The refusals lasted until the closing. An independent model showed that running relays were then excluded if the set stayed incomplete. Waiting until half a grace period before the expiry then lost the round with a grace period of 8 s and slow links.

**Not chosen.** Relays could return the set with their consents, but the late report can arrive first, and the tally stores only the sum.

**Cost.** If the tally loses its disks before many relays have consented, and an included relay is gone, the result comes about one grace period before the expiry.

**Second fix.** That set was in memory only, and was lost if every node of the keepers restarted while the tally was down. [Half of the keepers now store it](../draft-sets-as-evidence.md) before the tally asks for consent, and polls no longer carry it.

**Test.** `TestRestoredTallyRebuildsTheSetThatRelaysHaveConsentedTo`, `TestRestoredTallyRebuildsItsSetAfterARestartOfEveryKeeper`, the tests in `internal/tally/pendingset_test.go`, and the promise check's `consents_outlive_the_tally`.
