# A socket could be left on Reno

**Found by** an independent model, comparing the code with tcp(7). It was not reproduced, because the list of allowed algorithms belongs to the whole machine.

**Cause.** Before a large write the transport restarts BBR, by selecting Reno and then BBR. If a route supplies BBR and the process may not select it, the second step fails.

**Fix.** The process first tries BBR on a new socket, once.

**Test.** `TestOnlyAnAllowedCongestionControlMayBeSelected` covers only that trial.
