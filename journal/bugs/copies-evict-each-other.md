# Fifty processes of one relay evicted each other's connections

Found by an independent model, testing known limits.

**How it showed.** None delivered the report.

**Cause.** Their handshakes emptied the key's bucket, so each request waited 1 s, and its connection was the oldest by then.

**Fix.** One connection that has had a request in progress is spared for 30 s, and has a bucket of its own.

**Failed attempts.** Refusing the newcomer was rejected: it locks out a relay whose four connections are dead.

**Cost.** A key with over four connections can use twice its rate.

**Test.** `TestCopiesOfARelayDoNotEvictTheOneThatAwaitsAnAnswer`.
