# An approval with a fast clock at a stopped node overrode a later withdrawal

Found by an independent model, testing the operator's tools.

**How it showed.** The node returned, and its siblings copied the approval as the latest. Rounds used the withdrawn epsilon.

**Cause.** Only clocks ordered the commands of nodes that had not heard from each other.

**Fix.** Each command names the commands that its node knew (`internal/approval`), and no clock decides anything. One rule says what is withdrawn:
an approval that some order consistent with this knowledge puts between two approvals of another file. That holds unless the approvals of that file are all earlier or all later, so it takes one pass.

- `approve` first copies from the siblings that answer, so commands are concurrent only across an outage. It names a sibling that does not.
- A followed roster that is concurrent with a command does not count.
- The entries are one checksummed record. A text without an entry is an error, so a lost record revives nothing.

**Failed attempts.** Repeating a withdrawal that a date in the future had overridden helped only until that date, and its first version undid another withdrawal.
Sorting the log with withdrawals last has no answer if both sides have withdrawn and then approved. A counter of withdrawals lets the side with more of them win.
An independent model undid a withdrawal in the first landed version, whose earlier approval was a followed roster that became void or was pruned. The followed rosters that a command has known now stay in the log, without their texts.
Another displaced that roster by signing the next one 16 times, so successive signatures of one file count once.
Counting only a repetition that its node recognizes fails when the operator withdraws at a node that has missed the previous file too.

**Cost.** An approval is dropped if a concurrent command may be a withdrawal, even if it really came later. `status` shows `approval_missing`, and approving again repairs it.
`approve` waits up to 3 s for a silent sibling. The record grows by about 100 bytes per command. The messages between siblings changed.

**Test.** `TestWithdrawalPrevailsOverAConcurrentApprovalWithAnyClock`, `TestWithdrawalOutlastsTheFollowedRosterThatItRepeats`, `TestRepeatedSignaturesDisplaceNoOtherRoster`, `TestLostRecordOfTheLogRevivesNoApproval`, and `TestRandomCommandsReviveNoApproval`,
which checks seeded schedules of approvals, followed rosters, withdrawals, copies, rounds, backups, restores and an upgrade, with clocks that are wrong by up to a year, against a model without clocks. `-model-seeds` runs more of them.
