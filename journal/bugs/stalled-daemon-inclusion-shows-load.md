# After a daemon's stall beyond its `Retention`, inclusion showed its load

Found by an independent model, testing the clients.

**How it showed.** After a stall of 310 s at a `Retention` of 3 s, 0 of 12 idle relays and 7 of 12 busy ones were included.

**Cause.** The tick that was open in the stall had expired. The clock's goroutine closed and discarded it in one step, but an event that came first closed it in time for the writer.

**Fix.** A tick ages from its closing, so both are included.

**Cost.** None.

**Test.** `TestStallBeyondTheRetentionExpiresNoOpenTick`.
