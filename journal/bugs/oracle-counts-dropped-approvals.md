# The simulation's oracle takes the repetition of dropped approvals for a withdrawal

**Found by** the simulation's profile `commands`, in seeds 1143903 and 1144097, as "keeper signs X, which it has withdrawn". The check is wrong, and the product is unchanged.

**What happens.** A keeper's only node returns to a disk image. While it is stopped, its operator approves X and then Y. At its start the node finds that it lacks a command, resets, and logs that it has dropped both. The operator approves X and Y again, in that order, and the node later signs X.

**Why that is right.** After the reset, both commands are first approvals, so neither withdraws anything. They restore what the operator had approved before.

**Cause.** The oracle knows that a reset may drop the approvals that precede an image, but not those between the image and the node's start. It counts both commands as returns to an earlier file, so the second withdraws X.

**Check.** Both seeds pass if `beginApproval` leaves `isStored` unset while the reverted node is stopped. That change is not committed: it also excuses such a withdrawal where no reset follows, and no other model has checked it. Both seeds therefore still fail. Neither is among the default ones.
