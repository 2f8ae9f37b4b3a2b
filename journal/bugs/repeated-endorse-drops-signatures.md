# A repeated `network endorse` removed the other endorsements

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A restored keeper installed the final file, and repeated `endorse` on its own earlier copy. Its installed file then had one signature. With the tally down, it could withdraw a final successor, and no round was published.

**Cause.** `endorse` installed the given file's signatures alone. At a stopped node, the lead time had hidden that until [repetitions were exempted](restore-runbook-endorse-fails.md).

**Fix.** `endorse` first copies each installed endorsement that is valid for the given successor and missing from it.

**Cost.** None. A copy with other addresses gets none, because endorsements cover the addresses.

**Test.** `TestRestoredCollectorRepeatsItsEndorsementAfterTheInstallation`.
