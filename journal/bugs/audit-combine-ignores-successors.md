# `audit combine` refused a valid result after an endorsed successor

**Found by** an independent model, testing the operator's tools.

**Symptom.** With the first network file, `verify` accepted a successor's result, and `audit combine` called its signature invalid.

**Cause.** The command did not follow the endorsed successors in the result's descriptor.

**Fix.** Both commands call `results.FollowResultSuccessors`.

**Cost.** None.

**Test.** `TestAuditCombineFollowsAnEndorsedSuccessor`.
