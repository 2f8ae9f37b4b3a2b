# Open: a withdrawal is lost if a majority of the nodes is replaced from one that missed it

**Found by** reading, after an independent model had shown [the same for a restore](restore-revives-withdrawn-approval.md).

**Symptom.** Two of three nodes store a withdrawal while the third is down. Both lose their disks, and `node replace` copies the third. The collector signs the withdrawn file. After a restore, the same holds for an endorsement that was given after the backup.

**Cause.** `node replace` copies pending decisions as they are, although no majority has confirmed them.

**Rule that would fix it** (not built). A replacement that reaches no majority drops pending decisions, as a restore does. It must not do so when the other nodes are merely stopped, or a replacement would no longer cost nothing.

**Test.** `TestMajorityThatIsReplacedFromOneNodeHasNoPendingApproval`, expected to fail.
