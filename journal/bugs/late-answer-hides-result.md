# A keeper's late answer made a tally node deny a published round

**Found by** the simulation, seed 1100929.

**Symptom.** On a degraded network, a tally node answered "not published" 46 ms after a keeper had served the result.

**Cause.** The node's poll had shown the result at that keeper, and its fetch was pending. Then the keeper's answer to an earlier `AdvanceRequest` arrived. Its older inventory replaced the poll's, so nothing was left to fetch, and the poll counted as a witness that the keeper had no result. Polls repeat only what has changed, so the mistake could last.

**Fix.** Only polls write the inventories on which fetches and reads rely. Those of other answers are stored beside them, and decide only the tally's next request to that keeper.

**Test.** `TestLateAnswerHidesNoAnnouncedResult` fails without the fix.
