# An idle connection kept the keys to all that it had carried

**Found by** an independent model, comparing the code with RFC 8446.

**Symptom**, by reading. No connection is rekeyed. Whoever had recorded the traffic between a collector's nodes, and later seized one's memory, could decrypt audit records that the node had erased.

**What else travels.** Shares of round keys are sealed to keys of their own, enrollments to the round key, and reports are masked. Those need no secrecy from TLS.

**Fix.** Audit records travel only on bulk connections, and the caller closes one that has had no call for 10 minutes. Go's TLS library offers no key update. It does not overwrite a closed connection's keys either, so they last until that memory is reused.

**Cost.** A handshake per bulk connection and daily round.

**Test.** `TestIdleBulkConnectionIsClosed`.
