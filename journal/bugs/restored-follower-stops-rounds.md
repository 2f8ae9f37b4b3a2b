# A restored collector refused the signed roster in use

Found by an independent model, testing the operator's tools.

**How it showed.** It took the time of the restore for that of its latest approval, and no round was described.

**Cause.** The approval's time was its file's modification time.

**Fix.** It is the earlier of that and the version, and backups keep both. A node also adopts the roster of the latest round that its collector has signed. A roster that a node has followed from an outdated baseline is void, so that a person's approval at another node still prevails.

**Cost.** A backup of an earlier release has no times: if no round is open, its operator approves the roster.

**Test.** `TestRestoredCollectorFollowsAnEarlierRosterOnlyOnceRoundsUseIt`, `TestRosterFollowedFromAnOutdatedBaselineIsVoid`.
