# A keeper of two nodes could not be restored from an earlier backup

**Found by** an independent model, testing the operator's tools.

**Symptom.** The node ran no round without `--sibling`, and that flag needed two addresses.

**Cause.** `addSiblings` assumed three nodes.

**Fix.** It accepts every longer list that `node add` can produce.

**Cost.** None.

**Tests.** `TestSiblingFlagAcceptsAKeeperOfTwoNodesAndNoOtherCollectorsAddress`.
