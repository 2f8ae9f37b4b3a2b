# A node that is down across the upgrade can miss a withdrawal (open)

Found by the model that wrote [the approval log](withdrawn-approval-is-used.md), reading its migration.

**How it shows.** Under v0.2.0, a node approves a file and stops. Its siblings withdraw the file and approve another. After the upgrade the node copies only the last of these, and keeps the withdrawn file until rounds use a later one. Its siblings outvote it, unless `node replace` runs beside it.

**Cause.** The sequence numbers of v0.2.0 differ between nodes, so only the latest such approval, which the revision dates, is copied.

**Next step.** Copy the sibling's whole list, with versions just below its revision. That was not attempted, for lack of time to test its effect on retired files.

**Test.** Expected to fail: `TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal`.
