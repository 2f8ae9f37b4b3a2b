# A reboot without the tally hid a clock error, and a restart without it was charged as one

Found by an independent model, reproducing the known limits.

**How it showed.** A virtual machine lagged by 7 s, and a reboot corrected that: the next round's events were in an included total. Two other models found that a second restart in an outage of the tally excluded a relay whose clock was right.

**Cause.** One guess served both cases. A downtime was charged if the run had never read the collectors' time, and not if it had any reading, however old. The charge came on top of the gap.

**Fix.** The checkpoint has the boot ID and the wall clock's distance from the raw clock. Within one boot, the next run measures how the clock has moved, and charges nothing else. A reboot can hide at most its apparent length. If no reading preceded the stop, that length counts against every round that is not sealed, in place of the gap in the same time. So does that of each earlier reboot that no reading has followed.

**Not chosen.** Giving up at every stop without a reading would cost a clean restart in an outage of the collectors its round.

**Cost.** Without the tally, reboots count in full against both rounds around a boundary, also in batch mode. Without a boot ID, as outside Linux, every restart is a reboot. The checkpoint has two more fields.

**Test.** `TestRebootWithoutTheTallyHidesNoClockError`, `TestRestartsWithoutTheTallyKeepAHealthyRelay`.
