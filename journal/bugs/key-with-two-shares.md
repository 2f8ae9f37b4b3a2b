# A key that was created without one node needs both of the others

Found by an independent model, reproducing the known limits.

**How it showed.** Node 2 was down when a key was created. Node 1 then died before node 2 returned. The round was lost although two nodes ran with their disks.

**Cause.** A node takes a share only from both holders, because one that never had a share looks like one that has used it and lost its disk.

**Fix.** None. `status` and the round's reason now [say so](status-ignores-round-nodes.md).

**Tried or rejected.** Creating keys only with all three nodes loses every round while one is down. Taking the share from one holder lets two pairs vote twice, unless the absent disk has an identity that cannot be restored, and it does not help after that holder's restart.

**Still open.** All of it. The design to build: each node stores a few one-time recipient keys in its key directory, and announces them. The creator seals the absent node's share to one, and both holders store the ciphertext until their ballot or a refresh. The absent node opens it and erases the recipient key, with the incarnation that was reserved for it at the creation. It needs two new kinds of key file, and a search of its own.

**Cost.** None.

**Test.** Expected to fail: `TestKeyCreatedWithoutOneNodeSurvivesLossOfAnother`.
