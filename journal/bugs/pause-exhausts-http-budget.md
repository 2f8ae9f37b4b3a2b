# A pause within a request blocked the public API

Found by the [promise check](../promise-check.md), in `nodes_paused_in_vote`.

**How it showed.** A keeper's node was paused for 13 s. It then voted and stored results as usual, but answered no public request for 40 s, other than with status 503. No answer was wrong.

**Cause.** Public requests share a quarter of one core. A request was charged its duration, so one that was in progress during the pause cost four times the pause. A stalled disk had the same effect, and a pause of an hour would have cost four.

**Fix.** The charge is at most the CPU time that the whole process has used meanwhile.

**Not chosen.** A limit per charge would let the most expensive requests exceed the share. The thread's CPU time would miss work in other goroutines.

**Cost.** Two `getrusage` calls for each use of a worker.

**Test.** `TestPauseWithinARequestDelaysNoLaterOne`.
