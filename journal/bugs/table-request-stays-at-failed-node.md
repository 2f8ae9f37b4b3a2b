# A relay kept asking a hung or refusing node for its address table

**Found by** two independent models, one checking a record of requests and one following up earlier fixes.

**Symptom.** After a node of three hung, 6 or 7 of 30 relays were `no_report`, although they had turned to another node. After `node replace`, 3 to 5 of 12 new relays were, because their node lacked the table that two others had.

**Cause.** The request for a chunk ran until its timeout, a whole grace period, even after the relay had left that node. And a refusal never made it leave.

**Fix.** A table's request follows the rule of every other: a change of the node in use supersedes it, and a failure makes the relay leave the node. A refusal with a delay means busy, and the relay stays.

**Cost.** A chunk that was in transfer from the former node is requested again.

**Test.** `TestTableComesFromAnotherNodeIfTheFirstHangsOrLacksIt`.
