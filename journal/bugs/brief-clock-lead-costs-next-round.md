# A clock that was briefly ahead cost the next round

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** The next round was lost if the daemon later restarted, the machine lost power, or the relay crashed during the lead.

**Cause.** Heartbeats that were dated in the next round stayed as evidence of an unknown run. The wall clock opened the enroll window, and ended the inheritance of a chain.

**Fix.** A heartbeat that a cursor has passed is no such evidence, and a reading before a round clears what it has. Enrollment and inheritance go by the readings.

**Failed attempts and wrong guesses.** Adopting descriptors by the readings alone made a corrupt record of consents cost two rounds under a clock that was a day ahead. Either clock can still end a round for its adoption. A random load of 1,602 relay-rounds then had two needless exclusions left. A follower sent such heartbeats again after their round had gone, so a later reading now refutes them too. And a crash just after a reboot found the previous boot's lock, so a resumed chain now gets the new one at once.

**Cost.** A relay enrolls ahead of a round only after its boot's first reading.

**Tests.** `TestClockThatTheReadingsRefuteCostsNoRound`.
