# The package's installation fails if a role's group exists without its user

**Found by** an independent model, testing the operator's tools.

**Symptom.** After a purge and `userdel`, which keeps a group with members, the next installation exited with 9.

**Cause.** `useradd --user-group` creates both, and only the user was looked up.

**Fix.** The group and the user are looked up and created separately.

**Cost.** None.

**Test.** `TestInstallationUsesAnExistingGroup`.
