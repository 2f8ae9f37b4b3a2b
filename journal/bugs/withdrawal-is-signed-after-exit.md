# A keeper signed a round with a file after its withdrawal had exited with 0

**Found by** an independent model, following up other testers' leads.

**Symptom.** A round that was described within a second of the command used the withdrawn epsilon, which then stayed in use.

**Cause.** The command waited for the siblings' files, but nodes signed from settings that they reload at the second poll after a change. The simulation's oracle allowed for that delay.

**Fix.** `Ledger.MaySignFiles` reads the approval record from the disk for any file that is not in use. A keeper checks again after its siblings have answered, and a node of the tally asks a majority again after the keepers have supplied their round keys: an independent model, testing the first fix, paused a node in that wait. The oracle no longer allows a delay.

**Failed attempts and rejected options.** Letting the command wait for the reload does not cover its own node if that is paused, or unreachable at its public address.

**Cost.** A read of a small file per signature of a new version.

**Tests.** `TestNodeSignsNoWithdrawnFileBeforeItsReload`, `TestTallyNodeSignsNoFileThatItsSiblingsWithdrawDuringItsDraft`, and `TestCommandSchedules`.
