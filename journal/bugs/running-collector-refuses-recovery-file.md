# Survivors that could not catch up refused the successor that would replace the dead keepers

Found by an independent model, following the runbooks.

**How it showed.** With two of three keepers gone for good, a restarted survivor refused `network install` of a successor three rounds ahead, and advised catching up, which it never could.

**Cause.** A node without a read quorum lists no rounds, and the command took it for a stopped one.

**Fix.** Beside a running node, the command asks the other collectors for their latest round. It proceeds if each one that the successor keeps answers, and none has a round from the start on.

**Cost.** One field in that answer.

**Test.** `TestRunningCollectorThatCannotCatchUpAsksThoseThatRemain`.
