# A returning node could not get the roster in use once eight later ones were pending

Found by an independent model, testing [the replay of missed rounds](restore-revives-retired-approval.md).

**How it showed.** A keeper's node had missed a roster change, and returned while no round was open. With a third node down, no round was described.

**Cause.** A closed round has only its roster's digest, and siblings offered only the texts of the last eight files.

**Fix.** A node that lacks the roster of its latest round fetches its sibling's roster in use, and keeps it if the digest matches.

**Cost.** One field in a request between siblings.

**Test.** `TestSiblingSuppliesTheRosterInUseAfterManyLaterApprovals`.
