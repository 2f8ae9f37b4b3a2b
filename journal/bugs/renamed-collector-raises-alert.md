# A renamed collector raised a critical alert for a week

**Found by** an independent model, testing the operator's tools.

**How it showed.** After a successor renamed a three-node tally, `KalcountCollectorDown` fired for the old name.

**Cause.** The rule remembers a node for 7 days after its last answer, and remembered every name that it had had.

**Fix.** It keeps only each instance's latest name.

**Not chosen.** Preferring the present series brings the old name back whenever the node is down.

**Cost.** One more recorded series per node.

**Test.** "a renamed collector is not down under its previous name" in `alerts_test.yml`.
