# The former nodes of a resumed keeper aborted a round that its new nodes ran

**Found by** a model, reading the code, and shown in a test of the keeper's nodes.

**Symptom.** A keeper of three nodes was resumed at new addresses, and its former nodes returned. A tally with the former addresses, as after a restore, saw that they lack the round's key, and obtained an abort vote with the cause `key_lost`. Without that request they signed one at the expiry, which such a tally could fetch.

**Cause.** The former nodes [knew of their replacement](former-nodes-do-not-say-replaced.md), but only reported it.

**Fix.** A node that other collectors list as replaced signs and accepts no abort. It hears of that record in the catch-up that precedes any abort.

**Not chosen.** Making the tally catch up before it asks. The vote at the expiry needs no request.

**Cost.** A thief of one disk can keep a keeper from voting to abort. Its keys still go at the expiry, and a majority of the others still aborts the round.

**Test.** `TestFormerNodesOfAResumedKeeperSignNoAbortVote`.
