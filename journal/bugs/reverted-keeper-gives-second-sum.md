# A reverted keeper gave a second sum

**Found by** an independent model, reviewing the documented limits, by reading.

**Symptom.** A test played all other collectors. It obtained the honest keeper's sum for all relays, reverted both of its directories, and obtained the sum without one relay. The difference unmasks that relay's report. With the same set and another deadline, it obtained a second sample of the keeper's top-up.

**Cause.** Only the keeper's own disks recorded its vote. The relays' consents protected an honest tally, and no keeper saw them. The top-up's seed followed the proposal's digest.

**Fix.** Relays sign their consents. The commitment is now a salted hash, which the tally opens with the proposal. A keeper votes only if the signatures meet the tally's own rule. The proof travels inside the proposal, outside its digest, so it survives wherever the proposal does, and the result omits it. The top-up's seed follows the included set.

**Not chosen.** Deriving the top-up from the commitment: the set alone is stricter, since a dishonest tally chooses the salt and the masked sum. Sending the proof beside the proposal: a tally that recovers a signed proposal from a keeper would need the relays again.

**First attempt.** Requiring the proof in every round lost the rounds that the stored states of earlier releases have in their closing. A part log now begins with a marker, and a round whose intact log lacks it may finish as before.

**Cost.** Protocol 5; results keep their format. The proof has 64 bytes per relay of the quorum, which is 260 KB at 6,500 relays. Each keeper's node receives and stores it, the tally's register stores it, and the tally and each keeper verify it in batches. Relays that have consented under protocol 4 to a proposal that is still unsigned at the upgrade cannot consent again.

**Tests.** `TestRevertedKeeperGivesNoSumOfASecondSet`, `TestRevertedKeeperGivesNoSecondSampleOfItsTopUp`, `TestConsentWithAnInvalidSignatureDoesNotCount`, `TestProofIsSignedAndIsInNoResult`.
