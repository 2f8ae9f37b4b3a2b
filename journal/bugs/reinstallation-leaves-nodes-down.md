# After a removal and a new installation, the nodes stay down until a reboot

**Found by** an independent model, reading Debian's documents beside the package.

**Symptom.** `apt remove` stops every node. A new installation, or a failed removal, started none, although their units were still enabled.

**Cause.** The installation only ran `try-restart`, and ignored `abort-remove`.

**Fix.** The removal lists the running units under /run, and the next installation starts those.

**Not chosen.** Starting every enabled unit: an upgrade would then start a relay that its operator has stopped for a move, and so run two copies.

**Cost.** None. The installation asks `policy-rc.d` before a start or a restart. The removal stops the nodes in any case, since their binary goes. The scripts were tested with a stub of `systemctl`, not with systemd.

**Tests.** `TestReinstallationStartsTheNodesThatTheRemovalStopped`, `TestInstallationStartsNoNodeThatThePolicyForbids`.
