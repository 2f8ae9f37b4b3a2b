# A grouped distinct count with a weak signal is far too low, and unmarked

**Found by** an independent model, testing the published figures.

**Symptom.** 787,005 clients in 250 countries at epsilon 0.1 were published as 22,504 ± 65,287, and as 97,151 in round 18. `plan` predicted an error of 14%. The shipped settings did the same with 3 of 10 relays down.

**Cause.** A group of several levels had no test of its signal. Where the likelihood was flat, the penalty chose a low value, and the error was stated at that value. The allocation trusted it, and `plan` evaluated the error at the true count.

**Fix.** One test decides for readers, the total, the allocation and `plan`: see [the test of the signal](../grouped-distinct-counts.md#the-test-of-the-signal), which also has the failed attempts and the sweep.
A group that fails it is a lower bound, and so is its total. "Lost in the noise" now asks whether the bits exclude 0. It used to compare the value with a standard error that the interval's upper end had widened, and so tagged a 20-fold surge.

**Cost.** Estimates are computed by readers, so the weak groups of earlier results become lower bounds too, and some standard errors grow. The signed bytes are unchanged.
During an outage for which `noise_fraction` has not adapted, and often in the first three rounds, the total of 250 countries is a bound. With 15% missing, 31.3 to 32.8 countries stay within 10%.

**Tests.** `TestEveryFigureKeepsItsClaimAndTheAllocationRecovers`, `TestBoundStaysBelowTheModeOfTheOrdinaryCount`, `TestBrowserCallsNoSurgeLostInTheNoise`.
