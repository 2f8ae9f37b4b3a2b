# Roster edits deleted extra columns

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `add`, `remove` and `weights` rewrote the file without its `contact` and `notes` columns.

**Cause.** The writer knew only the five columns of the digest.

**Fix.** `roster.File` carries comments and extra cells, by public key, through every edit. `sign` omits them, and so refuses to replace a roster that has any.

**Cost.** Extra columns move behind the known ones.

**Test.** `TestRosterEditsKeepCommentsAndExtraColumns`.
