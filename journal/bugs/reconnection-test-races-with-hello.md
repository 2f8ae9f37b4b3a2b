# A test of the Python source failed now and then

**Found by** the maintainers, running the tests. An independent model checked the change.

**How it showed.** `TestBlockedFsyncDelaysNoReconnection` failed in 9 of 200 runs.

**Cause.** The test closed each connection at once. If that preceded the constructor's hello, the source repeated it immediately, before it could notice that the test's script had removed the run file. The product was right.

**Fix.** The test reads the hello before it closes the connection. Its assertion is unchanged.

**Cost.** None.

**Test.** The same one: 0 failures in 200 runs.
