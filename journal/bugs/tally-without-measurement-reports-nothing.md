# A tally that approved no measurement had a clean status

**Found by** the simulation's profile `commands`, seed 1121440.

**Symptom.** A tally was restored before any round, so its reset left it without approvals. No round was described. Each keeper reported `no_descriptor`, but the tally had no problem.

**Cause.** The tally reported only the failures of its attempts to describe a round. Without a measurement it has no schedule, and makes none.

**Fix.** The tally in force reports `no_descriptor` once it has caught up, if it approves no measurement and knows no round. After a round, a reset keeps the files in use. The simulated operator now also acts on that problem, and on the existing one for a roster.

**Test.** `TestTallyWithoutAMeasurementReportsThatNoRoundIsDescribed` fails without the fix.
