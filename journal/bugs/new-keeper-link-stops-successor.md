# Open: a new keeper that cannot dial one collector signs no round

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A successor adds a keeper, which cannot open a connection to one other collector. No round of the successor is described until it can. Before the command IDs, such rounds ran.

**Cause.** A node signs a file for the first time only after it has asked every other collector for its commands. A new collector has signed none.

**Why it stays.** Without that wait, [a disk image undoes a withdrawal](image-signs-before-keeper-answers.md), which is worse.

**Test.** `TestIncomingKeeperSignsWithoutALinkToOneCollector`, expected to fail.
