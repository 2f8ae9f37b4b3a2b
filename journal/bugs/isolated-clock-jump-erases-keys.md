# A clock that jumps ahead at a keeper without peers erases its keys

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. No message reaches the node, and its clocks read the same in both executions. The promise of erasure at the expiry requires the action.

Found by the model that designed [the agreed clock](../agreed-clock.md), as its cost.

**How it shows.** A keeper's node that reaches no other collector follows its wall clock. If that jumps past the expiry, the node erases its keys, and a keeper of one node loses its open rounds.

**Cause.** Erasure must not wait for the network.

**Why it is not fixed.** A wrong step of the wall clock, and a virtual machine that was paused past the expiry and then had its clock set right, give the node the same wall and monotonic readings. In the second case the keys must go, and erasure ranks above availability.

The raw clock does not separate the two. A hypervisor that pauses a guest can stop its counter, so the raw, monotonic and boot clocks all stand still, the boot's ID stays, and the wall clock then steps: exactly the readings of a wrong step. Only the host knows that time has passed. Waiting for a peer would keep the key of a paused and disconnected machine for up to its remaining running time.

**Cost of a remedy.** Any wait that saves the key in the first execution keeps an expired key for as long in the second. A wait of two poll intervals, as after a start, would weaken the erasure and still lose the rounds after a longer cut.

**Test.** `TestClockJumpWithoutPeersErasesTheKey`.
