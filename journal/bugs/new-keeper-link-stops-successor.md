# A new keeper that could not dial one collector signed no round

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A successor added a keeper, which could not open a connection to one other collector. No round of the successor was described until it could. Before the command IDs, such rounds ran.

**Cause.** A node signed a file for the first time only after it had asked every other collector for its commands. A new collector has signed none.

**Fix.** Only a change waits for the answers. The files that rounds use are no change, also for a collector that has yet to sign them. They were already exempt from the wait for its siblings.

**Wrong guess.** That the exemption would let [a disk image undo a withdrawal](image-signs-before-keeper-answers.md). No collector can withdraw a file in use, and a reset keeps a new collector's approval of one.

**Cost.** A new collector that withdraws the file in use, returns to an image and cannot ask the others signs that file.

**Test.** `TestIncomingKeeperSignsWithoutALinkToOneCollector`.
