# An older signed roster overrode an approval whose file was dated 1970

**Found by** an independent model as a lead, and reproduced by another.

**How it showed.** A person approved a roster. The node's directory was then unpacked with `tar` from a backup of v0.2.0, or copied by a tool that resets times. The node followed a roster that was signed before the approval, and so approved relays that the person had removed.

**Cause.** The file's modification time served as an upper bound for the time of the approval.

**Fix.** A modification time in the first days of 1970 counts as unknown. The file's change time, which no tool can set, takes its place.

**Cost.** Such a node may refuse the current signed roster until it is signed again, as after any copy without times.

**Test.** `TestRosterSignedBeforeAnApprovalWithoutAModificationTimeIsNotFollowed`.
