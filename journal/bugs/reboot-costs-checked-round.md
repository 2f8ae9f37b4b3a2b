# A reboot without the tally cost a round that had ended and whose time had been read

Found by a model, running the check of the systemd units.

**How it showed.** A machine with a batch relay and its tally rebooted 4 s after a round's end, and the tally stopped first. The relay reported neither that round nor the running one, and logged no reason.

**Cause.** [Such a reboot can hide a clock error](clock-error-hidden-by-reboot.md), and was charged to every unsealed round. A round that is not given up, and only lacks coverage, was never logged.

**Fix.** A reboot is not charged to a round after whose end the relay had already read the collectors' time. The running round is still charged. At the report deadline, the relay logs a lack of coverage. The first version also logged a connected source that was late, which can depend on its events; the erasure tests caught that.

**Cost.** None.

**Test.** `TestRebootWithoutTheTallySparesARoundWhoseTimeWasRead`.
