# An approval with a fast clock at a stopped node overrides a later withdrawal (partly open)

Found by an independent model, testing the operator's tools.

**How it showed.** The node returned, and its siblings copied the approval as the latest. Rounds used the withdrawn epsilon.

**Cause.** Only clocks order the commands of nodes that have not heard from each other.

**Fix.** A node that learns of a withdrawal while its latest approval is dated in the future repeats the withdrawal.

**Still open** if the node returns after that date. Its files then equal those of an approval that really followed the withdrawal, because a version records only the wall clock. That is a limit of this format, and no impossibility.

**Next step.** Let `approve` take its version from the time that the other collectors report, and refuse a clock that disagrees. Where none answers, it can store the boot ID and the raw clock with the approval, from which the node corrects the date once it has the agreed time. Only a reboot in between would then remain.

**Failed attempts.** The first version also repeated a sibling's approval of a file that the future entry had withdrawn, and so undid that withdrawal. An independent model found it.

**Rejected designs.** Letting every concurrent withdrawal prevail would drop a confirmed approval that really was later, which takes one fault and not two.

**Cost.** None.

**Test.** `TestWithdrawalPrevailsOverAnApprovalFromTheFuture`, `TestRepetitionDoesNotOverrideAWithdrawalFromTheFuture`; expected to fail: `TestWithdrawalPrevailsOverAnApprovalWhoseWrongDateHasPassed`.
