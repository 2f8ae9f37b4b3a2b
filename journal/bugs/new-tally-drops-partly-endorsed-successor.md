# A proposal of a new tally drops an installed successor that the proposer had endorsed

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. Both successors share a collector, which runs only one. `TestReturningTallyAndItsReplacementPublishOneResultPerRound` asserts it.

**Found by** an independent model, testing the fix for [installed successors](new-tally-forks-installed-successor.md).

**How it showed.** One keeper endorsed a successor that replaced both. The other ran and did not, so the first, the tally and every relay installed the file. The tally stopped before its start. The first keeper proposed a new tally, and both keepers and 4 of 11 relays installed that. The tally returned, and rounds had two results.

**Cause.** `isSuccessorAbandoned` took the proposer's signature for proof that the successor depends on endorsements. An installed one runs without them.

**Fix.** No successor is abandoned before its start, so `propose` refuses at every keeper that has a pending one.

**Why the rest is open.** The keeper that lacks the successor can still propose a new tally, and the others install that file as they do an [earlier proposal](new-tally-drops-final-successor.md). The same steps with that proposer still gave two results. Nothing was built for that. It remains to try refusing a proposal while another collector answers that it has a further generation. That would also remove the only prompt recovery from an abandoned successor with a distant start.

**Cost.** A lost tally's replacement waits for the pending successor's start, which can be up to 10,000 rounds ahead. No round runs meanwhile. The replacement then [keeps that successor's removal of a keeper](leaving-keeper-is-removed-without-endorsement.md), if only that keeper lacks it.

**Test.** `TestNewTallyDropsNoSuccessorThatWasInstalledAfterAnEndorsement`. `TestProposalOfAKeeperThatLacksAnInstalledSuccessorDoesNotDropIt` is expected to fail.
