# Abandoned tickets made a fast node spread its reports

**Found by** a trace of 100,000 relays on separate machines. No total was wrong.

**Symptom.** One of six nodes announced up to 260 s for a burst that it takes in 3 s. Its relays delayed their reports by up to half of the grace period, and the last came after 23 s instead of 6.

**Cause.** A node takes the peak rate of a burst with a long queue for that of its link. The tickets of relays that had turned to another node stay for 20 s, and counted as such a queue. One late upload in that time began a new burst, whose rate replaced the measurement.

**Fix.** A ticket counts only while its relay waits or is about to ask again, which was already the rule for whether there is a queue at all.

**Test.** `TestAbandonedTicketsDoNotSpreadTheNextBurst`, which had a spread of 31 s before.
