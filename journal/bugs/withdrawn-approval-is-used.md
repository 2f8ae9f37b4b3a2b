# A withdrawn measurement or roster stayed approved

> The log is now ordered [by causality](wrong-clock-reorders-approvals.md), and [every signed round](restore-revives-retired-approval.md) retires approvals. The versions, the window and the migration below are replaced.

Found by an independent model, testing the operator's tools.

**How it showed.** A keeper approved a file with epsilon 8, and withdrew it by approving the previous one, which was not in use yet. Rounds were published with epsilon 8. An upgrade that changed the digest of the file in use had the same effect.

**Cause.** A withdrawal only moved the previous file to the end of a list. What was retired followed from the position of the file in use, so nothing was if that file was not in the list. Each node had its own list.

**Fix.** The approvals of one kind are a log of immutable files, each named by its version, a time that also exceeds every known version.

- Nodes merge logs by union. Backups and new nodes keep the versions.
- Approving a file again withdraws every approval since its previous one. The last 8 count, and the last 16 are read, which is exactly enough to tell which of the 8 are withdrawn. Successive approvals of one file count as one.
- `approved/.in-use-*` holds the file in use and the version up to which approvals are retired. The ledger decides which file is in use, and the daemon copies it there.
- Nothing is rewritten at the upgrade. The numbered files of both releases are the log's first entries, the last of them dated by the old revision. Only that one is offered to siblings, since their numbers differ. A measurement in use is matched with its file even if the default of `rejected_events` has changed.

**Failed attempts.** An independent model broke the first version twice. Repetitions filled the window, so eight runs of a script defeated a withdrawal. And a node that did not know the file in use retired its whole log, with an approval made just after a restore. Sparing every timed approval then revived a retired one, so `restore` records where the log ends. A randomized test of two nodes then showed that they approved different files, because they did not copy withdrawn approvals, on which later ones depend.

**Rejected designs.** Deleting a withdrawn file fails, because a sibling copies it back. Reading only 8 entries lets a withdrawal lapse when the earlier approval leaves the window. "Only the latest approval counts" would stop collectors that lag by one roster from ever agreeing.

**Cost.** New file names in `approved/`, which v0.2.0 also loads; a changed message between siblings; 16 followed rosters on disk, and a copy of each file in use.

**Test.** `TestFileInUseThatABackupLacksRetiresOnlyTheBackupsApprovals`, `TestRandomCommandsReviveNoApproval`, `TestApprovalsInForce`, `TestLogOfAnEarlierReleaseKeepsItsWithdrawalsAndOrder`, `TestFileInUseWithAnEarlierReleasesDigestRetiresOnlyEarlierApprovals`.
