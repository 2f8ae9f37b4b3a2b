# A command beside a running node of v0.4.0 reported what did not take effect

**Found by** an independent model, testing the upgrade.

**Symptom.** `node replace` printed "Dropped", and rounds went on to use the approval.

**Cause.** Commands refused to run beside an earlier release only while its files needed a conversion, and those of v0.4.0 need none. That node cannot read a record with a reset, and does not answer protocol 5.

**Fix.** The state version is 2, and every command of a collector refuses a running node with a lower one. v0.4.0 now also refuses a state that this release has opened. A reset's message says that another node drops nothing until it has copied the reset.

**Test.** `TestCommandIsRefusedBesideARunningNodeOfTheLastRelease`.
