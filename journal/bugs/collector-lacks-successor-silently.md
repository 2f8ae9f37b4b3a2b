# A restored collector lacked the successor, and no status said so

**Found by** an independent model, following the runbooks.

**How it showed.** A keeper was restored from a backup that preceded its `network endorse`. Every `status` was clean until all rounds stopped at the successor's start, and then advised approvals.

**Cause.** Collectors compared their measurements and rosters, but not their network files.

**Fix.** Polls carry the generations' digests, and the same comparison names each collector that lacks another's newest. That also covers a successor that only some have endorsed.

**Not chosen.** Adopting a fully endorsed successor from a peer: a keeper may have withdrawn it by installing the previous file.

**Cost.** 32 bytes per generation in a poll's answer. `approval_missing` shows between the first and the last endorsement.

**Test.** `TestEveryCollectorNamesOneThatLacksTheSuccessor`.
